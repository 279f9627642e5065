#include "mount/dentries/permission_installer.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace shoal {
namespace {

constexpr std::uint32_t kOwner = 1000;
constexpr std::uint32_t kOtherUser = 1001;

bool may_chmod_revoke(std::uint32_t type, std::uint32_t old_mode, std::uint32_t new_mode, std::uint32_t uid) {
  return may_revoke_right({type | old_mode, kOwner}, {type | new_mode, kOwner}, uid);
}

TEST(MayRevokeRight, ComparesTheBitsThatCanApplyToTheUser) {
  EXPECT_FALSE(may_chmod_revoke(S_IFDIR, 0755, 0775, kOtherUser));
  EXPECT_FALSE(may_chmod_revoke(S_IFDIR, 0755, 0555, kOtherUser));
  EXPECT_FALSE(may_chmod_revoke(S_IFREG, 0644, 0600, kOwner));
  EXPECT_TRUE(may_chmod_revoke(S_IFDIR, 0755, 0555, kOwner));
  EXPECT_TRUE(may_chmod_revoke(S_IFDIR, 0775, 0755, kOtherUser));
  EXPECT_TRUE(may_chmod_revoke(S_IFDIR, 0755, 0750, kOtherUser));
}

TEST(MayRevokeRight, ConsidersSpecialBitsAclsAndCapabilities) {
  EXPECT_TRUE(may_chmod_revoke(S_IFDIR, 0777, 01777, kOtherUser));
  EXPECT_TRUE(may_chmod_revoke(S_IFDIR, 01775, 01777, kOtherUser));
  EXPECT_TRUE(may_chmod_revoke(S_IFREG, 04755, 0755, kOtherUser));
  EXPECT_TRUE(may_chmod_revoke(S_IFDIR, 0705, 0755, kOtherUser));
  EXPECT_TRUE(may_chmod_revoke(S_IFREG, 0611, 0600, kOwner));
}

TEST(MayRevokeRight, ExemptsOnlyADirectorysNewOwnerAfterChown) {
  const PermissionBits former{S_IFDIR | 0755, 0, 0};
  EXPECT_FALSE(may_revoke_right(former, {S_IFDIR | 0755, kOwner, 0}, kOwner));
  EXPECT_TRUE(may_revoke_right(former, {S_IFDIR | 0755, kOwner, 0}, 0));
  EXPECT_TRUE(may_revoke_right(former, {S_IFDIR | 0755, 0, 5}, kOtherUser));
}

}  // namespace
}  // namespace shoal
