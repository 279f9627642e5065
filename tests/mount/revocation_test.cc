#include "cluster/credential_files.h"
#include "mount/mount_test.h"
#include "support/wait_until.h"

namespace shoal::mount_test {
namespace {

using RevocationTest = MountTest;

TEST_F(RevocationTest, RevokedMountSaysSoAndContinuesWithANewCredential) {
  const CredentialFiles files(cluster_);
  const std::string name = files.get_identity("client").name;
  const std::string reason = "credential " + name + " is revoked";
  write_file(first_ / "before", "content");
  ASSERT_THAT(cluster_.run_admin({"credentials", "revoke", name}), Succeeds());
  EXPECT_EQ(try_open(first_ / "refused", O_CREAT | O_WRONLY), EACCES);
  EXPECT_THAT(read_file(first_.string() + ".log"), testing::HasSubstr(reason));
  const path mount_point = mount_directory_.get_path() / "refused";
  std::filesystem::create_directory(mount_point);
  EXPECT_THAT(run_mount(mount_point), FailsWith(1, reason));

  files.issue_file("client", "replacement");
  std::filesystem::rename(files.get_path("replacement"), files.get_path("client"));
  EpollEventLoop loop;
  for (const path& root : {first_, second_})
    ASSERT_TRUE(wait_until(loop, [&] { return try_open(root / "before", O_RDWR | O_APPEND) == 0; }));
  write_file(first_ / "after", "content");
  EXPECT_THAT(list_names(second_), testing::ElementsAre("after", "before"));
}

}  // namespace
}  // namespace shoal::mount_test
