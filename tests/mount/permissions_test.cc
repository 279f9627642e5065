// The permission rules hold for each kind of request and of caller.
#include <fmt/format.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/xattr.h>

#include <array>
#include <thread>

#include "mount/permissions_test.h"

namespace shoal::mount_test {
namespace {

long set_capabilities(std::uint32_t capabilities) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> sets{{{capabilities, capabilities, 0}, {}}};
  return ::syscall(SYS_capset, &header, sets.data());
}

// Makes the calling user root of a new user namespace.
bool enter_user_namespace() {
  const std::array<std::pair<const char*, std::string>, 3> settings{
      {{"/proc/self/setgroups", "deny"},
       {"/proc/self/uid_map", fmt::format("0 {} 1", ::getuid())},
       {"/proc/self/gid_map", fmt::format("0 {} 1", ::getgid())}}};
  return ::prctl(PR_SET_DUMPABLE, 1) == 0 && ::unshare(CLONE_NEWUSER) == 0 &&
         std::ranges::all_of(settings, [](const auto& setting) {
           return ::write(::open(setting.first, O_WRONLY), setting.second.data(), setting.second.size()) > 0;
         });
}

TEST_F(PermissionsTest, OpenUsesOwnerGroupAndOtherBits) {
  create_inode("file", 0640);
  EXPECT_EQ(open_as(kOwner, "file", O_RDWR), 0);
  EXPECT_EQ(open_as(kMember, "file", O_RDONLY), 0);
  EXPECT_EQ(open_as(kMember, "file", O_WRONLY), EACCES);
  EXPECT_EQ(open_as(kMember, "file", O_RDONLY | O_TRUNC), EACCES);
  EXPECT_EQ(open_as(kOther, "file", O_RDONLY), EACCES);
  EXPECT_EQ(call_as(kOther, [] { return ::access("file", R_OK); }), EACCES);
  EXPECT_EQ(call_as(kOther, [] { return ::getxattr("file", "user.a", nullptr, 0); }), EACCES);
  EXPECT_EQ(call_as(kMember, [] { return ::setxattr("file", "user.a", "", 0, 0); }), EACCES);
  EXPECT_EQ(call_as(kMember, [] { return ::truncate("file", 0); }), EACCES);
}

TEST_F(PermissionsTest, ExecutionNeedsTheCallersExecuteBit) {
  create_inode("program", 0714);
  write_file(first_ / "program", read_file("/bin/true"));
  const auto execute = [] { return ::execl("./program", "true", nullptr); };
  EXPECT_EQ(call_as(kMember, execute), 0);
  EXPECT_EQ(call_as(kOther, execute), EACCES);
}

TEST_F(PermissionsTest, RevokedSearchPermissionAppliesAtOnce) {
  create_inode("directory", S_IFDIR | 0755);
  create_inode("directory/file", 0644);
  EXPECT_EQ(open_as(kOther, "directory/file", O_RDONLY), 0);
  EXPECT_EQ(open_as(kOther, "directory/new", O_CREAT), EACCES);
  ASSERT_EQ(::chmod((first_ / "directory").c_str(), 0750), 0);
  EXPECT_EQ(open_as(kOther, "directory/file", O_RDONLY), EACCES);
  EXPECT_EQ(open_as(kOther, "directory", O_DIRECTORY), EACCES);
}

// The second open sends no lookup, so it looks like the end of the first.
TEST_F(PermissionsTest, ReopeningAPathDescriptorUsesTheCurrentMode) {
  create_inode("file", 0644);
  const FileDescriptor first_directory = open_file(first_, O_PATH);
  const auto reopen_after_chmod = [&] {
    ::prctl(PR_SET_DUMPABLE, 1);
    const FileDescriptor other_file(::openat(first_directory.get(), "file", O_RDONLY));
    const std::string link = fmt::format("/proc/self/fd/{}", ::open("file", O_PATH));
    return ::fchmod(other_file.get(), 0) == 0 ? ::open(link.c_str(), O_RDONLY) : 0;
  };
  // An outdated lookup shows only if the chmod is fast.
  for (int attempt_index = 0; attempt_index < 20; ++attempt_index) {
    ASSERT_EQ(::chmod((first_ / "file").c_str(), 0644), 0);
    ASSERT_EQ(call_as(kOwner, reopen_after_chmod), EACCES);
  }
}

TEST_F(PermissionsTest, StickyDirectoryProtectsOtherUsersFiles) {
  create_inode("sticky", S_IFDIR | 01777);
  ASSERT_EQ(open_as(kMember, "sticky/member", O_CREAT | O_WRONLY), 0);
  ASSERT_EQ(open_as(kOther, "sticky/other", O_CREAT | O_WRONLY), 0);
  EXPECT_EQ(call_as(kOther, [] { return ::unlink("sticky/member"); }), EPERM);
  EXPECT_EQ(call_as(kOther, [] { return ::rename("sticky/other", "sticky/member"); }), EPERM);
  EXPECT_EQ(call_as(kOther, [] { return ::rename("sticky/other", "sticky/new"); }), 0);
  EXPECT_EQ(call_as(kOwner, [] { return ::unlink("sticky/member"); }), 0);
}

TEST_F(PermissionsTest, NewFileInheritsTheGroupOfASetgidDirectory) {
  create_inode("shared", S_IFDIR | 02770);
  ASSERT_EQ(open_as(kMember, "shared/file", O_CREAT | O_WRONLY), 0);
  EXPECT_EQ(get_status(first_ / "shared/file").st_uid, kMember.uid);
  EXPECT_EQ(get_status(first_ / "shared/file").st_gid, kSharedGroupId);
}

TEST_F(PermissionsTest, WriteClearsSetuid) {
  create_inode("program", 06777);
  ASSERT_EQ(call_as(kOther, [] { return ::write(::open("program", O_WRONLY), "a", 1); }), 0);
  EXPECT_EQ(get_status(first_ / "program").st_mode, S_IFREG | 0777);
}

TEST_F(PermissionsTest, WriteClearsTheSetuidBitThatAnotherMountSetAfterTheOpen) {
  create_inode("program", 0777);
  const FileDescriptor file = open_file(second_ / "program", O_WRONLY);
  for (const off_t offset : {0, 3 << 20}) {
    ASSERT_EQ(::chmod((first_ / "program").c_str(), 06777), 0);
    ASSERT_EQ(call_as(kOther, [&] { return ::pwrite(file.get(), "a", 1, offset); }), 0);
    EXPECT_EQ(get_status(first_ / "program").st_mode, S_IFREG | 0777) << offset;
  }
  ASSERT_EQ(::chmod((first_ / "program").c_str(), 06777), 0);
  write_at(file, 0, "root");
  EXPECT_EQ(get_status(first_ / "program").st_mode, S_IFREG | 06777);
}

TEST_F(PermissionsTest, SetuidThatFollowsBufferedWritesStays) {
  create_inode("program", 0755);
  const auto install_program = [] {
    const int file = ::open("program", O_WRONLY);
    for (int index = 0; index < 4; ++index) std::ignore = ::write(file, "a", 1);
    return ::fchmod(file, 04755) == 0 ? ::close(file) : -1;
  };
  ASSERT_EQ(call_as(kOwner, install_program), 0);
  EXPECT_EQ(get_status(first_ / "program").st_mode, S_IFREG | 04755);
}

TEST_F(PermissionsTest, ChownWithoutIdsClearsSetuidAndSetgid) {
  create_inode("program", S_IFREG | 06755);
  EXPECT_EQ(call_as(kOther, [] { return ::chown("program", -1, -1); }), EPERM);
  EXPECT_EQ(::chown((second_ / "program").c_str(), -1, -1), 0);
  EXPECT_EQ(get_status(first_ / "program").st_mode, S_IFREG | 0755);
}

TEST_F(PermissionsTest, ModeOfAFifoOrSocketApplies) {
  create_inode("fifo", S_IFIFO | 0660);
  create_inode("socket", S_IFSOCK | 0660);
  EXPECT_EQ(open_as(kMember, "fifo", O_RDWR), 0);
  EXPECT_EQ(open_as(kOther, "fifo", O_RDWR), EACCES);
  const auto connect_socket = [] {
    const sockaddr_un address{AF_UNIX, "socket"};
    return ::connect(::socket(AF_UNIX, SOCK_STREAM, 0), reinterpret_cast<const sockaddr*>(&address),
                     sizeof(address));
  };
  EXPECT_EQ(call_as(kMember, connect_socket), ECONNREFUSED);
  EXPECT_EQ(call_as(kOther, connect_socket), EACCES);
}

TEST_F(PermissionsTest, CapabilitiesDecideAndNotTheUserId) {
  create_inode("file", 0600);
  const auto open_with = [](uid_t uid, std::uint32_t capabilities) {
    if (::prctl(PR_SET_KEEPCAPS, 1) != 0 || ::setuid(uid) != 0 || set_capabilities(capabilities) != 0)
      std::abort();
    return ::open("file", O_RDWR);
  };
  EXPECT_EQ(call_as({}, [&] { return open_with(0, 0); }), EACCES);
  EXPECT_EQ(call_as({}, [&] { return open_with(kOther.uid, 1U << CAP_DAC_OVERRIDE); }), 0);
  create_inode("program", 04777);
  ASSERT_EQ(call_as({}, [] { return set_capabilities(0) == 0 ? ::truncate("program", 1) : -1; }), 0);
  EXPECT_EQ(get_status(first_ / "program").st_mode, S_IFREG | 0777);
}

TEST_F(PermissionsTest, RootOfAUserNamespaceOverridesOnlyTheModesOfMappedOwners) {
  if (call_as(kOther, [] { return enter_user_namespace() ? 0 : -1; }) != 0)
    GTEST_SKIP() << "the test requires unprivileged user namespaces";
  create_inode("mapped", S_IFDIR | 0555);
  create_inode("unmapped", S_IFDIR | 0555);
  ASSERT_EQ(::chown((first_ / "mapped").c_str(), kOther.uid, kOther.gid), 0);
  EXPECT_EQ(call_as(kOther, [] { return enter_user_namespace() ? ::creat("mapped/file", 0) : -1; }), 0);
  EXPECT_EQ(call_as(kOther, [] { return enter_user_namespace() ? ::creat("unmapped/file", 0) : -1; }),
            EACCES);
}

TEST_F(PermissionsTest, ProtectionSettingsOfTheHostApply) {
  create_inode("sticky", S_IFDIR | 01777);
  ASSERT_EQ(open_as(kMember, "sticky/file", O_CREAT), 0);
  ASSERT_EQ(call_as(kMember, [] { return ::symlink("file", "sticky/link"); }), 0);
  const auto get_expected_errno = [](const char* setting) {
    return read_file(path("/proc/sys/fs") / setting) == "0\n" ? 0 : EACCES;
  };
  EXPECT_EQ(open_as(kOther, "sticky/link", O_RDONLY), get_expected_errno("protected_symlinks"));
  EXPECT_EQ(open_as(kOther, "sticky/file", O_CREAT), get_expected_errno("protected_regular"));
}

TEST_F(PermissionsTest, MountInItsOwnPidNamespaceAppliesSupplementaryGroups) {
  for (const char* name : {"shared", "shared/source", "shared/destination"})
    create_inode(name, S_IFDIR | 0770);
  const path mount_point = mount_directory_.get_path() / "isolated";
  std::filesystem::create_directory(mount_point);
  ChildProcess namespace_owner(
      [&] { return run_mount_in_pid_namespace(mount_point, {"--foreground", "--allow-other"}); });
  for (int poll_index = 0; poll_index < 6000 && !is_mounted(mount_point); ++poll_index)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  directory_ = open_file(mount_point, O_PATH);
  EXPECT_EQ(open_as(kMember, "shared/file", O_CREAT), 0);
  EXPECT_EQ(call_as(kMember, [] { return ::rename("shared/source", "shared/destination/moved"); }), 0);
  EXPECT_EQ(open_as(kOther, "shared/file", O_RDONLY), EACCES);
  directory_ = FileDescriptor();
  unmount(mount_point);
}

}  // namespace
}  // namespace shoal::mount_test
