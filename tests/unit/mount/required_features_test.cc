#include "mount/kernel/required_features.h"

#include <gmock/gmock.h>

namespace shoal {
namespace {

constexpr std::uint64_t kAllFirstFlags = UINT32_MAX;

TEST(RequiredFeaturesTest, AcceptsTheOldestCompleteProtocol) {
  EXPECT_TRUE(check_fuse_features({.protocol_minor = 35, .flags = kAllFirstFlags}));
}

TEST(RequiredFeaturesTest, NamesEveryMissingFuseFeature) {
  const Status status =
      check_fuse_features({.protocol_minor = 32, .flags = kAllFirstFlags & ~FUSE_SETXATTR_EXT});
  ASSERT_EQ(status.code(), ErrorCode::kUnsupported);
  EXPECT_THAT(status.error().to_string(),
              testing::HasSubstr("protocol 7.32 lacks FUSE_SETXATTR_EXT, FOPEN_NOFLUSH, which"));
}

TEST(RequiredFeaturesTest, RefusesAMissingFlagInARecentProtocol) {
  EXPECT_EQ(check_fuse_features({.protocol_minor = 45, .flags = kAllFirstFlags & ~FUSE_POSIX_ACL}).code(),
            ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace shoal
