#include "posix/permissions.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

constexpr std::uint32_t kOwnerId = 1000;
constexpr std::uint32_t kGroupId = 2000;

const Caller kRoot;
const Caller kOwner{.uid = kOwnerId, .gid = 1};
const Caller kMember{.uid = 1001, .gid = 1, .has_supplementary_group = [](std::uint32_t group_id) {
                       return group_id == kGroupId;
                     }};
const Caller kOther{.uid = 1002, .gid = 1};

Attributes make_inode(std::uint32_t mode) { return {.mode = mode, .uid = kOwnerId, .gid = kGroupId}; }

Result<AttributeChanges> authorize(const Caller& caller, std::uint32_t mode, AttributeChanges changes) {
  return authorize_changes(caller, make_inode(mode), changes, /*is_open_for_writing=*/false);
}

TEST(Permissions, OnlyTheFirstMatchingClassApplies) {
  const Attributes inode = make_inode(S_IFREG | 0046);
  EXPECT_EQ(check_access(kOwner, inode, R_OK).code(), ErrorCode::kAccessDenied);
  EXPECT_TRUE(check_access(kMember, inode, R_OK));
  EXPECT_EQ(check_access(kMember, inode, W_OK).code(), ErrorCode::kAccessDenied);
  EXPECT_TRUE(check_access(kOther, inode, R_OK | W_OK));
}

TEST(Permissions, RootExecutesOnlyExecutableFiles) {
  EXPECT_TRUE(check_access(kRoot, make_inode(S_IFREG), R_OK | W_OK));
  EXPECT_FALSE(check_access(kRoot, make_inode(S_IFREG | 0666), X_OK));
  EXPECT_TRUE(check_access(kRoot, make_inode(S_IFREG | 0001), X_OK));
  EXPECT_TRUE(check_access(kRoot, make_inode(S_IFDIR), X_OK));
}

TEST(Permissions, GroupsAreNotReadIfTheyCannotMatter) {
  int call_count = 0;
  const Caller caller{.uid = 5, .gid = 5, .has_supplementary_group = [&](std::uint32_t /*group_id*/) {
                        return ++call_count > 0;
                      }};
  EXPECT_TRUE(check_access(caller, make_inode(S_IFDIR | 0775), X_OK));
  EXPECT_EQ(call_count, 0);
  EXPECT_TRUE(check_access(caller, make_inode(S_IFDIR | 0775), W_OK));
  EXPECT_EQ(call_count, 1);
}

TEST(Permissions, SetgidDirectoryPassesOnItsGroup) {
  const Attributes directory = make_inode(S_IFDIR | 02777);
  NewFile subdirectory{.mode = S_IFDIR | 0755};
  set_owner(kOther, directory, subdirectory);
  EXPECT_EQ(subdirectory.mode, S_IFDIR | 02755);
  EXPECT_EQ(subdirectory.gid, kGroupId);
  NewFile program{.mode = S_IFREG | 02755};
  set_owner(kMember, directory, program);
  EXPECT_EQ(program.mode, S_IFREG | 02755);
  set_owner(kOther, directory, program);
  EXPECT_EQ(program.mode, S_IFREG | 0755);
}

TEST(Permissions, ChmodNeedsOwnershipAndDropsSetgidOfAForeignGroup) {
  EXPECT_EQ(authorize(kMember, S_IFREG | 0777, {.permissions = 0}).code(), ErrorCode::kNotPermitted);
  EXPECT_EQ(authorize(kOwner, S_IFREG, {.permissions = 02755})->permissions, 0755);
  EXPECT_EQ(authorize(kRoot, S_IFREG, {.permissions = 02755})->permissions, 02755);
}

TEST(Permissions, ChownIsRestrictedAndClearsPrivilegeBits) {
  EXPECT_EQ(authorize(kOwner, S_IFREG, {.uid = 7}).code(), ErrorCode::kNotPermitted);
  EXPECT_EQ(authorize(kOwner, S_IFREG, {.gid = 7}).code(), ErrorCode::kNotPermitted);
  EXPECT_TRUE(authorize(kOwner, S_IFREG, {.uid = kOwnerId, .gid = kOwner.gid}));
  EXPECT_EQ(authorize(kRoot, S_IFREG | 06755, {.uid = 7})->permissions, 0755);
  EXPECT_EQ(authorize(kRoot, S_IFDIR | 06755, {.uid = 7})->permissions, std::nullopt);
}

TEST(Permissions, TruncationNeedsWriteAccessUnlessTheFileIsOpen) {
  EXPECT_EQ(authorize(kOwner, S_IFREG | 0444, {.size = 0}).code(), ErrorCode::kAccessDenied);
  EXPECT_TRUE(authorize_changes(kOwner, make_inode(S_IFREG | 0444), {.size = 0}, true));
  EXPECT_EQ(authorize(kOther, S_IFREG | 06777, {.size = 0})->permissions, 0777);
  EXPECT_EQ(authorize(kRoot, S_IFREG | 06777, {.size = 0})->permissions, std::nullopt);
}

TEST(Permissions, WriteAccessAllowsOnlySettingBothTimesToNow) {
  const AttributeChanges touch{.access_time = kCurrentTime, .modification_time = kCurrentTime};
  EXPECT_TRUE(authorize(kOther, S_IFREG | 0666, touch));
  EXPECT_EQ(authorize(kOther, S_IFREG | 0644, touch).code(), ErrorCode::kAccessDenied);
  EXPECT_EQ(authorize(kOther, S_IFREG | 0666, {.modification_time = 1}).code(), ErrorCode::kNotPermitted);
  EXPECT_TRUE(authorize(kOwner, S_IFREG, {.modification_time = 1}));
}

TEST(Permissions, AnotherUsersFileIsLinkedOnlyIfWritable) {
  EXPECT_TRUE(check_link_source(kOwner, make_inode(S_IFREG)));
  EXPECT_TRUE(check_link_source(kOther, make_inode(S_IFREG | 0666)));
  EXPECT_FALSE(check_link_source(kOther, make_inode(S_IFREG | 0644)));
  EXPECT_FALSE(check_link_source(kOther, make_inode(S_IFREG | 04666)));
}

}  // namespace
}  // namespace shoal
