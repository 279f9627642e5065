// A permission check of the kernel stays right while another mount changes the names or the permissions.
#include <sys/fsuid.h>

#include <atomic>
#include <thread>

#include "mount/permissions_test.h"

namespace shoal::mount_test {
namespace {

using PermissionRaceTest = PermissionsTest;

// Repeats `step` as `uid` until the thread is destroyed.
std::jthread start_repeating(uid_t uid, std::function<void()> step) {
  return std::jthread([uid, step = std::move(step)](const std::stop_token& stop) {
    ::setfsuid(uid);
    while (!stop.stop_requested()) step();
  });
}

int try_open_at(uid_t uid, const FileDescriptor& directory, const char* name) {
  ::setfsuid(uid);
  const int error_number = get_errno(FileDescriptor(::openat(directory.get(), name, O_RDONLY)).get());
  ::setfsuid(0);
  return error_number;
}

// The kernel discards a reply that overlaps an older one.
TEST_F(PermissionRaceTest, ChmodOfAWalksFirstDirectoryAppliesBesideOtherWalks) {
  create_inode("directory", S_IFDIR | 0755);
  create_inode("directory/file", 0644);
  const FileDescriptor directory = open_file(second_ / "directory", O_PATH);
  std::vector<std::jthread> walkers(6);
  for (std::jthread& walker : walkers) walker = start_repeating(0, [&] { get_status(directory); });
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(::chmod((first_ / "directory").c_str(), 0700), 0);
    ASSERT_EQ(try_open_at(kOther.uid, directory, "file"), EACCES) << round;
    ASSERT_EQ(::chmod((first_ / "directory").c_str(), 0705), 0);
    ASSERT_EQ(try_open_at(kOther.uid, directory, "file"), 0) << round;
  }
}

// It also discards a reply that overlaps a write.
TEST_F(PermissionRaceTest, ChmodOfAFileAppliesBesideWrites) {
  create_inode("file", 0604);
  const FileDescriptor file = open_file(second_ / "file", O_WRONLY);
  const std::jthread writer = start_repeating(0, [&] { write_at(file, 0, "content"); });
  for (int round = 0; round < 30; ++round) {
    ASSERT_EQ(::chmod((first_ / "file").c_str(), 0600), 0);
    ASSERT_EQ(try_open_at(kOther.uid, directory_, "file"), EACCES) << round;
    ASSERT_EQ(::chmod((first_ / "file").c_str(), 0604), 0);
    ASSERT_EQ(try_open_at(kOther.uid, directory_, "file"), 0) << round;
  }
}

TEST_F(PermissionRaceTest, ChmodOfADirectoryAppliesAfterALazyUnmount) {
  create_inode("directory", S_IFDIR | 0755);
  create_inode("directory/file", 0644);
  const FileDescriptor directory = open_file(second_ / "directory", O_PATH);
  unmount(second_);
  std::vector<std::jthread> walkers(6);
  for (std::jthread& walker : walkers) walker = start_repeating(0, [&] { get_status(directory); });
  for (int round = 0; round < 30; ++round) {
    ASSERT_EQ(::chmod((first_ / "directory").c_str(), 0700), 0);
    ASSERT_THAT(try_open_at(kOther.uid, directory, "file"), testing::AnyOf(EACCES, ESTALE)) << round;
    ASSERT_EQ(::chmod((first_ / "directory").c_str(), 0705), 0);
    ASSERT_THAT(try_open_at(kOther.uid, directory, "file"), testing::AnyOf(0, ESTALE)) << round;
  }
  walkers.clear();
  ASSERT_EQ(::chmod((first_ / "directory").c_str(), 0700), 0);
  EXPECT_EQ(try_open_at(kOther.uid, directory, "file"), EACCES);
  EXPECT_EQ(try_open_at(kOwner.uid, directory, "file"), 0);
}

TEST_F(PermissionRaceTest, ChmodOfAFileAppliesBesideWritesAfterALazyUnmount) {
  create_inode("file", 0604);
  const FileDescriptor file = open_file(second_ / "file", O_WRONLY);
  unmount(second_);
  const std::jthread writer = start_repeating(0, [&] { write_at(file, 0, "content"); });
  for (int round = 0; round < 30; ++round) {
    ASSERT_EQ(::chmod((first_ / "file").c_str(), 0600), 0);
    ASSERT_EQ(try_open_at(kOther.uid, directory_, "file"), EACCES) << round;
    ASSERT_EQ(::chmod((first_ / "file").c_str(), 0604), 0);
    ASSERT_EQ(try_open_at(kOther.uid, directory_, "file"), 0) << round;
  }
}

// The mount process does not search the descriptor table of a single thread.
TEST_F(PermissionRaceTest, CheckOfAChangedFileFailsIfTheMountProcessCannotReachIt) {
  create_inode("file", 0604);
  directory_ = FileDescriptor();
  std::jthread([&] {
    ASSERT_EQ(get_errno(::unshare(CLONE_FILES)), 0);
    const FileDescriptor root = open_file(second_, O_PATH);
    const FileDescriptor file = open_file(second_ / "file", O_PATH);
    unmount(second_);
    ASSERT_EQ(::chmod((first_ / "file").c_str(), 0600), 0);
    EXPECT_EQ(try_open_at(kOther.uid, root, "file"), ESTALE);
    EXPECT_EQ(get_status(file).st_mode, S_IFREG | 0600);
  }).join();
}

TEST_F(PermissionRaceTest, StatSucceedsDuringContinuousChmodsAndAnOutage) {
  create_inode("file", 0600);
  mode_t mode = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) thread = start_repeating(0, [&] { get_status(second_ / "file"); });
  threads.push_back(
      start_repeating(0, [&] { EXPECT_EQ(::chmod((first_ / "file").c_str(), ++mode & ACCESSPERMS), 0); }));
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_THAT(run_shoal({"cluster", "down", cluster_.get_path()}), Succeeds());
  // Longer than two waits for an installation, which the kernel's retry would allow.
  std::this_thread::sleep_for(std::chrono::seconds(11));
  EXPECT_THAT(cluster_.start({}), Succeeds());
}

