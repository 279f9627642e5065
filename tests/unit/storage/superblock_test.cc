#include "storage/superblock.h"

#include <gtest/gtest.h>

#include "base/runtime/epoll_event_loop.h"
#include "base/runtime/local_disk.h"
#include "support/temporary_directory.h"

namespace shoal::storage {
namespace {

class SuperblockTest : public testing::Test {
 protected:
  void save_format_version(std::uint32_t format_version) {
    OpenedSuperblock superblock = *open_superblock(*disk_);
    superblock.content.set_format_version(format_version);
    ASSERT_TRUE(save_superblock(*superblock.file, superblock.content));
  }

  std::string read_file() {
    const std::shared_ptr<File> file = *disk_->open_file("superblock", {});
    std::string content(*file->get_size(), '\0');
    EXPECT_TRUE(file->read(0, content));
    return content;
  }

  TemporaryDirectory directory_;
  EpollEventLoop loop_;
  std::unique_ptr<LocalDisk> disk_ = *LocalDisk::open(loop_, directory_.get_path());
};

TEST_F(SuperblockTest, RaisesAnOlderVersionInBothCopies) {
  ASSERT_TRUE(open_superblock(*disk_));
  const std::string expected_content = read_file();
  save_format_version(1);
  ASSERT_TRUE(read_file() != expected_content);
  ASSERT_TRUE(open_superblock(*disk_));
  EXPECT_TRUE(read_file() == expected_content);
}

TEST_F(SuperblockTest, RefusesANewerVersion) {
  save_format_version(open_superblock(*disk_)->content.format_version() + 1);
  EXPECT_EQ(open_superblock(*disk_).code(), ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace shoal::storage
