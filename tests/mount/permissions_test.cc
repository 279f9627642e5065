// The mount applies the permission rules to each kind of request. tests/unit/client covers the rules.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/xattr.h>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

constexpr gid_t kSharedGroupId = 3000;
const User kOwner{1001, 1001, {}};
const User kMember{1002, 1002, {7, kSharedGroupId}};
const User kOther{1003, 1003, {}};

class PermissionsTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    if (::geteuid() != 0) GTEST_SKIP() << "changing the user id requires root";
    directory_ = open_file(second_, O_PATH);
  }

  void TearDown() override {
    directory_ = FileDescriptor();
    MountTest::TearDown();
  }

  // Changes are made on the first mount, and tried on the second.
  void create_inode(const std::string& name, mode_t mode) {
    const path inode_path = first_ / name;
    ASSERT_EQ(S_ISDIR(mode) ? ::mkdir(inode_path.c_str(), 0) : ::mknod(inode_path.c_str(), S_IFREG, 0), 0);
    ASSERT_EQ(::chown(inode_path.c_str(), kOwner.uid, kSharedGroupId), 0);
    ASSERT_EQ(::chmod(inode_path.c_str(), mode & ALLPERMS), 0);
  }

  // The test directory is the working directory, so the permissions of its ancestors do not matter.
  int call_as(const User& user, const std::function<long()>& system_call) {
    return call_as_user(user, [&] { return ::fchdir(directory_.get()) == 0 ? system_call() : -1; });
  }

  int open_as(const User& user, const char* name, int flags) {
    return call_as(user, [&] { return ::open(name, flags, 0444); });
  }

  FileDescriptor directory_;
};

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

}  // namespace
}  // namespace shoal::mount_test
