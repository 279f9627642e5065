#include "group_fixture.h"

namespace shoal::raft_test {
namespace {

class RejoinTest : public GroupFixture {
 protected:
  void lose_power_everywhere() {
    for (Server& server : group.servers) server.machine.lose_power();
  }
  void restore_disk(Server& server, simulator::DiskImage image) {
    server.machine.lose_power();
    restore_disk_without_reboot(server, std::move(image));
  }
  void restore_disk_without_reboot(Server& server, simulator::DiskImage image) {
    server.machine.crash();
    image.crash_process(simulation.get_random());
    server.machine.get_disk_image() = std::move(image);
    group.start(server);
  }

  // `restored` and `witness` commit one command, of which no mark of a peer tells. `restored` then loses it.
  void expect_last_entry_in_host_mark(Server& restored, Server& witness) {
    second_follower->machine.crash();
    simulation.run_for(1s);
    simulator::DiskImage image = restored.machine.get_disk_image().clone();
    group.write_commands(1);
    witness.machine.crash();
    restore_disk_without_reboot(restored, std::move(image));
    EXPECT_TRUE(restored.get_status().is_rolled_back());
    EXPECT_EQ(restored.replica->confirm_disk(restored.member_id).code(), ErrorCode::kNotPermitted);
    group.start(*second_follower);
    EXPECT_FALSE(has_leader_within(1min));
  }

