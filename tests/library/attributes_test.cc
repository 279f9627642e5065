#include <sys/xattr.h>

#include <array>

#include "library/library_test.h"

namespace shoal {
namespace {

using LibraryAttributesTest = LibraryTest;

TEST_F(LibraryAttributesTest, ChangesModeAndSize) {
  ASSERT_EQ(publish_file("file", "content"), 0);
  ASSERT_EQ(shoal_symlink(client_, "file", "link"), 0);
  EXPECT_EQ(shoal_access(observer_, "link", X_OK), -EACCES);
  EXPECT_EQ(shoal_chmod(client_, "link", 0750), 0);
  EXPECT_EQ(get_status("file").st_mode, S_IFREG | 0750);
  EXPECT_EQ(shoal_access(observer_, "link", R_OK | X_OK), 0);
  EXPECT_EQ(shoal_access(observer_, "absent", F_OK), -ENOENT);
  EXPECT_EQ(shoal_access(observer_, "file", 8), -EINVAL);
  EXPECT_EQ(shoal_truncate(client_, "link", 4), 0);
  EXPECT_EQ(read_file("file"), "cont");
  EXPECT_EQ(shoal_truncate(client_, "/", 0), -EISDIR);
  EXPECT_EQ(shoal_truncate(client_, "file", -1), -EINVAL);
  EXPECT_EQ(shoal_chmod(client_, "absent", 0), -ENOENT);
  EXPECT_EQ(shoal_chmod(client_, nullptr, 0), -EINVAL);
  EXPECT_EQ(shoal_fchmod(nullptr, 0), -EINVAL);
}

TEST_F(LibraryAttributesTest, ChownWithoutIdsClearsSetuidAndSetgid) {
  ASSERT_EQ(publish_file("file", "", 06755), 0);
  EXPECT_EQ(shoal_chown(client_, "file", -1, -1), 0);
  EXPECT_EQ(get_status("file").st_mode, S_IFREG | 0755);
}

TEST_F(LibraryAttributesTest, ChangesTheOwnerAndClearsSetuid) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can change the owner of a file";
  ASSERT_EQ(publish_file("file", "", 04755), 0);
  ASSERT_EQ(shoal_symlink(client_, "file", "link"), 0);
  EXPECT_EQ(shoal_chown(client_, "link", 1000, 2000), 0);
  EXPECT_EQ(shoal_lchown(client_, "link", 1001, -1), 0);
  const struct stat status = get_status("file");
  EXPECT_EQ(std::tuple(status.st_uid, status.st_gid, status.st_mode), std::tuple(1000, 2000, S_IFREG | 0755));
  EXPECT_EQ(get_status("link").st_uid, 1001);
  EXPECT_EQ(get_status("link").st_gid, ::getegid());
}

TEST_F(LibraryAttributesTest, SetsTimesAfterBufferedWrites) {
  shoal_file* file = nullptr;
  ASSERT_EQ(shoal_open(client_, "file", O_WRONLY | O_CREAT, 0666, &file), 0);
  EXPECT_EQ(shoal_pwrite(file, "content", 7, 0), 7);
  EXPECT_EQ(shoal_fchmod(file, 0400), 0);
  EXPECT_EQ(shoal_fchown(file, ::geteuid(), -1), 0);
  std::array<timespec, 2> times{{{.tv_sec = 10, .tv_nsec = 11}, {.tv_sec = 20, .tv_nsec = 21}}};
  EXPECT_EQ(shoal_futimens(file, times.data()), 0);
  ASSERT_EQ(shoal_close(file), 0);
  EXPECT_EQ(get_status("file").st_mode, S_IFREG | 0400);
  EXPECT_EQ(get_status("file").st_mtim.tv_nsec, 21);

  ASSERT_EQ(shoal_symlink(client_, "file", "link"), 0);
  times = {{{.tv_nsec = UTIME_OMIT}, {.tv_sec = 30}}};
  EXPECT_EQ(shoal_lutimens(client_, "link", times.data()), 0);
  EXPECT_EQ(get_status("link").st_mtim.tv_sec, 30);
  EXPECT_EQ(get_status("file").st_mtim.tv_sec, 20);
  times[1].tv_nsec = UTIME_NOW;
  EXPECT_EQ(shoal_utimens(client_, "link", times.data()), 0);
  EXPECT_GT(get_status("file").st_mtim.tv_sec, 30);
  EXPECT_EQ(get_status("file").st_atim.tv_sec, 10);
  EXPECT_EQ(shoal_utimens(client_, "file", nullptr), 0);
  EXPECT_GT(get_status("file").st_atim.tv_sec, 30);
  times[1].tv_nsec = 1'000'000'000;
  EXPECT_EQ(shoal_utimens(client_, "file", times.data()), -EINVAL);
}

TEST_F(LibraryAttributesTest, StoresUserExtendedAttributes) {
  ASSERT_EQ(publish_file("file", ""), 0);
  std::string buffer(32, '-');
  EXPECT_EQ(shoal_setxattr(client_, "file", "user.sample", "abc", 3, XATTR_REPLACE), -ENODATA);
  ASSERT_EQ(shoal_setxattr(client_, "file", "user.sample", "a\0c", 3, XATTR_CREATE), 0);
  EXPECT_EQ(shoal_setxattr(client_, "file", "user.sample", "abc", 3, XATTR_CREATE), -EEXIST);
  EXPECT_EQ(shoal_getxattr(observer_, "file", "user.sample", nullptr, 0), 3);
  EXPECT_EQ(shoal_getxattr(observer_, "file", "user.sample", buffer.data(), 2), -ERANGE);
  EXPECT_EQ(shoal_getxattr(observer_, "file", "user.sample", buffer.data(), buffer.size()), 3);
  EXPECT_EQ(buffer.substr(0, 4), std::string("a\0c-", 4));
  EXPECT_EQ(shoal_listxattr(observer_, "file", buffer.data(), buffer.size()), 12);
  EXPECT_STREQ(buffer.c_str(), "user.sample");
  EXPECT_EQ(shoal_removexattr(client_, "file", "user.sample"), 0);
  EXPECT_EQ(shoal_removexattr(client_, "file", "user.sample"), -ENODATA);
  EXPECT_EQ(shoal_getxattr(observer_, "file", "user.sample", nullptr, 0), -ENODATA);

  EXPECT_EQ(shoal_setxattr(client_, "file", "trusted.sample", "", 0, 0), -EOPNOTSUPP);
  EXPECT_EQ(shoal_setxattr(client_, "file", "user.sample", "", 0, XATTR_CREATE | XATTR_REPLACE), -EINVAL);
  const std::string large_text = "user." + std::string(64 * kKiB, 'x');
  EXPECT_EQ(shoal_setxattr(client_, "file", large_text.c_str(), "", 0, 0), -ENAMETOOLONG);
  EXPECT_EQ(shoal_setxattr(client_, "file", "user.large", large_text.data(), large_text.size(), 0), -ENOSPC);
}

TEST_F(LibraryAttributesTest, AnUnlinkedOpenFileKeepsItsExtendedAttributes) {
  shoal_file* file = nullptr;
  ASSERT_EQ(shoal_open(client_, "file", O_RDWR | O_CREAT, 0666, &file), 0);
  EXPECT_EQ(shoal_unlink(observer_, "file"), 0);
  EXPECT_EQ(shoal_fsetxattr(file, "user.empty", nullptr, 0, 0), 0);
  EXPECT_EQ(shoal_fgetxattr(file, "user.empty", nullptr, 0), 0);
  EXPECT_EQ(shoal_flistxattr(file, nullptr, 0), 11);
  EXPECT_EQ(shoal_fremovexattr(file, "user.empty"), 0);
  EXPECT_EQ(shoal_flistxattr(file, nullptr, 0), 0);
  EXPECT_EQ(shoal_close(file), 0);
}

TEST_F(LibraryAttributesTest, PunchesAndFindsHoles) {
  shoal_file* file = nullptr;
  ASSERT_EQ(shoal_open(client_, "file", O_RDWR | O_CREAT, 0666, &file), 0);
  EXPECT_EQ(shoal_pwrite(file, "content", 7, 0), 7);
  EXPECT_EQ(shoal_pwrite(file, "end", 3, 4 * kMiB), 3);
  EXPECT_EQ(shoal_seek(file, 2 * kMiB, SEEK_DATA), 4 * kMiB);
  EXPECT_EQ(shoal_seek(file, 4 * kMiB, SEEK_HOLE), 4 * kMiB + 3);
  EXPECT_EQ(shoal_seek(file, 5 * kMiB, SEEK_DATA), -ENXIO);
  EXPECT_EQ(shoal_seek(file, 0, SEEK_SET), -EINVAL);
  EXPECT_EQ(shoal_punch_hole(file, 1, 2), 0);
  EXPECT_EQ(shoal_punch_hole(file, 1, 0), -EINVAL);
  EXPECT_EQ(shoal_close(file), 0);
  EXPECT_EQ(read_file("file", 7), std::string("c\0\0tent", 7));
}

TEST_F(LibraryAttributesTest, AllocatesAndZeroesRanges) {
  shoal_file* file = nullptr;
  ASSERT_EQ(shoal_open(client_, "file", O_RDWR | O_CREAT, 0666, &file), 0);
  EXPECT_EQ(shoal_pwrite(file, "content", 7, 0), 7);
  EXPECT_EQ(shoal_fallocate(file, 0, 0, 3), 0);
  EXPECT_EQ(shoal_fallocate(file, FALLOC_FL_KEEP_SIZE, 0, 100), 0);
  EXPECT_EQ(shoal_fallocate(file, FALLOC_FL_PUNCH_HOLE, 0, 1), -EOPNOTSUPP);
  EXPECT_EQ(shoal_fallocate(file, FALLOC_FL_COLLAPSE_RANGE, 0, 1), -EOPNOTSUPP);
  EXPECT_EQ(shoal_fallocate(file, 0, 100, 0), -EINVAL);
  EXPECT_EQ(read_file("file", 100), "content");
  EXPECT_EQ(shoal_fallocate(file, 0, 0, 8), 0);
  EXPECT_EQ(read_file("file", 100), std::string("content\0", 8));
  EXPECT_EQ(shoal_fallocate(file, FALLOC_FL_ZERO_RANGE, 5, 4), 0);
  EXPECT_EQ(read_file("file", 100), std::string("conte\0\0\0\0", 9));
  EXPECT_EQ(shoal_close(file), 0);
}

TEST_F(LibraryAttributesTest, ReportsTheVolumeSpace) {
  struct statvfs status = {};
  ASSERT_TRUE(cluster_.wait_for_status([&](const nlohmann::json& cluster_status) {
    return shoal_statvfs(client_, &status) == 0 && status.f_bavail > 0 &&
           status.f_blocks == cluster_status.at("total_bytes").get<std::uint64_t>() / status.f_frsize;
  }));
  EXPECT_EQ(status.f_namemax, 255);
}

}  // namespace
}  // namespace shoal
