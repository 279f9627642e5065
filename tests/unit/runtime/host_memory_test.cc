#include "base/runtime/host_memory.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

class HostMemoryTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(memory_directory_); }

  Result<HostMemory> open_memory(const std::string& name) {
    fs::create_directory(data_.get_path() / name);
    return HostMemory::open(data_.get_path() / name, memory_directory_);
  }
  [[nodiscard]] std::ptrdiff_t count_files() const {
    return std::distance(fs::directory_iterator(memory_directory_), {});
  }

  TemporaryDirectory data_;
  const fs::path memory_directory_ = fmt::format("/dev/shm/shoal-test-{}", ::getpid());
};

TEST_F(HostMemoryTest, KeepsTheWordsOfEachDataDirectory) {
  open_memory("first")->get_words().back() = 7;
  EXPECT_EQ(open_memory("second")->get_words().back(), 0U);
  EXPECT_EQ(open_memory("second/../first")->get_words().back(), 7U);
}

TEST_F(HostMemoryTest, RemovesOnlyUnusedFilesOfDeletedDataDirectories) {
  const Result<HostMemory> used_memory = open_memory("used");
  ASSERT_TRUE(open_memory("stopped"));
  ASSERT_TRUE(open_memory("deleted"));
  EXPECT_EQ(count_files(), 3);
  for (const char* name : {"used", "deleted"}) fs::remove(data_.get_path() / name);
  ASSERT_TRUE(open_memory("stopped"));
  EXPECT_EQ(count_files(), 2);
}

// As for an unmounted disk, or a server in another mount namespace.
TEST_F(HostMemoryTest, KeepsTheFileOfADataDirectoryWhoseParentIsHidden) {
  const fs::path parent = data_.get_path() / "disk";
  fs::create_directory(parent);
  open_memory("disk/stopped")->get_words().back() = 7;
  fs::rename(parent, data_.get_path() / "hidden");
  fs::create_directory(parent);
  ASSERT_TRUE(open_memory("other"));
  fs::rename(data_.get_path() / "hidden", parent);
  EXPECT_EQ(open_memory("disk/stopped")->get_words().back(), 7U);
}

TEST_F(HostMemoryTest, RefusesADirectoryThatOthersCanWriteTo) {
  fs::create_directory(memory_directory_);
  fs::permissions(memory_directory_, fs::perms::all);
  EXPECT_EQ(open_memory("first").code(), ErrorCode::kAccessDenied);
}

}  // namespace
}  // namespace shoal