  // The isolated leader is deposed, and its successor commits with one follower. That follower comes back
  // with an old disk, next to the deposed leader. Returns whether those two then commit a command.
  bool can_deposed_leader_commit_with_rolled_back_follower() {
    std::map<Server*, simulator::DiskImage> images;
    for (Server* server : {first_follower, second_follower})
      images[server] = server->machine.get_disk_image().clone();
    leader->get_loop().pause();
    network.isolate(leader->get_address());
    simulation.run_for(1s);
    group.write_commands(1);
    Server* follower =
        group.list_followers()[0] == leader ? group.list_followers()[1] : group.list_followers()[0];
    network.isolate(group.wait_for_leader().get_address());
    restore_disk(*follower, std::move(images[follower]));
    network.reconnect(leader->get_address());
    leader->get_loop().resume();
    return static_cast<bool>(simulation.run_task(group.write(*leader, 0)));
  }
};

TEST_F(RejoinTest, RestartedFollowerRejoinsWithoutAnElection) {
  const Term term = leader->replica->get_term();
  first_follower->machine.crash();
  group.write_commands(5);
  group.start(*first_follower);
  EXPECT_TRUE(first_follower->get_status().is_rejoining());
  EXPECT_TRUE(group.wait_until([this] { return !first_follower->get_status().is_rejoining(); }, 500ms));
  EXPECT_EQ(first_follower->get_status().last_index(), leader->get_status().last_index());
  EXPECT_EQ(leader->replica->get_term(), term);
}

TEST_F(RejoinTest, AllThreeContinueAfterPowerLoss) {
  lose_power_everywhere();
  group.start_stopped_servers();
  EXPECT_TRUE(has_leader_within(1s));
}

TEST_F(RejoinTest, TwoWaitAfterPowerLossUntilBothDisksAreConfirmed) {
  lose_power_everywhere();
  group.start(*first_follower);
  group.start(*second_follower);
  for (Server* server : {first_follower, second_follower}) {
    EXPECT_FALSE(has_leader_within(1min));
    EXPECT_TRUE(server->get_status().is_unproven());
    EXPECT_EQ(server->replica->confirm_disk(leader->member_id).code(), ErrorCode::kNotFound);
    EXPECT_TRUE(server->replica->confirm_disk(server->member_id));
  }
  EXPECT_TRUE(has_leader_within(2s));
  group.write_commands(1);
}

TEST_F(RejoinTest, RestartedProcessesContinueWithoutTheThirdMember) {
  first_follower->machine.lose_power();
  for (Server* server : {second_follower, leader, second_follower, leader}) {
    server->machine.crash();
    group.start(*server);
    simulation.run_for(1s);
    ASSERT_NE(group.find_leader(), nullptr);
    group.write_commands(1);
  }
}

TEST_F(RejoinTest, RebootedMemberDoesNotCountWithoutTheThirdMember) {
  first_follower->machine.lose_power();
  second_follower->machine.lose_power();
  group.start(*second_follower);
  EXPECT_FALSE(simulation.run_task(group.write(*leader, 0)));
  EXPECT_FALSE(has_leader_within(1min));
}

TEST_F(RejoinTest, HostMarkCoversTheLastAcknowledgementOfAFollower) {
  expect_last_entry_in_host_mark(*first_follower, *leader);
}

TEST_F(RejoinTest, HostMarkCoversTheLastCommitOfALeader) {
  // The leader's own sync completes the commit, and it sends nothing afterwards.
  leader->machine.get_disk_conditions() = {.min_latency = 2ms, .max_latency = 2ms};
  expect_last_entry_in_host_mark(*leader, *first_follower);
}

TEST_F(RejoinTest, HostMarkCoversAVote) {
  simulation.run_for(1s);
  std::map<Server*, simulator::DiskImage> images;
  for (Server* server : {first_follower, second_follower})
    images[server] = server->machine.get_disk_image().clone();
  const LogIndex last_index = leader->get_status().last_index();
  leader->machine.crash();
  const auto is_leading = [](const Server* server) {
    return server->get_status().role() == pb::ReplicaStatus::LEADER;
  };
  ASSERT_TRUE(
      simulation.run_until([&] { return is_leading(first_follower) || is_leading(second_follower); }, 5s));
  Server& voter = is_leading(first_follower) ? *second_follower : *first_follower;
  ASSERT_EQ(voter.get_status().last_index(), last_index);
  restore_disk_without_reboot(voter, std::move(images[&voter]));
  EXPECT_TRUE(voter.get_status().is_rolled_back());
}

TEST_F(RejoinTest, TruncatedLogKeepsItsProof) {
  network.isolate(leader->get_address());
  for (int index = 0; index < 20; ++index) leader->machine.get_process().spawn(group.write(*leader, 0));
  simulation.run_for(2s);
  const LogIndex last_index = leader->get_status().last_index();
  network.heal();
  ASSERT_TRUE(simulation.run_until([&] { return leader->get_status().last_index() < last_index; }, 10s));
  leader->machine.crash();
  group.start(*leader);
  EXPECT_FALSE(leader->get_status().is_rolled_back());
  EXPECT_FALSE(leader->get_status().is_unproven());
}

TEST_F(RejoinTest, RebuiltMemberKeepsItsProof) {
  first_follower->machine.crash();
  group.write_commands(100, 16 * kKiB);
  simulation.run_for(5s);
  group.start(*first_follower);
  ASSERT_TRUE(becomes_healthy());
  ASSERT_GT(first_follower->get_status().rebuilt_bytes(), 0U);
  first_follower->machine.crash();
  group.start(*first_follower);
  EXPECT_FALSE(first_follower->get_status().is_rolled_back());
  EXPECT_FALSE(first_follower->get_status().is_unproven());
}

TEST_F(RejoinTest, OldDiskIsCaughtUpByTheLeader) {
  simulator::DiskImage image = first_follower->machine.get_disk_image().clone();
  group.write_commands(20);
  restore_disk(*first_follower, std::move(image));
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(RejoinTest, CopiedDiskWaitsForTheThirdMember) {
  simulator::DiskImage image = first_follower->machine.get_disk_image().clone();
  image.renew_identities(simulation.get_random());
  second_follower->machine.crash();
  group.write_commands(5);
  leader->machine.lose_power();
  restore_disk(*first_follower, std::move(image));
  group.start(*second_follower);
  EXPECT_FALSE(has_leader_within(30s));
  EXPECT_TRUE(first_follower->get_status().is_rolled_back());
}

TEST_F(RejoinTest, PeerMarkRevealsAnOldSnapshot) {
  simulator::DiskImage image = first_follower->machine.get_disk_image().clone();
  group.write_commands(5);
  simulation.run_for(500ms);
  network.isolate(second_follower->get_address());
  group.write_commands(5);
  leader->machine.lose_power();
  restore_disk(*first_follower, std::move(image));
  network.heal();
  EXPECT_FALSE(has_leader_within(30s));
  EXPECT_TRUE(first_follower->get_status().is_rolled_back());
}

TEST_F(RejoinTest, BootCounterRevealsAnOldSnapshotAfterPowerLoss) {
  simulator::DiskImage image = first_follower->machine.get_disk_image().clone();
  first_follower->machine.crash();
  group.start(*first_follower);
  simulation.run_for(1s);
  lose_power_everywhere();
  restore_disk(*first_follower, std::move(image));
  group.start(*second_follower);
  EXPECT_FALSE(has_leader_within(30s));
}

TEST_F(RejoinTest, ExternalMarkRevealsAnOldSnapshot) {
  simulator::DiskImage image = first_follower->machine.get_disk_image().clone();
  second_follower->machine.crash();
  group.write_commands(5);
  const pb::HighWaterMark mark = first_follower->replica->get_high_water_mark();
  leader->machine.lose_power();
  restore_disk(*first_follower, std::move(image));
  first_follower->replica->add_high_water_mark(mark);
  group.start(*second_follower);
  EXPECT_FALSE(has_leader_within(30s));
}

TEST_F(RejoinTest, DeposedLeaderCannotCatchUpARolledBackFollower) {
  EXPECT_FALSE(can_deposed_leader_commit_with_rolled_back_follower());
}

TEST_F(RejoinTest, WithoutTermConfirmationACommitIsOverwritten) {
  disabled_safety_rule = SafetyRule::kConfirmTermBeforeRejoin;
  EXPECT_TRUE(can_deposed_leader_commit_with_rolled_back_follower());
  EXPECT_NE(group.checker.get_first_violation(), "");
}

TEST_F(RejoinTest, DamagedIndexIsRebuiltUnderTheSameId) {
  group.write_commands(100, 16 * kKiB);
  simulation.run_for(5s);
  const std::uint64_t member_id = first_follower->member_id;
  first_follower->machine.crash();
  for (auto& [name, index] : first_follower->machine.get_disk_image().get_indexes()) index->corrupt();
  group.start(*first_follower);
  EXPECT_TRUE(first_follower->get_status().is_rolled_back());
  EXPECT_TRUE(becomes_healthy());
  EXPECT_EQ(first_follower->member_id, member_id);
}

}  // namespace
}  // namespace shoal::raft_test
