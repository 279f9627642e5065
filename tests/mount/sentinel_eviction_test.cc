// The sentinel of the sync barrier must be written back before it is released. Otherwise fuse_evict_inode
// prints a warning.
#include <sys/mount.h>

#include <array>
#include <fstream>

#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

class SentinelEvictionTest : public MountTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    if (::geteuid() != 0 || !kernel_log_) GTEST_SKIP() << "the test requires root and /dev/kmsg";
    ::lseek(kernel_log_.get(), 0, SEEK_END);
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure()) return;
    enable_shared_mappings();
    first_ = add_mount({"-o", GetParam() ? "sync_barrier,sync" : "sync_barrier"});
    process_id_ = get_mount_process(first_);
    write_file(second_ / "file", "old");
    // This arms the barrier.
    file_ = open_file(first_ / "file", O_RDWR);
    const path tasks = fmt::format("/proc/{}/task", process_id_);
    thread_ids_ = list_names(tasks);
    for (const std::string& thread_id : thread_ids_) {
      std::ifstream children(tasks / thread_id / "children");
      for (pid_t child_id = 0; children >> child_id;) child_ids_.push_back(child_id);
    }
    for (const pid_t child_id : child_ids_) thread_ids_.insert(std::to_string(child_id));
    thread_ids_.insert(std::to_string(::gettid()));
  }

  void expect_no_warning() {
    wait_for_process_end(process_id_);
    for (const pid_t child_id : child_ids_) wait_for_process_end(child_id);
    std::array<char, 2 * kPageSize> buffer{};
    for (ssize_t size = 0; (size = ::read(kernel_log_.get(), buffer.data(), buffer.size())) > 0;) {
      const std::string record(buffer.data(), size);
      if (record.find("fuse_evict_inode") == std::string::npos) continue;
      for (const std::string& thread_id : thread_ids_)
        EXPECT_THAT(record, testing::Not(testing::ContainsRegex("(PID: |/)" + thread_id + "[ \n]")));
    }
  }

  void close_and_unmount(int flags) {
    file_ = {};
    ASSERT_EQ(get_errno(::umount2(first_.c_str(), flags)), 0);
  }

  const FileDescriptor kernel_log_{::open("/dev/kmsg", O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  pid_t process_id_ = 0;
  std::vector<pid_t> child_ids_;
  std::set<std::string> thread_ids_;  // Those that can evict the sentinel.
  FileDescriptor file_;
};

TEST_P(SentinelEvictionTest, UnmountAfterClose) {
  close_and_unmount(0);
  expect_no_warning();
}

TEST_P(SentinelEvictionTest, UnmountAfterMunmap) {
  {
    const Mapping mapping(std::exchange(file_, {}), kPageSize);
    mapping.store_bytes(0, "new");
  }
  close_and_unmount(0);
  expect_no_warning();
  EXPECT_EQ(read_file(second_ / "file"), "new");
}

TEST_P(SentinelEvictionTest, LazyUnmount) {
  unmount(first_);
  file_ = {};
  expect_no_warning();
}

TEST_P(SentinelEvictionTest, ReadOnlyRemount) {
  file_ = {};
  EXPECT_EQ(get_errno(::mount("", first_.c_str(), "", MS_REMOUNT | MS_RDONLY, nullptr)), 0);
  close_and_unmount(0);
  expect_no_warning();
}

TEST_P(SentinelEvictionTest, Termination) {
  ::kill(process_id_, SIGTERM);
  wait_for_process_end(process_id_);
  file_ = {};
  expect_no_warning();
}

TEST_P(SentinelEvictionTest, KillOfTheMountProcess) {
  ::kill(process_id_, SIGKILL);
  wait_for_process_end(process_id_);
  close_and_unmount(0);
  expect_no_warning();
}

TEST_P(SentinelEvictionTest, KillOfAllProcesses) {
  for (const int signal_number : {SIGSTOP, SIGKILL}) {
    for (const pid_t child_id : child_ids_) ::kill(child_id, signal_number);
    ::kill(process_id_, signal_number);
  }
  close_and_unmount(0);
  expect_no_warning();
}

TEST_P(SentinelEvictionTest, AbortOfTheConnection) {
  // MNT_FORCE aborts the connection, although the open file makes the call fail.
  ::umount2(first_.c_str(), MNT_FORCE);
  wait_for_process_end(process_id_);
  close_and_unmount(0);
  expect_no_warning();
}

// With the parameter true, the mount has the option sync.
INSTANTIATE_TEST_SUITE_P(Mounts, SentinelEvictionTest, testing::Bool());

}  // namespace
}  // namespace shoal::mount_test
