#include "group_fixture.h"

namespace shoal::raft_test {
namespace {

class AppendSchedulerTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    for (Server& server : group.servers) {
      server.machine.get_disk_conditions().min_latency = 100us;
      server.machine.get_disk_conditions().max_latency = 100us;
    }
    simulation.run_for(100ms);
  }

  [[nodiscard]] std::uint64_t count_follower_syncs() const {
    return first_follower->engine->get_statistics().sync_count +
           second_follower->engine->get_statistics().sync_count;
  }

  // Returns the follower that the leader prefers for the next command.
  [[nodiscard]] Server& get_preferred_follower() const {
    return first_follower->member_id > second_follower->member_id ? *first_follower : *second_follower;
  }

  const Duration minority_delay = group.replica_options.minority_delay;
};

TEST_F(AppendSchedulerTest, MinoritySyncsSerialCommandsInBatches) {
  constexpr int kCommandCount = 100;
  const std::uint64_t initial_sync_count = count_follower_syncs();
  group.write_commands(kCommandCount);
  EXPECT_LT(count_follower_syncs() - initial_sync_count, kCommandCount * 5 / 4);
}

TEST_F(AppendSchedulerTest, MinorityReceivesTheLastCommandWithoutFurtherTraffic) {
  group.write_commands(1);
  simulation.run_for(6 * minority_delay);
  for (const Server* follower : {first_follower, second_follower}) {
    EXPECT_EQ(follower->engine->get_durable_index(), leader->engine->get_last_index());
  }
}

TEST_F(AppendSchedulerTest, StalledFollowerDelaysOneCommandByLessThanTheBatchPeriod) {
  group.write_commands(1);
  simulation.run_for(6 * minority_delay);
  simulator::DiskConditions& conditions = get_preferred_follower().machine.get_disk_conditions();
  conditions.min_latency = conditions.max_latency = 200ms;
  for (const Duration max_latency : {2 * minority_delay, minority_delay}) {
    const Duration start_time = simulation.now();
    group.write_commands(1);
    EXPECT_LT(simulation.now() - start_time, max_latency);
  }
  conditions = {};
}

TEST_F(AppendSchedulerTest, GroupedCommandsShareOneSyncInEachInterval) {
  constexpr int kIntervalCount = 20;
  constexpr int kCommandsPerInterval = 5;
  const Duration interval = group.replica_options.commit_interval;
  const std::uint64_t initial_sync_count = leader->engine->get_statistics().sync_count;
  TaskScope writes;
  for (int key = 0; key < kIntervalCount * kCommandsPerInterval; ++key) {
    writes.spawn(group.write(*leader, key, 0, Urgency::kGrouped));
    simulation.run_for(interval / kCommandsPerInterval);
  }
  simulation.run_for(2 * interval);
  EXPECT_TRUE(writes.empty());
  EXPECT_LE(leader->engine->get_statistics().sync_count - initial_sync_count, kIntervalCount + 1);
}

TEST_F(AppendSchedulerTest, OnlyGroupedCommandAfterRecentSyncWaits) {
  const auto is_written_at_once = [this](Urgency urgency) {
    const std::uint64_t initial_sync_count = leader->engine->get_statistics().sync_count;
    leader->machine.get_process().spawn(group.write(*leader, 0, 0, urgency));
    simulation.run_for(200us);
    return leader->engine->get_statistics().sync_count > initial_sync_count;
  };
  EXPECT_TRUE(is_written_at_once(Urgency::kGrouped));
  EXPECT_FALSE(is_written_at_once(Urgency::kGrouped));
  EXPECT_TRUE(is_written_at_once(Urgency::kImmediate));
  EXPECT_EQ(leader->engine->get_durable_index(), leader->engine->get_last_index());
}

}  // namespace
}  // namespace shoal::raft_test
