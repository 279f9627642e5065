#include "fuse/shared_timeouts.h"

#include <gmock/gmock.h>

#include "simulator/simulation.h"

namespace shoal {
namespace {

TEST(SharedTimeoutsTest, WatchdogInvalidatesListedNodesOnceForEachMissedCheck) {
  simulator::Simulation simulation(1);
  EventLoop& loop = simulation.add_machine("mount:1").start_process().get_loop();
  const auto advance_clock = [&](Duration duration) { simulation.run_task(sleep_for(loop, duration)); };
  const auto shared = std::make_unique<SharedTimeouts>();
  Notifier woken(loop);
  TimeoutPublisher publisher(*shared, [&] { woken.notify_all(); });
  std::vector<std::uint64_t> node_ids;
  TaskScope watchdog;
  watchdog.spawn(
      watch_check_times(loop, *shared, woken, [&](std::uint64_t node_id) { node_ids.push_back(node_id); }));

  const TimeoutPublisher::Registration listed = publisher.add_node(7);
  publisher.add_node(8);
  publisher.set_check_time(loop.now() + 1s);
  advance_clock(900ms);
  publisher.set_check_time(loop.now() + 1h);
  advance_clock(1s);
  EXPECT_THAT(node_ids, testing::IsEmpty());

  for (int round = 0; round < 2; ++round) {
    publisher.set_check_time(loop.now() + 100ms);
    advance_clock(1s);
    EXPECT_THAT(std::exchange(node_ids, {}), testing::ElementsAre(7));
  }
}

}  // namespace
}  // namespace shoal
