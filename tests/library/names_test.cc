#include <atomic>
#include <thread>

#include "base/settings/client_settings.h"
#include "library/library_test.h"
#include "rpc/credentials.h"
#include "support/result_matchers.h"

namespace shoal {
namespace {

using testing::ElementsAre;

TEST_F(LibraryTest, PathsFollowSymbolicLinks) {
  ASSERT_EQ(shoal_mkdir(client_, "a", 0777), 0);
  ASSERT_EQ(shoal_mkdir(client_, "/a/b/", 0777), 0);
  ASSERT_EQ(publish_file("a/file", "content"), 0);
  for (const auto& [target, path] : {std::pair("a/b", "directory_link"),
                                     {"../file", "a/b/relative"},
                                     {"/a/file", "a/b/absolute"},
                                     {"loop", "loop"},
                                     {"a/new", "dangling"}}) {
    ASSERT_EQ(shoal_symlink(client_, target, path), 0);
  }
  for (const char* path : {"directory_link/relative", "directory_link/absolute", "directory_link/../file",
                           "//../a/./b/..//file"}) {
    EXPECT_EQ(read_file(path), "content") << path;
  }
  EXPECT_TRUE(S_ISLNK(get_status("directory_link").st_mode));
  EXPECT_EQ(get_status("directory_link/").st_ino, get_status("a/b/.").st_ino);
  EXPECT_THAT(list_names("directory_link"), ElementsAre("absolute", "relative"));

  std::string target(4, '\0');
  EXPECT_EQ(shoal_readlink(client_, "a/b/relative", target.data(), target.size()), 4);
  EXPECT_EQ(target, "../f");
  EXPECT_EQ(shoal_readlink(client_, "a/file", target.data(), target.size()), -EINVAL);
  EXPECT_EQ(try_open(client_, "a/b/relative", O_RDONLY | O_NOFOLLOW), -ELOOP);
  EXPECT_EQ(try_open(client_, "loop", O_RDONLY), -ELOOP);
  EXPECT_EQ(try_open(client_, "dangling", O_WRONLY | O_CREAT | O_EXCL), -EEXIST);
  EXPECT_EQ(try_open(client_, "dangling", O_WRONLY | O_CREAT), 0);
  EXPECT_THAT(list_names("a"), ElementsAre("b", "file", "new"));
}

TEST_F(LibraryTest, InvalidPathsFailAsOnLinux) {
  ASSERT_EQ(publish_file("file", ""), 0);
  const std::vector<std::pair<std::string, int>> cases{
      {"", -ENOENT},         {"missing/../file", -ENOENT},           {"file/", -ENOTDIR},
      {"file/..", -ENOTDIR}, {std::string(256, 'x'), -ENAMETOOLONG}, {std::string(4096, '/'), -ENAMETOOLONG}};
  for (const auto& [path, expected_result] : cases) {
    struct stat status = {};
    EXPECT_EQ(shoal_stat(client_, path.c_str(), &status), expected_result) << path;
  }
  EXPECT_EQ(shoal_mkdir(client_, "/", 0777), -EEXIST);
  EXPECT_EQ(shoal_unlink(client_, "file/"), -ENOTDIR);
  EXPECT_EQ(shoal_rename(client_, "file", "other/", 0), -ENOTDIR);
  EXPECT_EQ(try_open(client_, "other/", O_WRONLY | O_CREAT), -EISDIR);
}

// A replaced directory is freed at once, as any other inode is 34 s after its replacement.
TEST_F(LibraryTest, PathIsResolvedAgainIfItsInodeIsFreedDuringTheCall) {
  ASSERT_EQ(shoal_mkdir(client_, "/name", 0777), 0);
  std::atomic<bool> is_finished = false;
  const std::jthread replacer([&] {
    for (int index = 0; index < 90; ++index) {
      EXPECT_EQ(shoal_mkdir(client_, "/new", 0777), 0);
      EXPECT_EQ(shoal_rename(client_, "/new", "/name", 0), 0);
    }
    is_finished = true;
  });
  while (!is_finished) ASSERT_EQ(shoal_chmod(observer_, "/name", 0700), 0) << shoal_get_last_error();
}

TEST_F(LibraryTest, LinksRenamesAndRemovesNames) {
  ASSERT_EQ(shoal_mkdir(client_, "directory", 0777), 0);
  ASSERT_EQ(publish_file("first", "1"), 0);
  ASSERT_EQ(publish_file("second", "2"), 0);
  EXPECT_EQ(shoal_link(client_, "first", "directory/link"), 0);
  EXPECT_EQ(get_status("first").st_nlink, 2);
  EXPECT_EQ(shoal_link(client_, "directory", "other"), -EPERM);
  EXPECT_EQ(shoal_link(client_, "directory", "directory"), -EEXIST);
  EXPECT_EQ(shoal_rename(client_, "first", "second", SHOAL_NOREPLACE), -EEXIST);
  EXPECT_EQ(shoal_rename(client_, "first", "second", 0), 0);
  EXPECT_EQ(read_file("second"), "1");
  EXPECT_EQ(shoal_rename(client_, "directory", "directory/child", 0), -EINVAL);
  EXPECT_EQ(shoal_unlink(client_, "directory"), -EISDIR);
  EXPECT_EQ(shoal_rmdir(client_, "directory"), -ENOTEMPTY);
  EXPECT_EQ(shoal_unlink(client_, "directory/link"), 0);
  EXPECT_EQ(shoal_rmdir(client_, "directory/"), 0);
  EXPECT_THAT(list_names("."), ElementsAre("second"));
}

class LibraryPermissionsTest : public LibraryTest {
 protected:
  shoal_client* connect_with_role(Role role) {
    const std::filesystem::path directory = cluster_.get_path();
    ClientSettings settings = *load_client_settings(directory / "client.toml");
    settings.credential = directory / "restricted.pem";
    EXPECT_THAT(issue_credential_file(directory / "credentials/authority.pem", role, settings.credential),
                IsOk());
    EXPECT_THAT(save_client_settings(directory / "restricted.toml", settings), IsOk());
    return connect_client("restricted.toml");
  }
};

TEST_F(LibraryPermissionsTest, AReadOnlyCredentialChangesNothing) {
  ASSERT_EQ(publish_file("file", "content"), 0);
  shoal_client* reader = connect_with_role(Role::kReadOnlyClient);
  EXPECT_EQ(try_open(reader, "file", O_RDONLY), 0);
  EXPECT_EQ(try_open(reader, "file", O_WRONLY), -EROFS);
  EXPECT_EQ(shoal_unlink(reader, "file"), -EROFS);
  EXPECT_EQ(shoal_chmod(reader, "file", 0600), -EROFS);
  EXPECT_EQ(shoal_setxattr(reader, "file", "user.name", "", 0, 0), -EROFS);
  EXPECT_EQ(shoal_publish(reader, "file", "x", 1, 0666, 0), -EROFS);
}

TEST_F(LibraryPermissionsTest, AnotherUserIsSubjectToModeBits) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can act as a second user, through root squash";
  ::umask(0);
  client_ = connect_client();
  shoal_client* other = connect_with_role(Role::kRootSquashClient);
  ASSERT_EQ(shoal_mkdir(client_, "private", 0700), 0);
  ASSERT_EQ(shoal_mkdir(client_, "sticky", 01777), 0);
  ASSERT_EQ(publish_file("private/file", "", 0666), 0);
  ASSERT_EQ(publish_file("sticky/file", "", 0644), 0);
  ASSERT_EQ(publish_file("sticky/setuid", "content", 04777), 0);

