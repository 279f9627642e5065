#include "group_fixture.h"

namespace shoal::raft_test {
namespace {

using ElectionTest = GroupFixture;

// Unlike Group::find_leader, it requires no lease.
bool has_elected_leader(const Group& group) {
  return std::ranges::any_of(group.servers, [](const Server& server) {
    return server.is_running() && server.state_machine->is_leading();
  });
}

TEST_F(ElectionTest, IdleGroupSendsFewerHeartbeatsAndKeepsItsLease) {
  simulation.run_for(3s);
  int message_count = 0;
  network.set_filter([&message_count](const simulator::Packet& /*packet*/) {
    ++message_count;
    return 0ms;
  });
  EXPECT_FALSE(group.wait_until([this] { return !leader->replica->has_leader_lease(); }, 3s));
  EXPECT_EQ(message_count, 40);
  network.set_filter(nullptr);
  leader->machine.lose_power();
  EXPECT_TRUE(has_leader_within(800ms));
}

TEST_F(ElectionTest, ReconnectedFollowerDoesNotDeposeLeader) {
  const Term term = leader->replica->get_term();
  network.isolate(first_follower->get_address());
  simulation.run_for(10s);
  network.heal();
  simulation.run_for(2s);
  EXPECT_EQ(group.find_leader(), leader);
  EXPECT_EQ(first_follower->replica->get_term(), term);
}

TEST_F(ElectionTest, IsolatedLeaderStepsDownAndAnswersNothing) {
  network.isolate(leader->get_address());
  EXPECT_EQ(simulation.run_task(group.write(*leader, 0)).code(), ErrorCode::kUnavailable);
  EXPECT_FALSE(leader->state_machine->is_leading());
  EXPECT_EQ(simulation.run_task(group.read(*leader, 0)).code(), ErrorCode::kNotLeader);
  EXPECT_NE(&group.wait_for_leader(), leader);
}

TEST_F(ElectionTest, LeaderWhoseEntriesAreLostIsReplaced) {
  network.set_filter([this](const simulator::Packet& packet) -> std::optional<Duration> {
    if (packet.get_source() == leader->get_address() && !packet.message.payloads.empty()) return std::nullopt;
    return 0ms;
  });
  TaskScope writes;
  writes.spawn(group.write(*leader, 0));
  const Term term = leader->replica->get_term();
  simulation.run_for(4s);
  ASSERT_NE(&group.wait_for_leader(), leader);
  group.write_commands(1);
  simulation.run_for(1min);
  EXPECT_EQ(leader->replica->get_term(), term + 1);
}

TEST_F(ElectionTest, LeaderWhoseEntriesAreDelayedStays) {
  network.set_filter([](const simulator::Packet& packet) {
    return packet.connection->channel == Channel::kDefault && packet.is_to_server() ? 20s : 0s;
  });
  const Term term = leader->replica->get_term();
  EXPECT_TRUE(simulation.run_task(group.write(*leader, 0)));
  EXPECT_EQ(leader->replica->get_term(), term);
  network.set_filter(nullptr);
  simulation.run_for(30s);
}

TEST_F(ElectionTest, LeaderStaysWhileOnlyLiveFollowerReceivesBacklogSlowly) {
  const Term term = leader->replica->get_term();
  network.isolate(first_follower->get_address());
  group.write_commands(5);
  simulation.run_for(30s);
  network.set_filter([](const simulator::Packet& packet) {
    return packet.connection->channel == Channel::kDefault && packet.is_to_server() ? 2500ms : 0ms;
  });
  network.heal();
  simulation.run_for(1s);
  second_follower->machine.lose_power();
  EXPECT_TRUE(simulation.run_task(group.write(*leader, 0)));
  EXPECT_EQ(leader->replica->get_term(), term);
}

TEST_F(ElectionTest, PausedLeaderServesNoStaleRead) {
  leader->get_loop().pause();
  simulation.run_for(600ms);
  group.write_commands(1);
  leader->get_loop().resume();
  EXPECT_EQ(simulation.run_task(group.read(*leader, 0)).code(), ErrorCode::kNotLeader);
}

TEST_F(ElectionTest, ReadIndexServesWhenRoundTripExceedsLease) {
  network.set_filter([](const simulator::Packet& packet) { return packet.is_to_server() ? 0ms : 280ms; });
  simulation.run_for(1s);
  EXPECT_FALSE(leader->replica->has_leader_lease());
  EXPECT_TRUE(simulation.run_task(group.read(*leader, 0)));
}

TEST_F(ElectionTest, ElectsALeaderWhenRoundTripExceedsElectionTimeout) {
  for (const Duration delay : {200ms, 300ms, 400ms}) {
    simulation.run_for(2min);  // Every allowance has decayed.
    group.wait_for_leader().machine.crash();
    network.set_filter([delay](const simulator::Packet& /*packet*/) { return delay; });
    ASSERT_TRUE(group.wait_until([this] { return has_elected_leader(group); }, 50 * delay)) << delay / 1ms;
    network.set_filter(nullptr);
    group.start_stopped_servers();
  }
}

TEST_F(ElectionTest, ElectsALeaderWhenSavingAVoteTakesSeconds) {
  for (Server* server : {first_follower, second_follower})
    server->machine.get_disk_conditions() = {.min_latency = 4s, .max_latency = 4s};
  leader->machine.crash();
  EXPECT_TRUE(group.wait_until([this] { return has_elected_leader(group); }, 2min));
  for (Server& server : group.servers) server.machine.get_disk_conditions() = {};
}

TEST_F(ElectionTest, StallOfAllProcessesCausesNoElection) {
  const Term term = leader->replica->get_term();
  for (int stall_index = 0; stall_index < 5; ++stall_index) {
    for (Server& server : group.servers) server.get_loop().pause();
    simulation.run_for(2s);
    first_follower->get_loop().resume();
    second_follower->get_loop().resume();
    simulation.run_for(100ms);
    for (Server& server : group.servers) server.get_loop().resume();
    simulation.run_for(500ms);
  }
  EXPECT_EQ(group.wait_for_leader().replica->get_term(), term);
}

TEST_F(ElectionTest, RepeatedLeaderStallsCauseFewElections) {
  const Term term = leader->replica->get_term();
  for (int stall_index = 0; stall_index < 20; ++stall_index) {
    simulator::SimulatedEventLoop& loop = group.wait_for_leader().get_loop();
    loop.pause();
    simulation.run_for(600ms);
    loop.resume();
    simulation.run_for(300ms);
  }
  EXPECT_LE(group.wait_for_leader().replica->get_term(), term + 4);
}

TEST_F(ElectionTest, SlowDisksEverywhereCauseNoElection) {
  const Term term = leader->replica->get_term();
  for (Server& server : group.servers) {
    server.machine.get_disk_conditions() = {.min_latency = 1500ms, .max_latency = 1600ms};
  }
  group.write_commands(5);
  EXPECT_EQ(group.wait_for_leader().replica->get_term(), term);
  for (Server& server : group.servers) server.machine.get_disk_conditions() = {};
}

TEST_F(ElectionTest, LeaderWithHungDiskHandsOver) {
  leader->machine.get_disk_conditions() = {.min_latency = 20s, .max_latency = 20s};
  const Duration start_time = simulation.now();
  EXPECT_TRUE(simulation.run_task(group.write(*leader, 0, 4 * kKiB)));
  EXPECT_TRUE(simulation.run_task(group.read(*leader, 0)));
  EXPECT_LT(simulation.now() - start_time, 20ms);
  // A bulk command waits for the leader's disk.
  EXPECT_EQ(simulation.run_task(group.write(*leader, 0, 64 * kKiB)).code(), ErrorCode::kUnavailable);
  group.write_commands(1);
  EXPECT_LT(simulation.now() - start_time, 2s);
  leader->machine.lose_power();
  leader->machine.get_disk_conditions() = {};
}

TEST_F(ElectionTest, CommandAppliedBeforeTheLeadersSyncSurvivesPowerLossEverywhere) {
  leader->machine.get_disk_conditions() = {.min_latency = 20s, .max_latency = 20s};
  EXPECT_TRUE(simulation.run_task(group.write(*leader, 0, 4 * kKiB)));
  EXPECT_GT(leader->engine->get_applied_position().index, leader->engine->get_durable_index());
  // The index may now be written at once, while the log's write is still in progress.
  leader->machine.get_disk_conditions() = {};
  leader->machine.get_process().spawn(leader->engine->flush_applied_state());
  simulation.run_for(20ms);
  for (Server& server : group.servers) server.machine.lose_power();
  group.start_stopped_servers();
  EXPECT_FALSE(leader->engine->get_recovery_report().has_data_loss);
  EXPECT_TRUE(simulation.run_task(group.read(group.wait_for_leader(), 0)));
}

TEST_F(ElectionTest, BlobAppliedBeforeTheLeadersSyncMovesToTheLog) {
  leader->machine.get_disk_conditions() = {.min_latency = 200ms, .max_latency = 200ms};
  for (const std::uint32_t key : {0, 0, 1})
    EXPECT_TRUE(simulation.run_task(group.write(*leader, key, 4 * kKiB)));
  EXPECT_EQ(leader->engine->get_statistics().blob_bytes, 0U);
  leader->machine.get_disk_conditions() = {};
  simulation.run_for(500ms);
  EXPECT_EQ(leader->engine->get_statistics().blob_bytes, 8 * kKiB);
}

TEST_F(ElectionTest, PlannedStopFinishesProposalsAndStallsBriefly) {
  const Duration start_time = simulation.now();
  auto proposal = leader->replica->propose(Command{.id = 1000}.encode(), {}, Urgency::kDeferred);
  simulation.run_task(leader->replica->prepare_to_stop());
  EXPECT_TRUE(simulation.run_task(std::move(proposal)));
  leader->machine.crash();
  group.write_commands(1);
  EXPECT_LT(simulation.now() - start_time, 50ms);
}

TEST_F(ElectionTest, FailedSyncStopsTheReplica) {
  leader->machine.get_disk_conditions().fail_next_sync = true;
  leader->machine.get_process().spawn(group.write(*leader, 0));
  EXPECT_TRUE(group.wait_until([this] { return !leader->is_running(); }));
  group.write_commands(1);
}

}  // namespace
}  // namespace shoal::raft_test
