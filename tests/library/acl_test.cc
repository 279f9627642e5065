#include "posix/acl.h"

#include <sys/fsuid.h>

#include "library/library_test.h"

namespace shoal {
namespace {

using LibraryAclTest = LibraryTest;

constexpr uid_t kUserId = 1234;
constexpr const char* kAccessName = "system.posix_acl_access";
constexpr const char* kDefaultName = "system.posix_acl_default";

std::string make_acl(std::uint16_t owner_permissions, std::uint16_t mask) {
  return encode_acl({{ACL_USER_OBJ, owner_permissions},
                     {ACL_USER, 7, kUserId},
                     {ACL_GROUP_OBJ, 0},
                     {ACL_MASK, mask},
                     {ACL_OTHER, 0}});
}

TEST_F(LibraryAclTest, PublishedFileInheritsTheDefaultAcl) {
  const std::string acl = make_acl(7, 7);
  ASSERT_EQ(shoal_setxattr(client_, "/", kDefaultName, acl.data(), acl.size(), 0), 0);
  ASSERT_EQ(publish_file("file", "content"), 0);
  EXPECT_EQ(get_status("file").st_mode, S_IFREG | 0660);
  std::string inherited(acl.size(), '\0');
  EXPECT_EQ(shoal_getxattr(observer_, "file", kAccessName, inherited.data(), inherited.size()), acl.size());
  EXPECT_EQ(inherited, make_acl(6, 6));
  EXPECT_EQ(shoal_setxattr(client_, "file", kDefaultName, acl.data(), acl.size(), 0), -EACCES);
  EXPECT_EQ(shoal_setxattr(client_, "file", kAccessName, acl.data(), acl.size() - 8, 0), -EINVAL);
  EXPECT_EQ(shoal_removexattr(client_, "file", kAccessName), 0);
  EXPECT_EQ(shoal_getxattr(observer_, "file", kAccessName, nullptr, 0), -ENODATA);
}

TEST_F(LibraryAclTest, AccessAclDecidesForAnotherUser) {
  if (::geteuid() != 0) GTEST_SKIP() << "changing the user id requires root";
  ASSERT_EQ(publish_file("file", "content", 0600), 0);
  // The user must still be able to read the credential.
  ASSERT_EQ(::seteuid(kUserId), 0);
  ::setfsuid(0);
  shoal_client* user = connect_client();
  ASSERT_EQ(::seteuid(0), 0);
  EXPECT_EQ(try_open(user, "file", O_RDONLY), -EACCES);
  const std::string acl = make_acl(6, 6);
  EXPECT_EQ(shoal_setxattr(user, "file", kAccessName, acl.data(), acl.size(), 0), -EPERM);
  ASSERT_EQ(shoal_setxattr(client_, "file", kAccessName, acl.data(), acl.size(), 0), 0);
  EXPECT_EQ(try_open(user, "file", O_RDWR), 0);
  ASSERT_EQ(shoal_chmod(client_, "file", 0640), 0);
  EXPECT_EQ(try_open(user, "file", O_RDWR), -EACCES);
  EXPECT_EQ(try_open(user, "file", O_RDONLY), 0);
}

}  // namespace
}  // namespace shoal
