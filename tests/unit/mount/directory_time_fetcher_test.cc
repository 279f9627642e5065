#include "mount/operations/directory_time_fetcher.h"

#include <gmock/gmock.h>

#include "simulator/simulation.h"

namespace shoal {
namespace {

using testing::ElementsAre;

// Calls fetch_times after each delay. Returns the number of the fetch that answered each call.
std::vector<std::uint64_t> list_fetch_numbers(Duration fetch_duration, const std::vector<Duration>& delays) {
  simulator::Simulation simulation(1);
  EventLoop& loop = simulation.add_machine("mount:1").start_process().get_loop();
  std::uint64_t fetch_count = 0;
  DirectoryTimeFetcher fetcher(loop, [&](Attributes directory) -> Task<Result<Attributes>> {
    directory.size = ++fetch_count;
    co_await sleep_for(loop, fetch_duration);
    co_return directory;
  });
  const auto fetch_after_delay = [&](Duration delay) -> Task<std::uint64_t> {
    co_await sleep_for(loop, delay);
    const Attributes directory{.inode_id = kRootInodeId};
    const Result<Attributes> fetched = co_await fetcher.fetch_times(directory);
    co_return fetched->size;
  };
  std::vector<Task<std::uint64_t>> calls;
  calls.reserve(delays.size());
  for (const Duration delay : delays) calls.push_back(fetch_after_delay(delay));
  return simulation.run_task(await_all(loop, std::move(calls)));
}

TEST(DirectoryTimeFetcher, CallsShareOnlyAFetchThatStartsAfterThem) {
  EXPECT_THAT(list_fetch_numbers(10ms, {0ms, 2ms, 5ms, 15ms, 1s}), ElementsAre(1, 2, 2, 3, 4));
}

TEST(DirectoryTimeFetcher, BlockedFetchDoesNotDelayLaterOnes) {
  EXPECT_THAT(list_fetch_numbers(1min, {0s, 1s, 2s}), ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace shoal
