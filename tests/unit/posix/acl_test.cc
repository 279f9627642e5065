#include "posix/acl.h"

#include <gtest/gtest.h>

#include "posix/permissions.h"

namespace shoal {
namespace {

const Acl kAcl{{ACL_USER_OBJ, 7},  {ACL_USER, 6, 10}, {ACL_USER, 0, 11}, {ACL_GROUP_OBJ, 4},
               {ACL_GROUP, 2, 20}, {ACL_MASK, 6},     {ACL_OTHER, 5}};

Attributes make_inode(std::uint32_t permissions) {
  return {.mode = S_IFREG | permissions, .uid = 1, .gid = 2, .access_acl = encode_acl(kAcl)};
}

TEST(Acl, SurvivesEncoding) {
  EXPECT_EQ(*parse_acl(encode_acl(kAcl)), kAcl);
  EXPECT_EQ(to_mode_bits(kAcl), 0765);
}

TEST(Acl, MalformedInputIsRefused) {
  const AclEntry owner{ACL_USER_OBJ, 7};
  const AclEntry group{ACL_GROUP_OBJ, 7};
  const AclEntry other{ACL_OTHER, 7};
  for (const Acl& acl : {Acl{owner, group}, Acl{group, owner, other}, Acl{owner, owner, group, other},
                         Acl{owner, {ACL_USER, 7, 1}, group, other}, Acl{owner, group, {ACL_OTHER, 8}},
                         Acl{owner, group, other, {0x40, 0}}}) {
    EXPECT_EQ(parse_acl(encode_acl(acl)).code(), ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(parse_acl(encode_acl(kAcl) + "x").code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(parse_acl(std::string(4, '\1')).code(), ErrorCode::kUnsupported);
  EXPECT_EQ(parse_acl(encode_acl(Acl(512))).code(), ErrorCode::kNoSpace);
}

TEST(Acl, OnlyTheFirstMatchingClassApplies) {
  const Attributes inode = make_inode(0765);
  EXPECT_TRUE(check_access({.uid = 10, .gid = 9}, inode, R_OK | W_OK));
  EXPECT_FALSE(check_access({.uid = 11, .gid = 2}, inode, R_OK));
  EXPECT_FALSE(check_access({.uid = 12, .gid = 20}, inode, R_OK));
  EXPECT_TRUE(check_access({.uid = 12, .gid = 9}, inode, R_OK | X_OK));
}

TEST(Acl, OneGroupEntryMustGrantTheWholeAccess) {
  const Caller member{
      .uid = 12, .gid = 2, .has_supplementary_group = [](std::uint32_t gid) { return gid == 20; }};
  EXPECT_TRUE(check_access(member, make_inode(0765), R_OK));
  EXPECT_TRUE(check_access(member, make_inode(0765), W_OK));
  EXPECT_FALSE(check_access(member, make_inode(0765), R_OK | W_OK));
}

TEST(Acl, ModeIsTheMask) {
  EXPECT_FALSE(check_access({.uid = 10, .gid = 9}, make_inode(0740), W_OK));
  EXPECT_EQ(to_mode_bits(*get_access_acl(make_inode(0540))), 0540);
  EXPECT_EQ(get_access_acl(make_inode(0510))->at(3), (AclEntry{ACL_GROUP_OBJ, 4}));
}

TEST(Acl, DefaultAclWithoutAMaskOnlyLimitsTheMode) {
  const Attributes directory{.default_acl =
                                 encode_acl({{ACL_USER_OBJ, 7}, {ACL_GROUP_OBJ, 7}, {ACL_OTHER, 0}})};
  NewFile file{.mode = S_IFREG | 04666};
  ASSERT_TRUE(inherit_permissions(directory, 077, file));
  EXPECT_EQ(file.mode, S_IFREG | 04660);
  EXPECT_EQ(file.access_acl + file.default_acl, "");
}

TEST(RootSquash, RepeatsTheKernelsChecksOnlyWhereRootCanMatter) {
  const Caller root = squash_root({.check_scope = CheckScope::kNoInodes});
  const Caller user = squash_root({.uid = 5, .gid = 0, .check_scope = CheckScope::kNoInodes});
  EXPECT_FALSE(check_access(root, {.mode = 0600, .uid = 7, .gid = 7}, R_OK));
  EXPECT_FALSE(check_access(user, {.mode = 0640, .uid = 7, .gid = 0}, R_OK));
  EXPECT_TRUE(check_access(user, {.mode = 0640, .uid = 7, .gid = 7}, R_OK));
}

}  // namespace
}  // namespace shoal
