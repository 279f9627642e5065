#include "group_fixture.h"
#include "raft/entries.h"

namespace shoal::raft_test {
namespace {

class MembershipTest : public GroupFixture {
 protected:
  MembershipTest() { group.replica_options.replace_empty_disks = true; }

  [[nodiscard]] bool converges_to(std::uint64_t version) {
    return group.wait_until([&] {
      return group.is_healthy() && group.find_leader()->get_status().converged_version() == version;
    });
  }
  [[nodiscard]] bool learns_of_removal(const Server& server) {
    return group.wait_until([&] { return server.get_status().role() == pb::ReplicaStatus::REMOVED; });
  }
};

TEST_F(MembershipTest, DeadMemberIsReplacedAndLearnsOfItLater) {
  first_follower->machine.lose_power();
  simulation.run_for(1s);
  group.set_desired_members(1, {leader, second_follower, &spare});
  EXPECT_FALSE(simulation.run_until(
      [this] {
        return std::ranges::count_if(leader->get_status().members(), &pb::MemberStatus::is_voter) < 3;
      },
      2s));
  ASSERT_TRUE(converges_to(1));
  EXPECT_EQ(spare.get_status().role(), pb::ReplicaStatus::FOLLOWER);
  group.start(*first_follower);
  EXPECT_TRUE(learns_of_removal(*first_follower));
}

class SwapTest : public MembershipTest {
 protected:
  // Returns when the leader has appended the promotion of the spare, in place of the first follower.
  void start_swap() {
    group.set_desired_members(1, {leader, second_follower, &spare});
    ASSERT_TRUE(simulation.run_until([this] { return count_voters() == 4; }, 10s));
  }
  [[nodiscard]] std::int64_t count_voters() const {
    return std::ranges::count_if(leader->get_status().members(), &pb::MemberStatus::is_voter);
  }
};

TEST_F(SwapTest, OtherTwoContinueWhenBothSwappedVotersAreLost) {
  first_follower->machine.lose_power();
  start_swap();
  spare.machine.lose_power();
  group.write_commands(5);
  EXPECT_EQ(count_voters(), 3);
}

TEST_F(SwapTest, OtherTwoElectALeaderAfterAPowerLossDuringTheSwap) {
  first_follower->machine.lose_power();
  start_swap();
  spare.machine.lose_power();
  const LogIndex swap_index = leader->engine->get_last_index();
  ASSERT_TRUE(simulation.run_until([&] { return leader->engine->get_durable_index() >= swap_index; }, 1s));
  for (Server* server : {leader, second_follower}) server->machine.lose_power();
  for (Server* server : {leader, second_follower}) group.start_and_confirm(*server);
  ASSERT_EQ(leader->engine->get_last_index(), swap_index);
  ASSERT_TRUE(has_leader_within(20s));
  group.write_commands(5);
}

TEST_F(SwapTest, LeaderAndIncomingVoterAloneCommitNothing) {
  first_follower->machine.lose_power();
  start_swap();
  second_follower->machine.lose_power();
  EXPECT_FALSE(simulation.run_task(group.write(*leader, 0)));
  EXPECT_FALSE(has_leader_within(20s));
}

TEST_F(SwapTest, SwapIsCancelledWhenBothOfItsVotersBecomeDesired) {
  start_swap();
  group.set_desired_members(2, {leader, first_follower, &spare});
  EXPECT_TRUE(converges_to(2));
  EXPECT_TRUE(learns_of_removal(*second_follower));
}

TEST_F(MembershipTest, LeaderHandsOverBeforeItIsRemoved) {
  group.set_desired_members(1, {first_follower, second_follower, &spare});
  EXPECT_TRUE(converges_to(1));
  EXPECT_TRUE(learns_of_removal(*leader));
}

TEST_F(MembershipTest, DepartingLeaderServesWhileNoSuccessorCanBeElected) {
  first_follower->machine.crash();
  network.block_link(spare.get_address(), second_follower->get_address());
  network.block_link(second_follower->get_address(), spare.get_address());
  group.set_desired_members(1, {first_follower, second_follower, &spare});
  int serving_count = 0;
  for (int sample_index = 0; sample_index < 1000; ++sample_index) {
    simulation.run_for(100ms);
    if (group.find_leader() != nullptr) ++serving_count;
  }
  EXPECT_GT(serving_count, 900);
  network.heal();
  EXPECT_TRUE(learns_of_removal(*leader));
}

TEST_F(MembershipTest, PromotionDoesNotWaitForTheDigestOfADeadMember) {
  first_follower->machine.lose_power();
  group.set_desired_members(1, {leader, second_follower, &spare});
  EXPECT_TRUE(group.wait_until([this] { return leader->get_status().converged_version() == 1; }, 2s));
}

TEST_F(MembershipTest, PromotionDoesNotWaitForTheDigestOfAMemberWithAHungDisk) {
  group.set_desired_members(1, {leader, second_follower, &spare});
  // The follower can still apply the comparison entry, and then reports that it is computing.
  ASSERT_TRUE(simulation.run_until(
      [&engine = *first_follower->engine] {
        const LogEntryPointer entry = engine.find_cached_entry(engine.get_durable_index());
        return entry && raft::get_kind(*entry) == raft::EntryKind::kComparison;
      },
      10s));
  first_follower->machine.get_disk_conditions() = {.min_latency = 1h, .max_latency = 1h};
  EXPECT_TRUE(group.wait_until([this] { return leader->get_status().converged_version() == 1; }, 2s));
}

TEST_F(MembershipTest, NoVoterIsRemovedWhileItsReplacementIsDown) {
  spare.machine.crash();
  group.set_desired_members(1, {leader, second_follower, &spare});
  simulation.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(leader->get_status().members(), &pb::MemberStatus::is_voter), 3);
  EXPECT_EQ(first_follower->get_status().role(), pb::ReplicaStatus::FOLLOWER);
  group.start(spare);
  EXPECT_TRUE(converges_to(1));
}

TEST_F(MembershipTest, LearnerWithTheMostRecentLogLeadsAndHandsOver) {
  group.set_desired_members(1, {leader, first_follower, &spare});
  ASSERT_TRUE(group.wait_until([this] { return spare.get_status().members_size() == 4; }));
  simulation.run_for(10ms);
  // The voters restart before the promotion, and never campaign.
  for (Server* voter : {leader, first_follower, second_follower}) {
    voter->machine.crash();
    group.start(*voter);
    simulation.run_task(voter->replica->prepare_to_stop());
  }
  EXPECT_TRUE(group.wait_until([this] { return spare.get_status().role() == pb::ReplicaStatus::LEADER; }));
  EXPECT_TRUE(group.wait_until([this] { return spare.get_status().role() == pb::ReplicaStatus::LEARNER; }));
  for (Server& server : group.servers) server.machine.crash();
  group.start_stopped_servers();
  EXPECT_TRUE(converges_to(1));
}

TEST_F(MembershipTest, OlderDesiredVersionIsIgnored) {
  group.set_desired_members(2, {leader, first_follower, second_follower});
  ASSERT_TRUE(converges_to(2));
  for (Server& server : group.servers) server.machine.crash();
  group.start_stopped_servers();
  group.set_desired_members(1, {leader, first_follower, &spare});
  simulation.run_for(5s);
  EXPECT_EQ(spare.get_status().role(), pb::ReplicaStatus::UNASSIGNED);
}

TEST_F(MembershipTest, MemberMovesToAnotherAddress) {
  first_follower->machine.crash();
  Group::erase_disk(spare);
  std::swap(spare.machine.get_disk_image(), first_follower->machine.get_disk_image());
  first_follower->member_id = 0;
  group.start(spare);
  group.set_desired_members(1, {leader, second_follower, &spare});
  EXPECT_TRUE(converges_to(1));
}

TEST_F(MembershipTest, EmptyDiskAtTheSameAddressReplacesTheOldMember) {
  const std::uint64_t old_id = leader->member_id;
  Group::erase_disk(*leader);
  group.start(*leader);
  EXPECT_NE(leader->member_id, old_id);
  ASSERT_TRUE(becomes_healthy());
  EXPECT_EQ(group.find_leader()->get_status().members_size(), 3);
  EXPECT_EQ(leader->get_status().role(), pb::ReplicaStatus::FOLLOWER);
}

TEST_F(MembershipTest, BootstrapIsIdempotentAndRefusesOtherDisks) {
  const std::vector initial_members{leader->get_member(), first_follower->get_member(),
                                    second_follower->get_member()};
  EXPECT_TRUE(leader->replica->bootstrap_group(kGroupId, initial_members));
  EXPECT_EQ(leader->replica->bootstrap_group(kGroupId + 1, initial_members).code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(spare.replica->bootstrap_group(kGroupId, initial_members).code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(spare.replica->bootstrap_group(kGroupId, {spare.get_member(), spare.get_member()}).code(),
            ErrorCode::kInvalidArgument);
}

class BootstrapByAddressTest : public testing::Test {
 protected:
  BootstrapByAddressTest() {
    group.replica_options.replace_empty_disks = true;
    group.on_start = [this](Server& server) {
      std::vector<Address> addresses;
      addresses.reserve(group.servers.size());
      for (const Server& initial_member : group.servers) addresses.push_back(initial_member.get_address());
      server.replica->bootstrap_group_by_addresses(addresses, server.get_address());
    };
  }

  Group group{1, 3};
};

TEST_F(BootstrapByAddressTest, WaitsForEveryAddress) {
  group.start(group.servers[0]);
  group.start(group.servers[1]);
  group.simulation.run_for(30s);
  EXPECT_EQ(group.servers[0].get_status().role(), pb::ReplicaStatus::UNASSIGNED);
  group.start(group.servers[2]);
  EXPECT_EQ(group.check_convergence(), "");
}

TEST_F(BootstrapByAddressTest, WipedInitialMemberJoinsTheExistingGroup) {
  group.start_stopped_servers();
  group.write_commands(5);
  const std::uint64_t group_id = group.servers[0].get_status().group_id();
  Group::erase_disk(group.servers[0]);
  group.start(group.servers[0]);
  EXPECT_EQ(group.check_convergence(), "");
  EXPECT_EQ(group.servers[0].get_status().group_id(), group_id);
}

TEST_F(BootstrapByAddressTest, TwoEmptyDisksNeverFormAGroup) {
  group.start_stopped_servers();
  group.write_commands(5);
  Group::erase_disk(group.servers[0]);
  Group::erase_disk(group.servers[1]);
  group.servers[2].machine.crash();
  group.start_stopped_servers();
  group.simulation.run_for(60s);
  EXPECT_EQ(group.find_leader(), nullptr);
  EXPECT_EQ(group.servers[0].get_status().role(), pb::ReplicaStatus::UNASSIGNED);
}

}  // namespace
}  // namespace shoal::raft_test