// The kernel checks fchmod against the owner that it saw last.
TEST_F(PermissionRaceTest, FormerOwnerCannotChangeTheModeThroughADescriptor) {
  create_inode("directory", S_IFDIR | 0755);
  const FileDescriptor directory = open_file(second_ / "directory", O_RDONLY);
  ASSERT_EQ(::chown((first_ / "directory").c_str(), 0, 0), 0);
  EXPECT_EQ(call_as(kOwner, [&] { return ::fchmod(directory.get(), 0777); }), EPERM);
  EXPECT_EQ(get_status(first_ / "directory").st_mode, S_IFDIR | 0755);
  EXPECT_EQ(get_errno(::fchmod(directory.get(), 0700)), 0);
}

TEST_F(PermissionRaceTest, CreateThatLosesARaceDoesNotOpenTheOtherUsersFile) {
  ASSERT_EQ(::chmod(first_.c_str(), 0777), 0);
  std::atomic<int> open_count = 0;
  const std::jthread user = start_repeating(kOther.uid, [&] {
    const FileDescriptor file(::openat(directory_.get(), "name", O_CREAT | O_RDWR, 0600));
    if (!file) return;
    EXPECT_EQ(get_status(file).st_uid, kOther.uid);
    ::unlinkat(directory_.get(), "name", 0);
    ++open_count;
  });
  for (int round = 0; round < 300; ++round) {
    if (::mknod((first_ / "name").c_str(), 0600, 0) == 0) ::unlink((first_ / "name").c_str());
  }
  while (open_count == 0) std::this_thread::yield();
}

TEST_F(PermissionRaceTest, StickyBitProtectsAFileThatReplacesTheCheckedOne) {
  ASSERT_EQ(::chmod(first_.c_str(), 01777), 0);
  int step_count = 0;
  const std::jthread user = start_repeating(kOther.uid, [&] {
    const int directory = directory_.get();
    ::symlinkat("user", directory, "name");
    if (++step_count % 2 == 0) {
      ::unlinkat(directory, "name", 0);
    } else {
      ::renameat(directory, "name", directory, "moved");
    }
  });
  for (int round = 0; round < 200; ++round) {
    std::filesystem::create_symlink("root", first_ / "new");
    std::filesystem::rename(first_ / "new", first_ / "name");
    ASSERT_EQ(get_errno(::unlink((first_ / "name").c_str())), 0) << round;
  }
}

}  // namespace
}  // namespace shoal::mount_test
