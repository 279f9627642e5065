// The calls that the mount process makes through its own mount point.
#include <sys/mount.h>

#include <thread>

#include "base/common/units.h"
#include "mount/permissions_test.h"
#include "protocol/inode_number.h"

namespace shoal::mount_test {
namespace {

using MountPointTest = PermissionsTest;
using std::filesystem::create_directories;

std::string read_parent_file(const FileDescriptor& directory) {
  return read_content(FileDescriptor(::openat(directory.get(), "../settings", O_RDONLY)));
}

TEST_F(MountPointTest, DirectoryFollowsARenameToACoveredPath) {
  create_directories(second_ / "queued/job");
  create_directories(second_ / "covered/running");
  write_file(second_ / "covered/running/settings", "running");
  const FileDescriptor directory = open_file(first_ / "queued/job", O_PATH);
  ASSERT_EQ(get_errno(::mount("cover", (first_ / "covered").c_str(), "tmpfs", 0, nullptr)), 0);
  rename(second_ / "queued/job", second_ / "covered/running/job");
  EXPECT_EQ(read_parent_file(directory), "running");
}

TEST_F(MountPointTest, DirectoryFollowsARenameAfterTheMountPointHasChanged) {
  const path new_mount_point = mount_directory_.get_path() / "moved";
  for (const path& directory : {new_mount_point, second_ / "queued/job", second_ / "running"})
    create_directories(directory);
  write_file(second_ / "running/settings", "running");
  ASSERT_EQ(get_errno(::mount(first_.c_str(), new_mount_point.c_str(), nullptr, MS_BIND, nullptr)), 0);
  unmount(first_);
  const FileDescriptor directory = open_file(new_mount_point / "queued/job", O_PATH);
  rename(second_ / "queued/job", second_ / "running/job");
  EXPECT_EQ(read_parent_file(directory), "running");
  unmount(new_mount_point);
}

TEST_F(MountPointTest, AnotherUserCanNeitherUseNorBlockAPrivateName) {
  create_inode("private", S_IFDIR | 0700);
  create_inode("private/file", S_IFREG | 0644);
  const std::string private_name =
      fmt::format("{:0256}", decode_inode_number(get_status(second_ / "private/file").st_ino));
  const auto poll_name = [&] {
    for (int count = 0; count < 5000; ++count) {
      if (::open(private_name.c_str(), O_PATH) >= 0) return 0;
    }
    return -1;
  };
  ChildProcess poller([&] { return call_as(kOther, poll_name); });
  for (int count = 0; count < 100; ++count) {
    const bool is_readable = count % 2 != 0;
    ASSERT_EQ(::chmod((first_ / "private/file").c_str(), is_readable ? 0644 : 0044), 0);
    ASSERT_EQ(open_as(kOwner, "private/file", O_RDONLY), is_readable ? 0 : EACCES);
  }
  EXPECT_EQ(poller.wait_for_exit(), ENAMETOOLONG);
}

// Each of the renames makes the mount scan /proc.
TEST_F(MountPointTest, UnusedMountIsNotBusyWhileAnotherMountRenamesItsDirectories) {
  create_directories(second_ / "0");
  const std::jthread renamer([&](const std::stop_token& token) {
    for (int index = 0; !token.stop_requested(); index ^= 1)
      rename(second_ / std::to_string(index), second_ / std::to_string(index ^ 1));
  });
  for (int count = 0; count < 20; ++count) {
    const path mount_point = add_mount();
    while (try_open(mount_point / "0", O_RDONLY) != 0) std::this_thread::yield();
    std::this_thread::sleep_for(count * 1ms);
    EXPECT_EQ(get_errno(::umount2(mount_point.c_str(), 0)), 0);
  }
}

}  // namespace
}  // namespace shoal::mount_test
