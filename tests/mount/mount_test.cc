#include "mount/mount_test.h"

#include <sched.h>
#include <sys/mount.h>

#include <cstdlib>
#include <regex>

#include "base/common/check.h"
#include "mount/kernel_features.h"

namespace shoal::mount_test {
namespace {

path get_log_path(const path& mount_point) { return mount_point.string() + ".log"; }

}  // namespace

bool is_mounted(const path& directory) {
  return read_file("/proc/self/mounts").find(fmt::format(" {} ", directory.string())) != std::string::npos;
}

void unmount(const path& mount_point) {
  ChildProcess command([&] {
    if (::geteuid() == 0) return ::umount2(mount_point.c_str(), MNT_DETACH);
    return ::execlp("fusermount3", "fusermount3", "-u", "-z", mount_point.c_str(), nullptr);
  });
  EXPECT_EQ(command.wait_for_exit(), 0) << mount_point;
}

void MountTest::SetUp() {
  if (try_open("/dev/fuse", O_RDWR) != 0) GTEST_SKIP() << "mounting requires access to /dev/fuse";
  ASSERT_THAT(cluster_.start({"--servers", "6"}), Succeeds());
  first_ = add_mount();
  second_ = add_mount();
  ASSERT_TRUE(is_mounted(first_) && is_mounted(second_));
}

void MountTest::TearDown() {
  for (const path& mount_point : mount_points_) {
    if (is_mounted(mount_point)) unmount(mount_point);
    wait_for_process_end(get_mount_process(mount_point));
    if (HasFailure()) std::cerr << read_file(get_log_path(mount_point));
  }
}

path MountTest::add_mount(std::vector<std::string> options) {
  const path mount_point = mount_directory_.get_path() / std::to_string(mount_points_.size());
  std::filesystem::create_directory(mount_point);
  if (const char* common_options = std::getenv("SHOAL_TEST_MOUNT_OPTIONS"))
    options.insert(options.begin(), {"-o", common_options});
  options.insert(options.end(), {"--log-file", get_log_path(mount_point)});
  if (::geteuid() == 0) options.emplace_back("--allow-other");
  if (needs_page_cache_) options.insert(options.end(), {"-o", "page_cache"});
  const CommandResult result = run_mount(mount_point, std::move(options));
  EXPECT_THAT(result, Succeeds());
  if (result.exit_code == 0) mount_points_.push_back(mount_point);
  return mount_point;
}

void MountTest::enable_shared_mappings() {
  needs_page_cache_ = !can_map_direct_io();
  if (!needs_page_cache_) return;
  first_ = add_mount();
  second_ = add_mount();
}

CommandResult MountTest::run_mount(const path& mount_point, std::vector<std::string> options) const {
  options.insert(options.begin(), {"mount", "--config", cluster_.get_path() / "client.toml", mount_point});
  return run_shoal(options);
}

int MountTest::run_mount_in_pid_namespace(const path& mount_point,
                                          const std::vector<std::string>& options) const {
  if (::unshare(CLONE_NEWPID) != 0) std::abort();
  // LeakSanitizer finds the threads to suspend in /proc/PID, which is then another process.
  ::setenv("LSAN_OPTIONS", "detect_leaks=0", 1);
  return ChildProcess([&] { return run_mount(mount_point, options).exit_code; }).wait_for_exit();
}

pid_t MountTest::get_mount_process(const path& mount_point) {
  const std::string log = read_file(get_log_path(mount_point));
  std::smatch match;
  SHOAL_CHECK(std::regex_search(log, match, std::regex("process ([0-9]+) serves")), "{}", log);
  return std::stoi(match[1]);
}

}  // namespace shoal::mount_test
