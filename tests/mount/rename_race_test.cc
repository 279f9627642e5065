// Several mounts make the same rename. The kernel does not send a rename whose two names have one node.
#include <sched.h>

#include <atomic>
#include <list>
#include <thread>

#include "base/common/units.h"
#include "mount/mount_test.h"

namespace shoal::mount_test {
namespace {

// With the parameter true, each mount has its own pid namespace, so all callers have thread id 0.
class RenameRaceTest : public MountTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped() || HasFatalFailure() || !GetParam()) return;
    if (::geteuid() != 0) GTEST_SKIP() << "a pid namespace requires root";
    for (path* mount_point : {&first_, &second_}) {
      unmount(*mount_point);
      const auto run_isolated_mount = [this, mount_point] {
        return run_mount_in_pid_namespace(*mount_point, {"--foreground"});
      };
      mount_processes_.emplace_back(run_isolated_mount);
      for (int poll_count = 0; poll_count < 12'000 && !is_mounted(*mount_point); ++poll_count)
        std::this_thread::sleep_for(10ms);
      ASSERT_TRUE(is_mounted(*mount_point));
    }
  }

  void TearDown() override {
    for (std::size_t index = 0; index < mount_processes_.size(); ++index)
      unmount(index == 0 ? first_ : second_);
    for (ChildProcess& process : mount_processes_) EXPECT_EQ(process.wait_for_exit(), 0);
    MountTest::TearDown();
  }

  // The threads of both mounts race to rename "jobs/N" to "jobs/N+1".
  void expect_one_winner_per_rename(int rename_count) {
    constexpr int kThreadCount = 6;
    std::vector<std::atomic<int>> winner_counts(rename_count);
    const auto run_renames = [&](const path& directory) {
      for (int index = 0; index < rename_count; ++index) {
        const path source = directory / std::to_string(index);
        const path destination = directory / std::to_string(index + 1);
        ASSERT_THAT(try_open(source, O_RDONLY), testing::AnyOf(0, ENOENT));
        const int error_number = get_errno(::rename(source.c_str(), destination.c_str()));
        ASSERT_THAT(error_number, testing::AnyOf(0, ENOENT));
        winner_counts[index] += error_number == 0 ? 1 : 0;
      }
    };
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (int index = 0; index < kThreadCount; ++index)
      threads.emplace_back(run_renames, (index % 2 == 0 ? first_ : second_) / "jobs");
    threads.clear();
    EXPECT_EQ(std::ranges::count(winner_counts, 1, [](const auto& count) { return count.load(); }),
              rename_count);
  }

 private:
  std::list<ChildProcess> mount_processes_;
};

INSTANTIATE_TEST_SUITE_P(HiddenCallers, RenameRaceTest, testing::Bool());

TEST_P(RenameRaceTest, EachRenameHasOneWinner) {
  std::filesystem::create_directory(first_ / "jobs");
  write_file(first_ / "jobs/0", "");
  expect_one_winner_per_rename(500);
}

TEST_P(RenameRaceTest, PathDescriptorIsUsableAfterSeveralComponentsWereRenamed) {
  std::filesystem::create_directories(first_ / "old/task.tmp");
  write_file(second_ / "old/task.tmp/output.tmp", "content");
  get_status(second_ / "old/task.tmp/output.tmp");
  std::filesystem::rename(first_ / "old/task.tmp/output.tmp", first_ / "old/task.tmp/output");
  std::filesystem::rename(first_ / "old/task.tmp", first_ / "old/task");
  std::filesystem::rename(first_ / "old", first_ / "new");
  EXPECT_EQ(get_status(open_file(second_ / "new/task/output", O_PATH)).st_size, 7);
}

// The two ends of a FIFO meet only if they have one kernel inode.
TEST_P(RenameRaceTest, LinksShareOneNodeWhileTheDirectoryLockIsContended) {
  ASSERT_EQ(get_errno(::mkfifo((first_ / "reader").c_str(), 0600)), 0);
  std::filesystem::create_hard_link(first_ / "reader", first_ / "writer");
  const auto change_entries = [&](const std::stop_token& stop, const char* name) {
    while (!stop.stop_requested()) {
      write_file(first_ / name, "");
      std::filesystem::remove(first_ / name);
    }
  };
  const std::jthread first_changer(change_entries, "a");
  const std::jthread second_changer(change_entries, "b");
  for (int round = 0; round < 50; ++round) {
    const FileDescriptor reader = open_file(first_ / "reader", O_RDONLY | O_NONBLOCK);
    ASSERT_EQ(try_open(first_ / "writer", O_WRONLY | O_NONBLOCK), 0) << round;
  }
}

}  // namespace
}  // namespace shoal::mount_test
