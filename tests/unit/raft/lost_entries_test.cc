// Groups in which entries may be missing from every running member's log.
#include "group_fixture.h"
#include "raft/high_water_mark.h"

namespace shoal::raft_test {
namespace {

class LostEntriesTest : public GroupFixture {
 protected:
  // Most of these groups must stay without a leader.
  void TearDown() override { EXPECT_EQ(group.checker.get_first_violation(), ""); }

  static void damage_index(Server& server) {
    server.machine.crash();
    for (auto& [name, index] : server.machine.get_disk_image().get_indexes()) index->corrupt();
  }

  // The leader and the first follower commit one frame, and all lose power. Calls `damage` with the offset of
  // a block of its payload on that follower, and then starts both followers.
  void damage_last_frame(absl::FunctionRef<void(simulator::FileContent&, std::uint64_t)> damage) {
    simulation.run_for(1s);
    second_follower->machine.lose_power();
    ASSERT_TRUE(simulation.run_task(group.write(*leader, 0, 3 * kDiskBlockSize)));
    leader->machine.lose_power();
    first_follower->machine.lose_power();
    simulator::FileContent& content =
        first_follower->machine.get_disk_image().find_node("segments/1-0000000000000001")->content;
    damage(content, content.list_data_block_offsets().back() - kDiskBlockSize);
    for (Server* server : {first_follower, second_follower}) group.start(*server);
  }

  static void erase_sector(simulator::FileContent& content, std::uint64_t offset) {
    content.write(offset, std::string(512, '\0'));
    content.sync();
  }

