#include <dirent.h>
#include <gmock/gmock.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>

#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

using OperationsTest = MountTest;

constexpr off_t kChunkSize = 1024 * 1024;

TEST_F(OperationsTest, LargeFileIsWrittenTruncatedAndExtended) {
  std::string content = generate_content(5 * kChunkSize + 123, 1);
  write_file(first_ / "file", content);
  EXPECT_TRUE(read_file(second_ / "file") == content);
  for (const off_t size : {kChunkSize + 7, 3 * kChunkSize}) {
    std::filesystem::resize_file(second_ / "file", size);
    content.resize(size);
    EXPECT_TRUE(read_file(first_ / "file") == content);
  }
}

TEST_F(OperationsTest, PunchedHoleReadsAsZeros) {
  std::string content = generate_content(3 * kChunkSize, 1);
  write_file(first_ / "file", content);
  const FileDescriptor file = open_file(first_ / "file", O_WRONLY);
  ASSERT_EQ(::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 100, 2 * kChunkSize), 0);
  std::fill_n(content.begin() + 100, 2 * kChunkSize, '\0');
  EXPECT_TRUE(read_file(second_ / "file") == content);
}

TEST_F(OperationsTest, SeekFindsTheHolesOfASparseFile) {
  const FileDescriptor writer = open_file(first_ / "file", O_WRONLY | O_CREAT);
  constexpr off_t kFarOffset = off_t{1} << 40;
  write_at(writer, 4096, std::string(2 * kChunkSize, 'a'));
  write_at(writer, kFarOffset, "b");
  ASSERT_EQ(::ftruncate(writer.get(), 2 * kFarOffset), 0);
  const FileDescriptor reader = open_file(second_ / "file", O_RDONLY);
  EXPECT_EQ(::lseek(reader.get(), 0, SEEK_HOLE), 0);
  EXPECT_EQ(::lseek(reader.get(), 0, SEEK_DATA), 4096);
  EXPECT_EQ(::lseek(reader.get(), 4096, SEEK_HOLE), 2 * kChunkSize + 4096);
  EXPECT_EQ(::lseek(reader.get(), 2 * kChunkSize + 4096, SEEK_DATA), kFarOffset);
  EXPECT_EQ(::lseek(reader.get(), kFarOffset, SEEK_HOLE), kFarOffset + 4096);
  EXPECT_EQ(get_errno(::lseek(reader.get(), kFarOffset + 4096, SEEK_DATA)), ENXIO);
  EXPECT_EQ(get_errno(::lseek(reader.get(), 2 * kFarOffset, SEEK_HOLE)), ENXIO);
  EXPECT_EQ(get_status(reader).st_blocks * 512, 2 * kChunkSize + 4096);
}

TEST_F(OperationsTest, LinksShareOneInode) {
  std::filesystem::create_directory(first_ / "directory");
  write_file(first_ / "file", "content");
  std::filesystem::create_hard_link(first_ / "file", first_ / "directory/link");
  std::filesystem::create_symlink("directory/link", first_ / "symlink");
  EXPECT_EQ(get_status(second_ / "directory/link").st_ino, get_status(first_ / "file").st_ino);
  // Renaming one link to another does nothing.
  std::filesystem::rename(second_ / "file", second_ / "directory/link");
  EXPECT_EQ(get_status(second_ / "file").st_nlink, 2);
  EXPECT_EQ(std::filesystem::read_symlink(second_ / "symlink"), "directory/link");
  EXPECT_EQ(read_file(second_ / "symlink"), "content");
}

TEST_F(OperationsTest, ProgramIsExecuted) {
  write_file(first_ / "false", read_file("/bin/false"), 0755);
  ChildProcess program([this] { return ::execl((second_ / "false").c_str(), "false", nullptr); });
  EXPECT_EQ(program.wait_for_exit(), 1);
}

