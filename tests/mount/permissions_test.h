// The base of the tests that make system calls as several users. They require root.
#pragma once

#include "mount/mount_test.h"

namespace shoal::mount_test {

constexpr gid_t kSharedGroupId = 3000;
inline const User kOwner{1001, 1001, {}};
inline const User kMember{1002, 1002, {7, kSharedGroupId}};
inline const User kOther{1003, 1003, {}};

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
    ASSERT_EQ(S_ISDIR(mode) ? ::mkdir(inode_path.c_str(), 0) : ::mknod(inode_path.c_str(), mode & S_IFMT, 0),
              0);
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

}  // namespace shoal::mount_test
