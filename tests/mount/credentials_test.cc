// What the restricted client roles permit, through a mount and through the library.
#include <linux/capability.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <thread>

#include "base/settings/client_settings.h"
#include "cluster/test_client.h"
#include "mount/mount_test.h"
#include "protocol/inode_number.h"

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
  const InodeId inode_id = decode_inode_number(get_status(first_ / "file").st_ino);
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

TEST_F(CredentialsTest, AccessAndChdirTreatASquashedRootAsUnprivileged) {
  if (::geteuid() != 0) GTEST_SKIP() << "the test requires root";
  for (const auto& [name, mode] : {std::pair("private", 0700), {"public", 0755}, {"public/public", 0777}}) {
    std::filesystem::create_directory(first_ / name);
    ASSERT_EQ(::chmod((first_ / name).c_str(), mode), 0);
  }
  ASSERT_EQ(::chmod(first_.c_str(), 0755), 0);
  write_file(first_ / "public/file", "content", 0644);
  std::filesystem::create_symlink("public", first_ / "link");
  switch_role("root-squash-client");
  const path mount_point = add_mount();
  const auto try_access = [&](const char* name, int access_mask) {
    return get_errno(::access((mount_point / name).c_str(), access_mask));
  };
  const TemporaryDirectory local_directory;
  const std::jthread renamer([&](const std::stop_token& stop) {
    const std::array names{local_directory.get_path() / "0", local_directory.get_path() / "1"};
    write_file(names[0], "");
    for (std::size_t index = 0; !stop.stop_requested(); index ^= 1U)
      std::filesystem::rename(names[index], names[index ^ 1U]);
  });
  for (const char* name : {"", "public", "public/file", "link", "public/public/.."}) {
    EXPECT_EQ(try_access(name, W_OK), EACCES) << name;
    EXPECT_EQ(try_access(name, R_OK), 0) << name;
  }
  EXPECT_EQ(try_access("public/public", W_OK), 0);
  EXPECT_EQ(try_access("public/missing", W_OK), ENOENT);
  EXPECT_EQ(try_access("private", F_OK), 0);
  EXPECT_EQ(try_access("private", X_OK), EACCES);
  const FileDescriptor directory = open_file(mount_point / "public", O_PATH);
  EXPECT_EQ(get_errno(::faccessat(directory.get(), ".", W_OK, AT_EACCESS)), EACCES);
  EXPECT_EQ(get_errno(::faccessat(directory.get(), "public", W_OK, AT_EACCESS)), 0);

  const FileDescriptor private_directory = open_file(mount_point / "private", O_PATH);
  EXPECT_EQ(get_status(private_directory).st_mode, S_IFDIR | 0700);
  EXPECT_EQ(call_as_user({}, [&] { return ::fchdir(private_directory.get()); }), EACCES);
  EXPECT_EQ(call_as_user({}, [&] { return ::chdir((mount_point / "private").c_str()); }), EACCES);
  EXPECT_EQ(call_as_user({}, [&] { return ::chdir((mount_point / "public").c_str()); }), 0);
}

TEST_F(CredentialsTest, ASquashedRootCannotUsePrivateFifosAndSockets) {
  if (::geteuid() != 0) GTEST_SKIP() << "the test requires root";
  for (const auto& [name, mode] : {std::pair("fifo", S_IFIFO | 0600),
                                   {"public-fifo", S_IFIFO | 0666},
                                   {"socket", S_IFSOCK | 0600},
                                   {"public-socket", S_IFSOCK | 0666}}) {
    ASSERT_EQ(::mknod((first_ / name).c_str(), mode, 0), 0);
    ASSERT_EQ(::chmod((first_ / name).c_str(), mode & ACCESSPERMS), 0);
  }
  switch_role("root-squash-client");
  const path tracing_mount = add_mount();
  path other_mount;
  std::jthread([&] {
    ASSERT_EQ(get_errno(::prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE)), 0);
    other_mount = add_mount();
  }).join();
  const auto try_connect = [](const path& socket_path) {
    const FileDescriptor node = open_file(socket_path, O_PATH);
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to(&address.sun_path[0], "/proc/self/fd/{}", node.get());
    const FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM, 0));
    return get_errno(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)));
  };
  for (const path& mount_point : {tracing_mount, other_mount}) {
    EXPECT_EQ(try_open(mount_point / "fifo", O_RDONLY | O_NONBLOCK), EACCES);
    EXPECT_EQ(try_open(mount_point / "public-fifo", O_RDWR), 0);
    EXPECT_EQ(try_connect(mount_point / "socket"), EACCES);
    EXPECT_EQ(try_connect(mount_point / "public-socket"), ECONNREFUSED);
  }
  EXPECT_EQ(get_status(tracing_mount / "fifo").st_mode, S_IFIFO | 0600);
}

TEST_F(CredentialsTest, ServersGiveRootNoFileOfARootSquashLibraryClient) {
  switch_role("root-squash-client");
  TestClient test_client(cluster_);
  Client& client = test_client.get_client();
  EpollEventLoop& loop = test_client.get_loop();
  const Result<Attributes> file = loop.run_until_complete(client.create({kRootInodeId, "file"}, {.uid = 0}));
  ASSERT_TRUE(file);
  EXPECT_EQ(loop.run_until_complete(client.set_attributes(file->inode_id, {.uid = 0})).code(),
            ErrorCode::kNotPermitted);
  EXPECT_EQ(get_status(first_ / "file").st_uid, kSquashedId);
}

}  // namespace
}  // namespace shoal::mount_test