  // The leader logs an entry that reaches nobody, all lose power, and the followers are confirmed.
  void drop_last_entry() {
    simulation.run_for(1s);
    for (Server* server : {first_follower, second_follower}) server->machine.lose_power();
    EXPECT_FALSE(simulation.run_task(group.write(*leader, 0, kDiskBlockSize)));
    leader->machine.lose_power();
    for (Server* server : {first_follower, second_follower}) group.start_and_confirm(*server);
    group.write_commands(1);
  }
};

TEST_F(LostEntriesTest, ThreeEmptyLogsElectNobodyAndKeepTheirGenerations) {
  for (Server* server : {leader, first_follower, second_follower}) damage_index(*server);
  group.start_stopped_servers();
  EXPECT_FALSE(has_leader_within(1min));
  for (Server* server : {leader, first_follower, second_follower})
    EXPECT_TRUE(server->machine.get_disk_image().get_indexes().contains("index-1"));
}

TEST_F(LostEntriesTest, TwoDamagedMembersDoNotElectALaggingOne) {
  second_follower->machine.crash();
  group.write_commands(5);
  for (Server* server : {leader, first_follower}) damage_index(*server);
  for (int start_count = 0; start_count < 2; ++start_count) {
    group.start_stopped_servers();
    EXPECT_FALSE(has_leader_within(1min));
    EXPECT_TRUE(second_follower->get_status().may_lack_committed_entries());
    for (Server& server : group.servers) server.machine.lose_power();
  }
}

TEST_F(LostEntriesTest, TwoDamagedMembersElectALogThatReachesTheirHostMarks) {
  for (Server* server : {first_follower, second_follower}) damage_index(*server);
  group.start_stopped_servers();
  EXPECT_EQ(group.check_convergence(), "");
}

TEST_F(LostEntriesTest, ThreeCompleteCopiesContinue) {
  for (Server& server : group.servers) {
    server.machine.lose_power();
    server.machine.get_disk_image().renew_identities(simulation.get_random());
  }
  group.start_stopped_servers();
  EXPECT_EQ(group.check_convergence(), "");
}

TEST_F(LostEntriesTest, OneCommittedMarkRefutesThreeOldSnapshots) {
  std::map<Server*, simulator::DiskImage> images;
  for (Server* server : {leader, first_follower, second_follower})
    images[server] = server->machine.get_disk_image().clone();
  group.write_commands(5);
  const pb::HighWaterMark mark = leader->replica->get_high_water_mark();
  for (Server* server : {leader, first_follower, second_follower}) {
    server->machine.lose_power();
    server->machine.get_disk_image() = std::move(images[server]);
  }
  group.start_stopped_servers();
  leader->replica->add_high_water_mark(mark);
  EXPECT_FALSE(has_leader_within(1min));
}

// A restored process equals one that has not yet made the reports that the store has.
TEST_F(LostEntriesTest, StoreRefutesARestoredProcessWhoseLogHasPassedItsMark) {
  leader->replica->add_high_water_mark(leader->replica->get_high_water_mark());
  pb::HighWaterMark stored_mark = leader->replica->get_high_water_mark();
  stored_mark.set_committed_index(stored_mark.committed_index() + 1);
  stored_mark.set_echoed_index(stored_mark.committed_index());
  second_follower->machine.lose_power();
  group.write_commands(5);
  raft::raise_high_water_mark(stored_mark, leader->replica->get_high_water_mark());
  leader->replica->add_high_water_mark(stored_mark);
  EXPECT_EQ(leader->get_status().role(), pb::ReplicaStatus::DIVERGED);
  EXPECT_FALSE(has_leader_within(1min));
}

TEST_F(LostEntriesTest, PeerRefutesARestoredProcessBeforeAnElection) {
  simulation.run_for(1s);
  pb::HighWaterMark mark = first_follower->replica->get_high_water_mark();
  mark.set_committed_index(mark.committed_index() + 1);
  leader->machine.lose_power();
  second_follower->replica->add_high_water_mark(mark);
  EXPECT_FALSE(has_leader_within(1min));
  EXPECT_EQ(first_follower->get_status().role(), pb::ReplicaStatus::DIVERGED);
}

TEST_F(LostEntriesTest, MarkOfAnAbsentMemberRefutesARestoredLeader) {
  simulation.run_for(1s);
  pb::HighWaterMark mark = second_follower->replica->get_high_water_mark();
  second_follower->machine.lose_power();
  mark.set_committed_index(leader->get_status().last_index());
  leader->replica->add_high_water_mark(mark);
  EXPECT_EQ(leader->get_status().role(), pb::ReplicaStatus::LEADER);
  mark.set_committed_index(mark.committed_index() + 1);
  leader->replica->add_high_water_mark(mark);
  EXPECT_EQ(leader->get_status().role(), pb::ReplicaStatus::DIVERGED);
  EXPECT_FALSE(has_leader_within(1min));
}

TEST_F(LostEntriesTest, DamagedLastFrameIsReportedUntilTheThirdMemberReturns) {
  damage_last_frame(
      [](simulator::FileContent& content, std::uint64_t offset) { content.flip_bit(offset, 0); });
  EXPECT_FALSE(has_leader_within(1min));
  first_follower->machine.crash();
  group.start(*first_follower);
  EXPECT_FALSE(has_leader_within(1min));
  EXPECT_GT(first_follower->get_status().torn_last_index(), first_follower->get_status().last_index());
  group.start(*leader);
  EXPECT_EQ(group.check_convergence(), "");
  EXPECT_EQ(first_follower->get_status().torn_last_index(), 0U);
  EXPECT_EQ(leader->state_machine->skipped_id_count, 0U);
}

TEST_F(LostEntriesTest, TwoDamagedLastFramesNeedConsentAndEveryMember) {
  damage_last_frame(erase_sector);
  simulator::FileContent& content =
      leader->machine.get_disk_image().find_node("segments/1-0000000000000001")->content;
  erase_sector(content, content.list_data_block_offsets().back() - kDiskBlockSize);
  group.start(*leader);
  EXPECT_FALSE(has_leader_within(1min));
  second_follower->machine.lose_power();
  for (Server* server : {leader, first_follower})
    ASSERT_TRUE(server->replica->accept_torn_frame(server->member_id));
  EXPECT_FALSE(has_leader_within(1min));
}

TEST_F(LostEntriesTest, LastFrameWithASectorOfZerosIsReported) {
  damage_last_frame(erase_sector);
  EXPECT_EQ(first_follower->get_status().torn_last_index(), first_follower->get_status().last_index() + 1);
  EXPECT_EQ(second_follower->get_status().torn_last_index(), 0U);
}

TEST_F(LostEntriesTest, LastFrameWithAHeaderOfZerosIsReported) {
  damage_last_frame([](simulator::FileContent& content, std::uint64_t offset) {
    erase_sector(content, offset - 2 * kDiskBlockSize);
  });
  EXPECT_EQ(first_follower->get_status().torn_last_index(), UINT64_MAX);
}

TEST_F(LostEntriesTest, ConfirmationSurvivesARestartAndSkipsIdsOnce) {
  for (Server* server : {leader, first_follower, second_follower}) server->machine.lose_power();
  for (Server* server : {first_follower, second_follower}) {
    group.start_and_confirm(*server);
    simulation.run_for(5s);
    server->machine.crash();
  }
  for (Server* server : {first_follower, second_follower}) group.start(*server);
  group.write_commands(1);
  EXPECT_GE(group.wait_for_leader().state_machine->skipped_id_count, std::uint64_t{1} << 32U);
  simulation.run_for(1s);
  for (Server* server : {first_follower, second_follower}) server->machine.crash();
  for (Server* server : {first_follower, second_follower}) group.start(*server);
  EXPECT_EQ(group.wait_for_leader().get_status().uncertain_elections_size(), 1);
}

TEST_F(LostEntriesTest, MemberSavesDroppedEntriesBeforeItsTruncation) {
  drop_last_entry();
  for (int start_count = 0; start_count < 2; ++start_count) {
    group.start(*leader);
    EXPECT_EQ(group.check_convergence(), "");
    EXPECT_EQ(leader->get_status().dropped_entry_files_size(), 1);
    leader->machine.lose_power();
  }
  EXPECT_EQ(first_follower->get_status().dropped_entry_files_size(), 0);
}

TEST_F(LostEntriesTest, MemberSavesDroppedEntriesBeforeItsRebuild) {
  drop_last_entry();
  group.write_commands(100, 16 * kKiB);
  simulation.run_for(5s);
  group.start(*leader);
  EXPECT_EQ(group.check_convergence(), "");
  EXPECT_GT(leader->get_status().rebuilt_bytes(), 0U);
  EXPECT_EQ(leader->get_status().dropped_entry_files_size(), 1);
}

TEST_F(LostEntriesTest, MemberSavesDroppedEntriesBeforeItsRemoval) {
  drop_last_entry();
  group.set_desired_members(1, {first_follower, second_follower, &spare});
  ASSERT_TRUE(group.wait_until([this] { return second_follower->get_status().converged_version() == 1; }));
  group.start(*leader);
  ASSERT_TRUE(group.wait_until([this] { return leader->get_status().role() == pb::ReplicaStatus::REMOVED; }));
  EXPECT_EQ(leader->get_status().dropped_entry_files_size(), 1);
}

TEST_F(LostEntriesTest, GroupWithoutALeaderSendsNoRemovalNotice) {
  first_follower->machine.crash();
  group.set_desired_members(1, {leader, second_follower, &spare});
  ASSERT_TRUE(group.wait_until([this] { return second_follower->get_status().converged_version() == 1; }));
  for (Server* server : {leader, &spare}) server->machine.crash();
  simulation.run_for(5s);
  group.start(*first_follower);
  const auto is_removed = [this] {
    return first_follower->get_status().role() == pb::ReplicaStatus::REMOVED;
  };
  EXPECT_FALSE(group.wait_until(is_removed));
  group.start_stopped_servers();
  EXPECT_TRUE(group.wait_until(is_removed));
}

TEST(HighWaterMarkTest, LaterTermReplacesTheCommittedIndex) {
  pb::HighWaterMark lost_mark;
  lost_mark.set_term(1);
  lost_mark.set_committed_index(100);
  pb::HighWaterMark revived_mark;
  revived_mark.set_term(2);
  revived_mark.set_committed_index(10);
  pb::HighWaterMark mark = lost_mark;
  EXPECT_TRUE(raft::raise_high_water_mark(mark, revived_mark));
  EXPECT_FALSE(raft::raise_high_water_mark(mark, lost_mark));
  EXPECT_EQ(mark.committed_index(), 10U);
}

}  // namespace
}  // namespace shoal::raft_test
