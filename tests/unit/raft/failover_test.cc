#include "group_fixture.h"

namespace shoal::raft_test {
namespace {

using simulator::PacketType;

// Returns the sorted times from the end of the leader to the next acknowledged write.
std::vector<Duration> measure_outages(bool loses_power, Duration idle_duration = 0s) {
  std::vector<Duration> outages;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Group group(seed, 3);
    group.bootstrap_members(3);
    group.simulation.run_for(group.simulation.get_random().generate_duration(0ms, 200ms));
    group.write_commands(3);
    if (idle_duration > 0s)
      group.simulation.run_for(
          group.simulation.get_random().generate_duration(idle_duration, 2 * idle_duration));
    simulator::Machine& machine = group.wait_for_leader().machine;
    loses_power ? machine.lose_power() : machine.crash();
    const Duration start_time = group.simulation.now();
    group.write_commands(1);
    outages.push_back(group.simulation.now() - start_time);
    EXPECT_EQ(group.checker.get_first_violation(), "");
  }
  std::ranges::sort(outages);
  fmt::print("outage: median_ms={} max_ms={}\n", outages[outages.size() / 2] / 1ms, outages.back() / 1ms);
  return outages;
}

TEST(FailoverTest, SilentLeaderIsReplacedWithinOneSecond) {
  const std::vector<Duration> outages = measure_outages(/*loses_power=*/true);
  EXPECT_LT(outages[outages.size() * 95 / 100], 500ms);
  EXPECT_LT(outages.back(), 1s);
}

TEST(FailoverTest, KilledLeaderIsReplacedWhenItsLeaseEnds) {
  EXPECT_LT(measure_outages(/*loses_power=*/false).back(), 200ms);
}

TEST(FailoverTest, KilledIdleLeaderIsReplacedWithinHalfASecond) {
  EXPECT_LT(measure_outages(/*loses_power=*/false, 3s).back(), 500ms);
}

class DisconnectTest : public GroupFixture {
 protected:
  // The followers see the leader's next heartbeat, and then the end of its connection. The leader lives.
  void close_heartbeat_connections() {
    std::vector<std::shared_ptr<simulator::Connection>> connections;
    network.set_filter([&connections](const simulator::Packet& packet) {
      if (packet.type == PacketType::kReply && packet.connection->channel == Channel::kHeartbeat)
        connections.push_back(packet.connection);
      return 0ms;
    });
    ASSERT_TRUE(simulation.run_until([&] { return connections.size() == 2; }, 1s));
    network.set_filter(nullptr);
    for (const auto& connection : connections)
      network.send_packet({.type = PacketType::kClose, .connection = connection});
    simulation.run_for(1ms);
  }
};

TEST_F(DisconnectTest, LiveLeaderIsNotReplaced) {
  const Term term = leader->replica->get_term();
  for (int close_count = 0; close_count < 30; ++close_count) close_heartbeat_connections();
  EXPECT_EQ(group.wait_for_leader().replica->get_term(), term);
  for (Server* follower : {first_follower, second_follower}) EXPECT_EQ(follower->replica->get_term(), term);
}

TEST_F(DisconnectTest, NextLeaderWaitsForTheEndOfALiveLeadersLease) {
  const Term term = leader->replica->get_term();
  close_heartbeat_connections();
  network.isolate(leader->get_address());
  ASSERT_TRUE(leader->replica->has_leader_lease());
  EXPECT_TRUE(simulation.run_until([&] { return first_follower->replica->get_term() > term; }, 200ms));
  EXPECT_FALSE(leader->replica->has_leader_lease());
}

class HandoverTest : public GroupFixture {
 protected:
  // Returns when the leader has begun a transfer, which cannot end before its followers answer.
  void start_blocked_transfer() {
    network.isolate(leader->get_address());
    TaskScope handover;
    handover.spawn(leader->replica->prepare_to_stop());
    simulation.run_for(50ms);
  }
};

TEST_F(HandoverTest, ProposalIsHeldUntilTheHandoverEnds) {
  start_blocked_transfer();
  auto proposal = leader->replica->propose(Command{.id = 1000}.encode(), {}, Urgency::kImmediate);
  network.heal();
  EXPECT_EQ(simulation.run_task(std::move(proposal)).code(), ErrorCode::kNotLeader);
  EXPECT_FALSE(leader->state_machine->is_leading());
  leader->machine.crash();
}

TEST_F(HandoverTest, HeldProposalCommitsIfTheHandoverFails) {
  for (Server* follower : {first_follower, second_follower})
    simulation.run_task(follower->replica->prepare_to_stop());
  start_blocked_transfer();
  simulation.schedule(group.replica_options.election_timeout, [this] { network.heal(); });
  EXPECT_TRUE(simulation.run_task(group.write(*leader, 0)));
}

}  // namespace
}  // namespace shoal::raft_test