  shoal_directory* directory = nullptr;
  EXPECT_EQ(shoal_opendir(other, "private", &directory), -EACCES);
  EXPECT_EQ(try_open(other, "private/file", O_RDONLY), -EACCES);
  EXPECT_EQ(try_open(other, "sticky/file", O_RDONLY), 0);
  EXPECT_EQ(try_open(other, "sticky/file", O_RDONLY | O_TRUNC), -EACCES);
  EXPECT_EQ(shoal_access(other, "sticky/file", W_OK), -EACCES);
  EXPECT_EQ(shoal_truncate(other, "sticky/file", 0), -EACCES);
  EXPECT_EQ(shoal_utimens(other, "sticky/file", nullptr), -EACCES);
  EXPECT_EQ(shoal_setxattr(other, "sticky/file", "user.name", "", 0, 0), -EACCES);
  EXPECT_EQ(shoal_getxattr(other, "private", "user.name", nullptr, 0), -EACCES);
  EXPECT_EQ(shoal_chmod(other, "sticky/file", 0666), -EPERM);
  EXPECT_EQ(shoal_chown(other, "sticky/file", 65534, -1), -EPERM);
  EXPECT_EQ(shoal_mkdir(other, "new", 0777), -EACCES);
  EXPECT_EQ(shoal_mkdir(other, "sticky", 0777), -EEXIST);
  EXPECT_EQ(shoal_unlink(other, "sticky/file"), -EPERM);
  EXPECT_EQ(shoal_link(other, "sticky/file", "sticky/link"), -EPERM);
  EXPECT_EQ(shoal_publish(other, "sticky/file", "x", 1, 0666, 0), -EPERM);
  EXPECT_EQ(shoal_publish(other, "sticky/own", "x", 1, 0666, 0), 0);
  EXPECT_EQ(get_status("sticky/own").st_uid, 65534);
  EXPECT_EQ(shoal_rename(other, "sticky/own", "sticky/file", 0), -EPERM);
  EXPECT_EQ(try_open(other, "sticky/setuid", O_WRONLY | O_TRUNC), 0);
  EXPECT_EQ(get_status("sticky/setuid").st_mode, S_IFREG | 0777);
}

}  // namespace
}  // namespace shoal
