// All members lose power at one random instant under load, and all start again.
#include <gtest/gtest.h>

#include "base/runtime/async.h"
#include "group.h"

namespace shoal::raft_test {
namespace {

constexpr int kSeedCount = 200;

Task<> write_repeatedly(Group& group, Server& leader, std::size_t payload_size, Duration interval) {
  while (true) {
    static_cast<void>(co_await group.write(leader, 0, payload_size));
    co_await sleep_for(leader.get_loop(), interval);
  }
}

void run_power_loss(std::uint64_t seed, int writer_count, std::size_t payload_size, Duration interval) {
  SCOPED_TRACE(fmt::format("seed={} writer_count={} payload_size={}", seed, writer_count, payload_size));
  Group group(seed, 3);
  group.bootstrap_members(3);
  Server& leader = group.wait_for_leader();
  for (int index = 0; index < writer_count; ++index)
    leader.machine.get_process().spawn(write_repeatedly(group, leader, payload_size, interval));
  simulator::Random& random = group.simulation.get_random();
  group.simulation.run_for(random.generate_duration(10ms, 40ms));
  // A simulated write is instantaneous, so those within one mean disk latency count as in flight. The power
  // fails before the sync of a frame's first or second write.
  for (Server& server : group.servers)
    server.machine.interrupt_disk_job(random.choose_value({1, 3}),
                                      [&server] { server.machine.lose_power(); });
  const simulator::DiskConditions& disk = leader.machine.get_disk_conditions();
  group.simulation.run_for((disk.min_latency + disk.max_latency) / 2);
  for (Server& server : group.servers) server.machine.lose_power();
  group.start_stopped_servers();
  for (const Server& server : group.servers) EXPECT_EQ(server.get_status().torn_last_index(), 0U);
  ASSERT_TRUE(group.wait_until([&] { return group.find_leader() != nullptr; }, 5s));
  EXPECT_EQ(group.check_convergence(), "");
  EXPECT_EQ(group.wait_for_leader().get_status().uncertain_elections_size(), 0);
}

TEST(PowerLossTest, NeedsNoConsent) {
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    run_power_loss(seed, 0, 0, 0ms);
    run_power_loss(seed, 1, 4 * kKiB, 10ms);
    run_power_loss(seed, 16, 4 * kKiB, 0ms);
    run_power_loss(seed, 8, 64 * kKiB, 0ms);
  }
}

}  // namespace
}  // namespace shoal::raft_test