TEST_F(OperationsTest, TimesKeepNanosecondsAndMayPrecedeTheEpoch) {
  write_file(first_ / "file", "");
  const std::array<timespec, 2> times = {{{-5, 7}, {4'000'000'000, 999'999'999}}};
  ASSERT_EQ(::utimensat(AT_FDCWD, (first_ / "file").c_str(), times.data(), 0), 0);
  const struct stat status = get_status(second_ / "file");
  EXPECT_EQ(std::pair(status.st_atim.tv_sec, status.st_atim.tv_nsec), std::pair(-5L, 7L));
  EXPECT_EQ(std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec),
            std::pair(4'000'000'000L, 999'999'999L));
}

TEST_F(OperationsTest, UserExtendedAttributesAreStored) {
  write_file(first_ / "file", "");
  const FileDescriptor writer = open_file(first_ / "file", O_RDONLY);
  const FileDescriptor reader = open_file(second_ / "file", O_RDONLY);
  std::array<char, 16> buffer{};
  EXPECT_EQ(get_errno(::fsetxattr(writer.get(), "user.a", "value", 5, XATTR_REPLACE)), ENODATA);
  EXPECT_EQ(get_errno(::fsetxattr(writer.get(), "user.a", "value", 5, 0)), 0);
  EXPECT_EQ(get_errno(::fsetxattr(writer.get(), "user.a", "other", 5, XATTR_CREATE)), EEXIST);
  EXPECT_EQ(::fgetxattr(reader.get(), "user.a", nullptr, 0), 5);
  EXPECT_EQ(get_errno(::fgetxattr(reader.get(), "user.a", buffer.data(), 4)), ERANGE);
  EXPECT_EQ(::fgetxattr(reader.get(), "user.a", buffer.data(), buffer.size()), 5);
  EXPECT_STREQ(buffer.data(), "value");
  EXPECT_EQ(::flistxattr(reader.get(), buffer.data(), buffer.size()), 7);
  EXPECT_STREQ(buffer.data(), "user.a");
  EXPECT_EQ(get_errno(::fremovexattr(writer.get(), "user.a")), 0);
  EXPECT_EQ(get_errno(::fgetxattr(reader.get(), "user.a", nullptr, 0)), ENODATA);
}

TEST_F(OperationsTest, ExtendedAttributeMayHaveTheLargestSizeThatLinuxAllows) {
  const FileDescriptor file = open_file(first_ / "file", O_CREAT);
  const std::string value = generate_content(65536, 1);
  ASSERT_EQ(get_errno(::fsetxattr(file.get(), "user.a", value.data(), value.size(), 0)), 0);
  EXPECT_EQ(get_errno(::fsetxattr(file.get(), "user.b", value.data(), value.size(), 0)), ENOSPC);
  std::string stored(value.size(), '\0');
  EXPECT_EQ(::getxattr((second_ / "file").c_str(), "user.a", stored.data(), stored.size()), value.size());
  EXPECT_TRUE(stored == value);
}

TEST_F(OperationsTest, ListingHasTypesAndSupportsSeekdir) {
  std::map<std::string, int> expected = {{".", DT_DIR}, {"..", DT_DIR}, {"fifo", DT_FIFO}};
  ASSERT_EQ(::mkfifo((first_ / "fifo").c_str(), 0644), 0);
  for (int index = 0; index < 600; ++index) {
    const std::string name = std::string(240, 'n') + std::to_string(index);
    ASSERT_EQ(::mknod((first_ / name).c_str(), S_IFREG | 0644, 0), 0);
    expected[name] = DT_REG;
  }
  DIR* directory = ::opendir(second_.c_str());
  ASSERT_NE(directory, nullptr);
  std::map<std::string, int> types;
  std::map<std::string, long> positions;
  for (long position = 0; const dirent* entry = ::readdir(directory); position = ::telldir(directory)) {
    types[entry->d_name] = entry->d_type;
    positions[entry->d_name] = position;
  }
  EXPECT_EQ(types, expected);
  for (const auto& [name, position] : positions) {
    ::seekdir(directory, position);
    const dirent* entry = ::readdir(directory);
    EXPECT_EQ(entry == nullptr ? "" : entry->d_name, name);
  }
  ::closedir(directory);
}

TEST_F(OperationsTest, ErrorsHaveTheirErrno) {
  std::filesystem::create_directories(first_ / "directory/child");
  const path file_path = first_ / "file";
  const FileDescriptor file = open_file(file_path, O_RDWR | O_CREAT);
  const auto rename_onto_file = [&](unsigned flags) {
    return get_errno(
        ::renameat2(AT_FDCWD, (first_ / "directory").c_str(), AT_FDCWD, file_path.c_str(), flags));
  };
  EXPECT_EQ(get_errno(::rmdir((second_ / "directory").c_str())), ENOTEMPTY);
  EXPECT_EQ(try_open(first_ / std::string(256, 'n'), O_CREAT), ENAMETOOLONG);
  EXPECT_EQ(get_errno(::pwrite(file.get(), "a", 1, off_t{1} << 60)), EFBIG);
  EXPECT_EQ(get_errno(::ftruncate(file.get(), off_t{1} << 60)), EFBIG);
  EXPECT_EQ(rename_onto_file(RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(rename_onto_file(RENAME_EXCHANGE), EINVAL);
  EXPECT_EQ(try_open(first_, O_TMPFILE | O_RDWR), EOPNOTSUPP);
  EXPECT_EQ(get_errno(::fallocate(file.get(), FALLOC_FL_COLLAPSE_RANGE, 0, 4096)), EOPNOTSUPP);
  EXPECT_EQ(get_errno(::fgetxattr(file.get(), "system.nfs4_acl", nullptr, 0)), EOPNOTSUPP);
}

TEST_F(OperationsTest, StatfsReportsTheNameLimit) {
  struct statvfs status = {};
  ASSERT_EQ(::statvfs(first_.c_str(), &status), 0);
  EXPECT_EQ(status.f_namemax, 255);
  EXPECT_LE(status.f_bavail, status.f_blocks);
}

}  // namespace
}  // namespace shoal::mount_test
