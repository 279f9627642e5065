// What the restricted client roles permit, through a mount and through the library.
#include <sys/file.h>

#include "cluster/test_client.h"
#include "mount/mount_test.h"
#include "settings/client_settings.h"

namespace shoal::mount_test {
namespace {

constexpr uid_t kSquashedId = 65534;

class CredentialsTest : public MountTest {
 protected:
  // Later mounts and library clients have `role`; the first two mounts keep theirs.
  void switch_role(const std::string& role) {
    const path config_path = cluster_.get_path() / "client.toml";
    ClientSettings settings = *load_client_settings(config_path);
    settings.credential = mount_directory_.get_path() / "restricted.pem";
    ASSERT_THAT(
        run_shoal({"credentials", "issue", "--authority", cluster_.get_path() / "credentials/authority.pem",
                   "--role", role, settings.credential}),
        Succeeds());
    ASSERT_TRUE(save_client_settings(config_path, settings));
  }
};

TEST_F(CredentialsTest, ReadOnlyMountReadsAndTakesSharedLocks) {
  write_file(first_ / "file", "content");
  switch_role("read-only-client");
  const path mount_point = add_mount({"-o", "rw"});
  EXPECT_EQ(read_file(mount_point / "file"), "content");
  EXPECT_EQ(list_names(mount_point), list_names(first_));
  EXPECT_EQ(try_open(mount_point / "file", O_WRONLY), EROFS);
  EXPECT_EQ(get_errno(::unlink((mount_point / "file").c_str())), EROFS);
  const FileDescriptor file = open_file(mount_point / "file", O_RDONLY);
  EXPECT_EQ(get_errno(::flock(file.get(), LOCK_EX)), EROFS);
  EXPECT_EQ(get_errno(::flock(file.get(), LOCK_SH)), 0);
}

TEST_F(CredentialsTest, ServersRefuseTheChangesOfAReadOnlyLibraryClient) {
  write_file(first_ / "file", "content");
  const InodeId inode_id = get_status(first_ / "file").st_ino;
  switch_role("read-only-client");
  TestClient test_client(cluster_);
  Client& client = test_client.get_client();
  const auto get_code = [&](auto task) {
    return test_client.get_loop().run_until_complete(std::move(task)).code();
  };
  const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
  EXPECT_EQ(get_code(file->read(0, 1)), ErrorCode::kOk);
  EXPECT_EQ(get_code(file->write(0, Bytes("x"))), ErrorCode::kReadOnly);
  EXPECT_EQ(get_code(client.create({kRootInodeId, "new"}, {})), ErrorCode::kReadOnly);
  EXPECT_EQ(get_code(client.rename({kRootInodeId, "file"}, {kRootInodeId, "new"})), ErrorCode::kReadOnly);
  EXPECT_EQ(get_code(client.set_attributes(inode_id, {.size = 0})), ErrorCode::kReadOnly);
  EXPECT_EQ(read_file(first_ / "file"), "content");
}

TEST_F(CredentialsTest, RootIsUnprivilegedOnARootSquashMount) {
  if (::geteuid() != 0) GTEST_SKIP() << "the test requires root";
  write_file(first_ / "private", "content", 0660);
  ASSERT_EQ(::chmod(first_.c_str(), 01777), 0);
  switch_role("root-squash-client");
  const path mount_point = add_mount();
  EXPECT_EQ(try_open(mount_point / "private", O_RDONLY), EACCES);
  EXPECT_EQ(get_errno(::chmod((mount_point / "private").c_str(), 04777)), EPERM);
  EXPECT_EQ(get_errno(::unlink((mount_point / "private").c_str())), EPERM);
  write_file(mount_point / "new", "content");
  EXPECT_EQ(get_errno(::chown((mount_point / "new").c_str(), 0, 0)), EPERM);
  EXPECT_EQ(get_status(first_ / "new").st_uid, kSquashedId);
  EXPECT_EQ(get_status(first_ / "new").st_gid, kSquashedId);
}

TEST_F(CredentialsTest, ServersGiveRootNoFileOfARootSquashLibraryClient) {
  switch_role("root-squash-client");
  TestClient test_client(cluster_);
  Client& client = test_client.get_client();
  AsioEventLoop& loop = test_client.get_loop();
  const Result<Attributes> file = loop.run_until_complete(client.create({kRootInodeId, "file"}, {.uid = 0}));
  ASSERT_TRUE(file);
  EXPECT_EQ(loop.run_until_complete(client.set_attributes(file->inode_id, {.uid = 0})).code(),
            ErrorCode::kNotPermitted);
  EXPECT_EQ(get_status(first_ / "file").st_uid, kSquashedId);
}

}  // namespace
}  // namespace shoal::mount_test
