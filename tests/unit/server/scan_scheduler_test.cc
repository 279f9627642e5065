#include "server/service/scan_scheduler.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

class ScanSchedulerTest : public testing::Test {
 protected:
  // Each scan exceeds the longest slice, and starts a timer that is due at once.
  Task<bool> run_scan(ConnectionId connection_id) {
    pb::SetRequest request;
    request.mutable_list_wide_directory()->set_limit(4096);
    co_await scheduler.wait_for_turn(connection_id, request);
    page_sizes.push_back(request.list_wide_directory().limit());
    events += std::to_string(connection_id);
    loop.start_timer(0s, [this] { events += "t"; });
    std::this_thread::sleep_for(6ms);
    co_return true;
  }

  // The first scan finds no queue, and runs before the others arrive.
  void run_scans(std::initializer_list<ConnectionId> connection_ids) {
    std::vector<Task<bool>> scans;
    for (const ConnectionId connection_id : connection_ids) scans.push_back(run_scan(connection_id));
    loop.run_until_complete(await_all(loop, std::move(scans)));
  }

  EpollEventLoop loop;
  ScanScheduler scheduler{loop};
  std::string events;
  std::vector<std::uint32_t> page_sizes;
};

TEST_F(ScanSchedulerTest, ConnectionsAlternateAndTimersRunBetweenSlices) {
  run_scans({1, 1, 1, 2, 2, 3});
  EXPECT_EQ(events.substr(0, 11), "1t1t2t3t1t2");
  EXPECT_EQ(page_sizes, std::vector<std::uint32_t>(6, 4096));
}

TEST_F(ScanSchedulerTest, PagesShrinkOnlyWhileScansAndSmallRequestsCompete) {
  const auto send_small_requests = [this]() -> Task<> {
    while (true) {
      scheduler.record_small_request();
      co_await sleep_for(loop, 0s);
    }
  };
  TaskScope client;
  client.spawn(send_small_requests());
  run_scans({1, 2, 3, 4});
  EXPECT_EQ(page_sizes, (std::vector<std::uint32_t>{4096, 512, 512, 4096}));
}

}  // namespace
}  // namespace shoal
