// Stores to a shared mapping are file content before the kernel writes them back.
#include <csignal>

#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

using MappedStoresTest = MountTest;

TEST_F(MappedStoresTest, AreNotReportedAsHoles) {
  enable_shared_mappings();
  constexpr off_t kStoreOffset = 2 * kPageSize;
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_RDWR);
  ASSERT_EQ(::ftruncate(file.get(), 2 * kStoreOffset), 0);
  const Mapping mapping(file, 2 * kStoreOffset);
  for (const path& mount_point : {second_, first_}) {
    const FileDescriptor reader = open_file(mount_point / "file", O_RDONLY);
    mapping.store_bytes(kStoreOffset, "content");
    EXPECT_THAT(::lseek(reader.get(), 0, SEEK_DATA),
                testing::AllOf(testing::Ge(0), testing::Le(kStoreOffset)));
    EXPECT_GT(::lseek(reader.get(), kStoreOffset, SEEK_HOLE), kStoreOffset);
    EXPECT_GT(get_status(reader).st_blocks, 0);
  }
}

TEST_F(MappedStoresTest, DoNotReplaceALaterModificationTime) {
  enable_shared_mappings();
  constexpr timespec kTime{.tv_sec = 1'500'000'000};
  const std::array times{kTime, kTime};
  write_file(first_ / "file", "old");
  const Mapping mapping(open_file(first_ / "file", O_RDWR), kPageSize);
  for (const path& mount_point : {first_, second_}) {
    mapping.store_bytes(0, "new");
    ASSERT_EQ(get_errno(::utimensat(AT_FDCWD, (mount_point / "file").c_str(), times.data(), 0)), 0);
    ASSERT_EQ(mapping.sync_pages(), 0);
    EXPECT_EQ(get_status(open_file(second_ / "file", O_RDONLY)).st_mtime, kTime.tv_sec);
  }
}

TEST_F(MappedStoresTest, BeyondTheEndAreDiscardedByGrowth) {
  enable_shared_mappings();
  write_file(first_ / "file", "old");
  const FileDescriptor file = open_file(first_ / "file", O_RDWR);
  const Mapping mapping(file, kPageSize);
  mapping.store_bytes(0, "newer");
  ASSERT_EQ(get_errno(::ftruncate(file.get(), 5)), 0);
  mapping.store_bytes(5, "xx");
  ASSERT_EQ(get_errno(::fallocate(file.get(), 0, 6, 1)), 0);
  EXPECT_EQ(read_file(second_ / "file"), "new" + std::string(4, '\0'));
}

TEST_F(MappedStoresTest, AreSavedOnSigterm) {
  enable_shared_mappings();
  const std::string content = generate_content(64 * kPageSize, 1);
  const FileDescriptor file = open_file(first_ / "file", O_CREAT | O_RDWR);
  ASSERT_EQ(::ftruncate(file.get(), std::ssize(content)), 0);
  const Mapping mapping(file, content.size());
  const pid_t process_id = get_mount_process(first_);
  mapping.store_bytes(0, content);
  ASSERT_EQ(::kill(process_id, SIGTERM), 0);
  wait_for_process_end(process_id);
  EXPECT_TRUE(read_file(second_ / "file") == content);
}

}  // namespace
}  // namespace shoal::mount_test
