#include <sys/mount.h>

#include <array>

#include "mount/file_access.h"
#include "mount/mount_test.h"
#include "support/wait_until.h"

namespace shoal::mount_test {
namespace {

constexpr std::time_t kHourSeconds = 3600;

void set_access_age(const path& file_path, std::time_t hour_count = 25) {
  const std::array<timespec, 2> times{{{std::time(nullptr) - hour_count * kHourSeconds, 0}, {0, UTIME_OMIT}}};
  ASSERT_EQ(get_errno(::utimensat(AT_FDCWD, file_path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW)), 0);
}

bool has_recent_access(const path& file_path) {
  struct stat status = {};
  EXPECT_EQ(get_errno(::lstat(file_path.c_str(), &status)), 0);
  return status.st_atime > std::time(nullptr) - kHourSeconds;
}

class AccessTimeTest : public MountTest {
 protected:
  void create_old_file(const path& name) {
    write_file(first_ / name, "content");
    set_access_age(first_ / name);
  }

  bool wait_for_access(const path& name) {
    return wait_until(loop_, [&] { return has_recent_access(second_ / name); });
  }

  // Returns after an update that begins later than those of the test.
  void wait_for_later_update() {
    create_old_file("later");
    read_file(first_ / "later");
    ASSERT_TRUE(wait_for_access("later"));
  }

  EpollEventLoop loop_;
};

TEST_F(AccessTimeTest, AReadChangesOnlyTheAccessTime) {
  create_old_file("file");
  const struct stat initial = get_status(second_ / "file");
  EXPECT_EQ(read_file(first_ / "file"), "content");
  ASSERT_TRUE(wait_for_access("file"));
  const auto get_times = [](const struct stat& status) {
    return std::tuple(status.st_mtime, status.st_mtim.tv_nsec, status.st_ctime, status.st_ctim.tv_nsec);
  };
  EXPECT_EQ(get_times(get_status(second_ / "file")), get_times(initial));
}

TEST_F(AccessTimeTest, AnOpenDescriptorSeesItsOwnRead) {
  write_file(first_ / "file", "content");
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  set_access_age(first_ / "file");
  EXPECT_EQ(read_content(file), "content");
  EXPECT_TRUE(wait_until(loop_, [&] { return has_recent_access(first_ / "file"); }));
}

TEST_F(AccessTimeTest, AMappingAndAnExecutionOfCachedPagesCount) {
  const path program = first_ / "true";
  write_file(program, read_file("/bin/true"), 0755);
  const FileDescriptor holder = open_file(program, O_RDONLY | O_NOATIME);
  for (int iteration = 0; iteration < 2; ++iteration) {
    set_access_age(program);
    EXPECT_EQ(ChildProcess([&] { return ::execl(program.c_str(), "true", nullptr); }).wait_for_exit(), 0);
    EXPECT_TRUE(wait_for_access("true"));
    set_access_age(program);
    EXPECT_EQ(Mapping(open_file(program, O_RDONLY), 4, PROT_READ, MAP_PRIVATE).load_bytes(1, 3), "ELF");
    EXPECT_TRUE(wait_for_access("true"));
  }
}

TEST_F(AccessTimeTest, PagesThatAnotherHandleHasFilledCount) {
  create_old_file("file");
  const FileDescriptor file = open_file(first_ / "file", O_RDONLY);
  const Mapping mapping(file, 7, PROT_READ, MAP_PRIVATE);
  const FileDescriptor backup = open_file(first_ / "file", O_RDONLY | O_NOATIME);
  EXPECT_EQ(Mapping(backup, 7, PROT_READ, MAP_PRIVATE).load_bytes(0, 7), "content");
  EXPECT_EQ(mapping.load_bytes(0, 7), "content");
  EXPECT_TRUE(wait_for_access("file"));
}

TEST_F(AccessTimeTest, AListingAndAFollowedLinkCount) {
  create_directory(first_ / "directory");
  create_symlink("directory", first_ / "link");
  for (const char* name : {"directory", "link"}) set_access_age(first_ / name);
  list_names(first_ / "link");
  for (const char* name : {"directory", "link"}) EXPECT_TRUE(wait_for_access(name)) << name;
}

TEST_F(AccessTimeTest, OtherUsesKeepTheAccessTime) {
  for (const char* name : {"recent", "written", "flag", "noatime", "ro", "restored"}) create_old_file(name);
  set_access_age(first_ / "recent", /*hour_count=*/23);
  read_file(first_ / "recent");
  write_at(open_file(first_ / "written", O_WRONLY), 0, "new");
  read_content(open_file(first_ / "flag", O_RDONLY | O_NOATIME));
  for (const char* option : {"noatime", "ro"}) read_file(add_mount({"-o", option}) / option);
  read_file(first_ / "restored");
  set_access_age(first_ / "restored");
  create_directory(first_ / "nodiratime");
  set_access_age(first_ / "nodiratime");
  list_names(add_mount({"-o", "nodiratime"}) / "nodiratime");
  const std::set<std::string> names = list_names(first_);
  wait_for_later_update();
  for (const std::string& name : names) EXPECT_FALSE(has_recent_access(second_ / name)) << name;
}

TEST_F(AccessTimeTest, ARemountChangesTheOption) {
  if (::geteuid() != 0) GTEST_SKIP() << "the test requires root";
  for (const unsigned long flag : {MS_NOATIME, MS_RDONLY}) {
    create_old_file("file");
    ASSERT_EQ(get_errno(::mount(nullptr, first_.c_str(), nullptr, MS_REMOUNT | flag, nullptr)), 0);
    read_file(first_ / "file");
    ASSERT_EQ(get_errno(::mount(nullptr, first_.c_str(), nullptr, MS_REMOUNT | MS_RELATIME, nullptr)), 0);
    wait_for_later_update();
    EXPECT_FALSE(has_recent_access(second_ / "file")) << flag;
  }
}

TEST_F(AccessTimeTest, ATreeCopyCountsUnlessItsMountHasNoatime) {
  create_old_file("file");
  ASSERT_THAT(run_shoal({"cp", add_mount({"-o", "noatime"}) / "file", first_ / "backup"}), Succeeds());
  wait_for_later_update();
  EXPECT_FALSE(has_recent_access(second_ / "file"));
  ASSERT_THAT(run_shoal({"cp", first_ / "file", first_ / "copy"}), Succeeds());
  EXPECT_TRUE(wait_for_access("file"));
}

}  // namespace
}  // namespace shoal::mount_test
