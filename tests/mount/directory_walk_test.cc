// A walk gets its entries in batches, and still sees every change that another mount has made ahead of it.
#include <sys/xattr.h>

#include <thread>

#include "base/common/units.h"
#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

class DirectoryWalkTest : public MountTest {
 protected:
  // Returns the names in order, as the second mount lists them.
  std::vector<std::string> create_files(int file_count) {
    for (int index = 0; index < file_count; ++index) write_file(first_ / std::to_string(index), "old");
    // The first mount's own short leases exclude those of the second.
    std::this_thread::sleep_for(200ms);
    const std::set<std::string> names = list_names(second_);
    return {names.begin(), names.end()};
  }

  int count_batch_requests() {
    return cluster_.query_admin({"counters"})["request_counts"].value("read_batch", 0);
  }
};

TEST_F(DirectoryWalkTest, OnlyLookupsCauseBatches) {
  const std::vector<std::string> names = create_files(200);
  EXPECT_EQ(list_names(second_).size(), names.size());
  EXPECT_EQ(count_batch_requests(), 0);
  for (const std::string& name : names) EXPECT_EQ(get_status(second_ / name).st_size, 3);
  EXPECT_GT(count_batch_requests(), 0);
}

void change_and_verify_file(int change_index, const path& changed, const path& walked) {
  if (change_index == 0) {
    write_at(open_file(changed, O_WRONLY), 0, "new");
    EXPECT_EQ(read_file(walked), "new");
  } else if (change_index == 1) {
    write_at(open_file(changed, O_WRONLY), 3, "er");
    EXPECT_EQ(get_status(walked).st_size, 5);
  } else if (change_index == 2) {
    ASSERT_EQ(::chmod(changed.c_str(), 0600), 0);
    EXPECT_EQ(get_status(walked).st_mode, S_IFREG | 0600);
  } else if (change_index == 3) {
    ASSERT_EQ(::unlink(changed.c_str()), 0);
    EXPECT_EQ(try_open(walked, O_RDONLY), ENOENT);
  } else if (change_index == 4) {
    write_file(changed.string() + ".tmp", "new");
    std::filesystem::rename(changed.string() + ".tmp", changed);
    EXPECT_EQ(read_file(walked), "new");
  } else if (change_index == 5) {
    std::filesystem::create_hard_link(changed, changed.string() + ".link");
    EXPECT_EQ(get_status(walked).st_nlink, 2);
  } else if (change_index == 6) {
    ASSERT_EQ(::setxattr(changed.c_str(), "user.a", "1", 1, 0), 0);
    EXPECT_EQ(::getxattr(walked.c_str(), "user.a", nullptr, 0), 1);
  } else {
    const FileDescriptor file = open_file(walked, O_RDONLY);
    EXPECT_EQ(read_content(file), "old");
    write_at(open_file(changed, O_WRONLY), 0, "newer");
    EXPECT_EQ(read_content(file), "newer");
  }
}

TEST_F(DirectoryWalkTest, ChangesAheadOfAWalkAreVisibleAtOnce) {
  constexpr int kChangeCount = 8;
  constexpr int kFilesPerChange = 20;
  const std::vector<std::string> names = create_files(4 * kChangeCount * kFilesPerChange);
  for (int index = 0; index < std::ssize(names); ++index) {
    const std::string& name = names[index];
    SCOPED_TRACE(index);
    if (const int round = index / kFilesPerChange; index % kFilesPerChange == kFilesPerChange - 1) {
      const path& changing_mount = round / kChangeCount % 2 == 0 ? first_ : second_;
      change_and_verify_file(round % kChangeCount, changing_mount / name, second_ / name);
    } else {
      EXPECT_EQ(read_file(second_ / name), "old");
    }
  }
  EXPECT_GT(count_batch_requests(), 0);
}

}  // namespace
}  // namespace shoal::mount_test
