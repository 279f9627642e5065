// POSIX ACLs that one mount sets, as another mount's kernel applies them. tests/unit/posix covers the rules.
#include "posix/acl.h"

#include <sys/xattr.h>

#include "mount/permissions_test.h"

namespace shoal::mount_test {
namespace {

using AclTest = PermissionsTest;

constexpr const char* kAccessName = "system.posix_acl_access";
constexpr const char* kDefaultName = "system.posix_acl_default";

// Gives kOther every permission within `mask`, and the owning group none.
std::string make_acl(std::uint16_t owner_permissions, std::uint16_t mask) {
  return encode_acl({{ACL_USER_OBJ, owner_permissions},
                     {ACL_USER, 7, kOther.uid},
                     {ACL_GROUP_OBJ, 0},
                     {ACL_MASK, mask},
                     {ACL_OTHER, 0}});
}

int set_acl(const path& inode_path, const char* name, const std::string& acl) {
  return ::setxattr(inode_path.c_str(), name, acl.data(), acl.size(), 0);
}

std::string get_acl(const path& inode_path, const char* name) {
  std::string acl(256, '\0');
  acl.resize(std::max<ssize_t>(::getxattr(inode_path.c_str(), name, acl.data(), acl.size()), 0));
  return acl;
}

TEST_F(AclTest, AccessAclGrantsWithinTheMaskThatChmodSets) {
  create_inode("file", 0600);
  ASSERT_EQ(set_acl(first_ / "file", kAccessName, make_acl(6, 6)), 0);
  EXPECT_EQ(get_status(second_ / "file").st_mode, S_IFREG | 0660);
  EXPECT_EQ(::listxattr((second_ / "file").c_str(), nullptr, 0), std::strlen(kAccessName) + 1);
  EXPECT_EQ(open_as(kOther, "file", O_RDWR), 0);
  EXPECT_EQ(open_as(kMember, "file", O_RDONLY), EACCES);
  ASSERT_EQ(::chmod((first_ / "file").c_str(), 0740), 0);
  EXPECT_EQ(get_acl(second_ / "file", kAccessName), make_acl(7, 4));
  EXPECT_EQ(open_as(kOther, "file", O_RDWR), EACCES);
  ASSERT_EQ(::removexattr((first_ / "file").c_str(), kAccessName), 0);
  EXPECT_EQ(open_as(kOther, "file", O_RDONLY), EACCES);
  EXPECT_EQ(open_as(kMember, "file", O_RDONLY), 0);
}

TEST_F(AclTest, RemovalRecallsTheLeaseOnADirectory) {
  create_inode("directory", S_IFDIR | 0770);
  ASSERT_EQ(set_acl(first_ / "directory", kAccessName, make_acl(7, 7)), 0);
  for (int index = 0; index < 50; ++index) ASSERT_EQ(open_as(kOther, "directory", O_RDONLY), 0);
  ASSERT_EQ(::removexattr((first_ / "directory").c_str(), kAccessName), 0);
  EXPECT_EQ(open_as(kOther, "directory", O_RDONLY), EACCES);
}

TEST_F(AclTest, DefaultAclIsInheritedInsteadOfTheUmask) {
  create_inode("plain", S_IFDIR | 0755);
  create_inode("shared", S_IFDIR | 0755);
  ASSERT_EQ(set_acl(first_ / "shared", kDefaultName, make_acl(7, 7)), 0);
  const auto create_inodes = [] {
    ::umask(077);
    return std::min({::creat("plain/file", 0666), ::creat("shared/file", 0666), ::mkdir("shared/child", 0777),
                     ::mkfifo("shared/fifo", 0640)});
  };
  ASSERT_EQ(call_as(kOwner, create_inodes), 0);
  EXPECT_EQ(get_status(first_ / "plain/file").st_mode, S_IFREG | 0600);
  EXPECT_EQ(get_status(first_ / "shared/file").st_mode, S_IFREG | 0660);
  EXPECT_EQ(get_acl(first_ / "shared/file", kAccessName), make_acl(6, 6));
  EXPECT_EQ(get_acl(first_ / "shared/fifo", kAccessName), make_acl(6, 4));
  EXPECT_EQ(get_acl(first_ / "shared/child", kDefaultName), make_acl(7, 7));
  EXPECT_EQ(open_as(kOther, "shared/child/new", O_CREAT), 0);
}

TEST_F(AclTest, OnlyTheOwnerSetsAnAclAndOnlyAGroupMemberKeepsSetgid) {
  create_inode("file", 02755);
  const auto set_access_acl = [] { return set_acl("file", kAccessName, make_acl(7, 5)); };
  EXPECT_EQ(call_as(kMember, set_access_acl), EPERM);
  ASSERT_EQ(call_as({kOwner.uid, kOwner.gid, {kSharedGroupId}}, set_access_acl), 0);
  EXPECT_EQ(get_status(first_ / "file").st_mode, S_IFREG | 02750);
  ASSERT_EQ(call_as(kOwner, set_access_acl), 0);
  EXPECT_EQ(get_status(first_ / "file").st_mode, S_IFREG | 0750);
}

}  // namespace
}  // namespace shoal::mount_test
