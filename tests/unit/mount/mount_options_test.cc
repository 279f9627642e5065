#include "mount/mount_options.h"

#include <gmock/gmock.h>

namespace shoal {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

TEST(MountOptions, AcceptsTheListOfAnFstabLine) {
  MountOptions options;
  ASSERT_TRUE(apply_option_list(
      "rw,_netdev,x-systemd.automount,config=/etc/c.toml,allow_other,noexec,relatime,connect_timeout=3s,ro",
      options));
  EXPECT_EQ(options.connect_timeout, 3s);
  EXPECT_THAT(make_fuse_options(options),
              UnorderedElementsAre("ro", "allow_other", "noexec", "default_permissions", "subtype=shoal",
                                   "fsname=/etc/c.toml"));
}

TEST(MountOptions, NamesAnUnknownOption) {
  MountOptions options;
  const Status status = apply_option_list("ro,writeback_cache", options);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("writeback_cache"));
}

TEST(MountOptions, RefusesAnOptionThatItDoesNotApply) {
  MountOptions options;
  for (const std::string option :
       {"strictatime", "X-mount.subdir=a", "x-mount.mode=0700", "X-mount.idmap=b:0:1:1"}) {
    const Status status = apply_option_list(option, options);
    ASSERT_FALSE(status) << option;
    EXPECT_THAT(status.error().message, HasSubstr(option));
  }
  EXPECT_TRUE(apply_option_list("X-mount.mkdir=0755", options));
}

TEST(MountOptions, EscapesCommasInTheSource) {
  EXPECT_THAT(make_fuse_options({.config_path = "/a,suid"}), testing::Contains("fsname=/a\\,suid"));
}

TEST(MountOptions, TheKernelAlwaysChecksPermissions) {
  for (const char* option_list : {"dev", "dev,default_permissions"}) {
    MountOptions options;
    ASSERT_TRUE(apply_option_list(option_list, options));
    EXPECT_THAT(make_fuse_options(options), testing::IsSupersetOf({"dev", "default_permissions"}));
  }
}

}  // namespace
}  // namespace shoal
