#include "mount/kernel/kernel_thread_pool.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <unistd.h>

#include <latch>
#include <map>
#include <set>

#include "base/runtime/async.h"
#include "base/runtime/file_descriptor.h"

namespace shoal {
namespace {

// While the result exists, no thread can start, because its stack would exceed the address space.
auto prevent_thread_starts() {
  const auto exchange_stack_size = [](std::size_t size) {
    pthread_attr_t attributes;
    std::size_t previous_size = 0;
    ::pthread_getattr_default_np(&attributes);
    ::pthread_attr_getstacksize(&attributes, &previous_size);
    ::pthread_attr_setstacksize(&attributes, size);
    EXPECT_EQ(::pthread_setattr_default_np(&attributes), 0);
    ::pthread_attr_destroy(&attributes);
    return previous_size;
  };
  return absl::Cleanup([=, size = exchange_stack_size(std::size_t{1} << 60)] { exchange_stack_size(size); });
}

class KernelThreadPoolTest : public testing::Test {
 protected:
  // Returns the id of the job's thread.
  Task<pid_t> run_job(std::function<void()> work, bool ends_thread = false,
                      KernelThreadPool::Dependency dependency = {}) {
    const Promise<bool> finished(loop_);
    pid_t thread_id = 0;
    pool_.submit_job({.work =
                          [&] {
                            thread_id = ::gettid();
                            work();
                          },
                      .on_complete = [&] { finished.set_value(true); },
                      .ends_thread = ends_thread,
                      .dependency = dependency});
    co_await finished.get_future();
    co_return thread_id;
  }

  // Returns the number of threads that have run the jobs.
  std::size_t run_jobs(std::size_t job_count, const std::function<void()>& work, bool ends_thread = false) {
    std::vector<Task<pid_t>> jobs;
    while (jobs.size() < job_count) jobs.push_back(run_job(work, ends_thread));
    const std::vector<pid_t> thread_ids = loop_.run_until_complete(await_all(loop_, std::move(jobs)));
    return std::set(thread_ids.begin(), thread_ids.end()).size();
  }

  EpollEventLoop loop_;
  FileDescriptor other_file_{::open("/dev/null", O_RDONLY | O_CLOEXEC)};
  FileDescriptor device_{::open("/dev/null", O_RDONLY | O_CLOEXEC)};
  KernelThreadPool pool_{loop_};
};

TEST_F(KernelThreadPoolTest, BlockedJobsDoNotDelayOthers) {
  ASSERT_TRUE(pool_.attach_device(device_.get()));
  std::latch all_started(100);
  EXPECT_EQ(run_jobs(100, [&] { all_started.arrive_and_wait(); }), 100);
}

TEST_F(KernelThreadPoolTest, AJobCanEndItsThread) {
  ASSERT_TRUE(pool_.attach_device(device_.get()));
  EXPECT_EQ(run_jobs(20, [] {}, /*ends_thread=*/true), 20);
}

TEST_F(KernelThreadPoolTest, AThreadKeepsOnlyTheDevice) {
  ASSERT_TRUE(pool_.attach_device(device_.get()));
  run_jobs(1, [&] {
    EXPECT_NE(::fcntl(device_.get(), F_GETFD), -1);
    EXPECT_EQ(::fcntl(other_file_.get(), F_GETFD), -1);
  });
}

TEST_F(KernelThreadPoolTest, TheSpareThreadsRunAllJobsAtAThreadLimit) {
  ASSERT_TRUE(pool_.attach_device(device_.get()));
  const auto limit = prevent_thread_starts();
  EXPECT_LE(run_jobs(1000, [] {}), KernelThreadPool::kReservedThreadCount + 1);
}

TEST_F(KernelThreadPoolTest, JobsThatWaitForInodeLocksLeaveThreadsForNotifications) {
  ASSERT_TRUE(pool_.attach_device(device_.get()));
  const auto limit = prevent_thread_starts();
  std::latch notified(1);
  std::vector<Task<pid_t>> jobs;
  while (jobs.size() < 100)
    jobs.push_back(run_job([&] { notified.wait(); }, false, {.node_id = 1, .includes_inode_locks = true}));
  jobs.push_back(run_job([&] { notified.count_down(); }, false, {.node_id = 2}));
  EXPECT_EQ(loop_.run_until_complete(await_all(loop_, std::move(jobs))).size(), 101);
}

TEST_F(KernelThreadPoolTest, EachNodeGetsAThreadForItsLaterJobAtAThreadLimit) {
  ASSERT_TRUE(pool_.attach_device(device_.get()));
  const auto limit = prevent_thread_starts();
  std::map<std::uint64_t, std::latch> latches;
  std::vector<Task<pid_t>> jobs;
  for (std::uint64_t node_id = 1; node_id <= 100; ++node_id) {
    std::latch& latch = latches.try_emplace(node_id, 1).first->second;
    jobs.push_back(run_job([&latch] { latch.wait(); }, false, {.node_id = node_id}));
  }
  for (auto& entry : latches)
    jobs.push_back(run_job([&entry] { entry.second.count_down(); }, false, {.node_id = entry.first}));
  EXPECT_EQ(loop_.run_until_complete(await_all(loop_, std::move(jobs))).size(), 200);
}

TEST_F(KernelThreadPoolTest, AJobWaitsUntilAThreadCanStart) {
  const Promise<bool> finished(loop_);
  std::atomic<bool> has_run = false;
  {
    const auto limit = prevent_thread_starts();
    ASSERT_TRUE(pool_.attach_device(device_.get()));
    pool_.submit_job({.work = [&] { has_run = true; }, .on_complete = [&] { finished.set_value(true); }});
    loop_.run_until_complete(sleep_for(loop_, 30ms));
    EXPECT_FALSE(has_run);
  }
  const auto wait_for_job = [&]() -> Task<> { co_await finished.get_future(); };
  loop_.run_until_complete(wait_for_job());
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace shoal
