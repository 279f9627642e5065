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

// Returns true if the group needed consent.
bool run_power_loss(std::uint64_t seed, int writer_count, std::size_t payload_size, Duration interval) {
  Group group(seed, 3);
  group.accepts_torn_frames = false;
  group.bootstrap_members(3);
  Server& leader = group.wait_for_leader();
  for (int index = 0; index < writer_count; ++index)
    leader.machine.get_process().spawn(write_repeatedly(group, leader, payload_size, interval));
  group.simulation.run_for(group.simulation.get_random().generate_duration(10ms, 40ms));
  // A simulated write is instantaneous, so those within one mean disk latency count as in flight.
  for (Server& server : group.servers)
    server.machine.interrupt_disk_job(1, [&server] { server.machine.lose_power(); });
  const simulator::DiskConditions& disk = leader.machine.get_disk_conditions();
  group.simulation.run_for((disk.min_latency + disk.max_latency) / 2);
  for (Server& server : group.servers) server.machine.lose_power();
  group.start_stopped_servers();
  const auto torn_count = std::ranges::count_if(
      group.servers, [](const Server& server) { return server.get_status().torn_last_index() != 0; });
  const bool needs_consent = !group.wait_until([&] { return group.find_leader() != nullptr; }, 5s);
  EXPECT_TRUE(!needs_consent || torn_count >= 2) << "seed=" << seed;
  for (Server& server : group.servers) EXPECT_TRUE(server.replica->accept_torn_frame(server.member_id));
  EXPECT_EQ(group.check_convergence(), "") << "seed=" << seed;
  return needs_consent;
}

int count_consents(int writer_count, std::size_t payload_size, Duration interval) {
  int consent_count = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed)
    consent_count += static_cast<int>(run_power_loss(seed, writer_count, payload_size, interval));
  fmt::print("writer_count={} payload_size={} interval_ms={}: consent in {} of {} power losses\n",
             writer_count, payload_size, interval / 1ms, consent_count, kSeedCount);
  return consent_count;
}

TEST(PowerLossTest, OnlyTwoTornFramesNeedConsent) {
  EXPECT_EQ(count_consents(0, 0, 0ms), 0);
  count_consents(1, 4 * kKiB, 10ms);
  count_consents(16, 4 * kKiB, 0ms);
  EXPECT_GT(count_consents(8, 64 * kKiB, 0ms), 0);
}

}  // namespace
}  // namespace shoal::raft_test
