#include <gmock/gmock.h>

#include "group_fixture.h"
#include "storage/index/key_checksum.h"
#include "support/index_records.h"

namespace shoal::raft_test {
namespace {

using testing::HasSubstr;

class DivergenceTest : public GroupFixture {
 protected:
  // The spare replaces the diverged member.
  void TearDown() override {
    std::vector<Server*> members{leader, first_follower, second_follower};
    std::ranges::replace_if(members, has_diverged, &spare);
    ASSERT_LE(std::ranges::count(members, &spare), 1);
    group.set_desired_members(1, members);
    GroupFixture::TearDown();
  }

  static bool has_diverged(const Server* server) {
    return server->is_running() && server->get_status().role() == pb::ReplicaStatus::DIVERGED;
  }
  [[nodiscard]] bool wait_for_divergence(const Server* server) {
    return group.wait_until([server] { return has_diverged(server); }, 10s);
  }
  void restart_server(Server& server) {
    simulation.run_for(100ms);
    server.machine.crash();
    group.start(server);
    simulation.run_for(5s);
  }

  void rebuild_server(Server& server) {
    server.machine.crash();
    group.write_commands(100, 16 * kKiB);
    simulation.run_for(5s);
    group.start(server);
    simulation.run_for(10s);
    ASSERT_GT(server.get_status().rebuilt_bytes(), 0U);
  }

  // The second follower is down, so `wrong_server` and the other member each have one vote.
  void expect_dispute_until_third_member_returns(Server* wrong_server) {
    second_follower->machine.crash();
    wrong_server->state_machine->stray_value = 1;
    group.write_commands(1);
    simulation.run_for(8s);
    for (Server* server : {leader, first_follower}) {
      EXPECT_FALSE(has_leader_within(20s));
      EXPECT_TRUE(server->get_status().is_disputed());
      EXPECT_FALSE(has_diverged(server));
      restart_server(*server);
    }
    EXPECT_FALSE(has_leader_within(20s));
    group.start(*second_follower);
    EXPECT_TRUE(wait_for_divergence(wrong_server));
    group.write_commands(1);
  }
};

TEST_F(DivergenceTest, CopyOfADivergedFollowerGetsNoVote) {
  group.write_commands(100, 16 * kKiB);
  simulation.run_for(5s);
  // The follower with the lesser id is the first source of a rebuild.
  if (first_follower->member_id > second_follower->member_id) std::swap(first_follower, second_follower);
  for (auto& [name, index] : first_follower->machine.get_disk_image().get_indexes()) {
    ASSERT_TRUE(write_index_value(*index, "stray", "value"));
    // A source whose keys differ from its key checksum would refuse the copy.
    Result<storage::KeyChecksum> checksum = storage::load_key_checksum(*index);
    ASSERT_TRUE(checksum);
    checksum->add_key("stray", storage::get_stored_checksum(index->get("stray")->value()));
    ASSERT_TRUE(write_index_value(*index, storage::kKeyChecksumKey, storage::encode_key_checksum(*checksum)));
  }
  leader->replica->set_desired_members(
      1, {leader->get_member(), first_follower->get_member(), spare.get_member()});
  EXPECT_TRUE(wait_for_divergence(first_follower));
  EXPECT_TRUE(wait_for_divergence(&spare));
  EXPECT_EQ(second_follower->get_status().role(), pb::ReplicaStatus::FOLLOWER);
  Group::erase_disk(spare);
  group.start(spare);
  group.set_desired_members(2, {leader, second_follower, &spare});
}

TEST_F(DivergenceTest, RebuiltVoterHasAVoteOnceItIsVerified) {
  rebuild_server(*second_follower);
  leader->state_machine->stray_value = 1;
  group.write_commands(1);
  EXPECT_TRUE(wait_for_divergence(leader));
}

TEST_F(DivergenceTest, StatusShowsAChecksumMismatchUntilTheComparisonEnds) {
  first_follower->state_machine->stray_value = 1;
  group.write_commands(1);
  EXPECT_TRUE(group.wait_until([this] { return leader->get_status().has_checksum_mismatch(); }));
  EXPECT_TRUE(wait_for_divergence(first_follower));
  EXPECT_FALSE(leader->get_status().has_checksum_mismatch());
  group.write_commands(1);
}

TEST_F(DivergenceTest, SpareDoesNotDecideADispute) {
  second_follower->machine.crash();
  leader->state_machine->stray_value = 1;
  group.write_commands(1);
  ASSERT_TRUE(group.wait_until([this] { return first_follower->get_status().is_disputed(); }));
  group.set_desired_members(1, {leader, first_follower, &spare});
  simulation.run_for(1min);
  EXPECT_TRUE(first_follower->get_status().is_disputed());
  EXPECT_FALSE(has_diverged(leader) || has_diverged(first_follower));
  group.set_desired_members(2, {first_follower, second_follower, &spare});
  group.start(*second_follower);
  EXPECT_TRUE(wait_for_divergence(leader));
}

TEST_F(DivergenceTest, FollowerWithOtherWritesStaysOutOfServiceAndKeepsItsLog) {
  first_follower->state_machine->stray_value = 1;
  group.write_commands(1);
  ASSERT_TRUE(wait_for_divergence(first_follower));
  const LogIndex last_index = first_follower->get_status().last_index();
  group.write_commands(5);
  restart_server(*first_follower);
  EXPECT_THAT(first_follower->get_status().divergence(), HasSubstr("digest"));
  EXPECT_EQ(first_follower->get_status().last_index(), last_index);
  EXPECT_EQ(leader->get_status().checksum_mismatch_count(), 1U);
}

TEST_F(DivergenceTest, LeaderInTheMinorityTakesItselfOutOfService) {
  leader->state_machine->stray_value = 1;
  group.write_commands(1);
  ASSERT_TRUE(wait_for_divergence(leader));
  EXPECT_FALSE(leader->replica->has_leader_lease());
  group.write_commands(1);
}

TEST_F(DivergenceTest, LeaderInTheMinorityServesNothingDuringTheComparison) {
  leader->state_machine->stray_value = 1;
  group.write_commands(1);
  ASSERT_TRUE(group.wait_until([this] { return leader->replica->has_diverged(); }));
  EXPECT_EQ(leader->get_status().role(), pb::ReplicaStatus::LEADER);
  EXPECT_TRUE(wait_for_divergence(leader));
}

TEST_F(DivergenceTest, LeaderInTheMajorityServesDuringTheComparison) {
  first_follower->state_machine->stray_value = 1;
  group.write_commands(1);
  EXPECT_FALSE(group.wait_until([this] { return leader->replica->has_diverged(); }, 5s));
  EXPECT_TRUE(has_diverged(first_follower));
}

TEST_F(DivergenceTest, ComparisonFindsADifferenceThatNoWriteShows) {
  for (auto& [name, index] : leader->machine.get_disk_image().get_indexes())
    ASSERT_TRUE(write_index_value(*index, "stray", "value"));
  EXPECT_FALSE(simulation.run_task(leader->replica->compare_replicas(/*scrub=*/false))->is_consistent());
  EXPECT_TRUE(has_diverged(leader));
}

TEST_F(DivergenceTest, ThirdMemberDecidesADisputeAgainstTheLeader) {
  expect_dispute_until_third_member_returns(leader);
}

TEST_F(DivergenceTest, ThirdMemberDecidesADisputeAgainstTheFollower) {
  expect_dispute_until_third_member_returns(first_follower);
}

TEST_F(DivergenceTest, UnknownCommandStopsAMemberUntilItsReleaseKnowsIt) {
  constexpr std::uint32_t kKey = 99;
  group.on_start = [](Server& server) { server.state_machine->unknown_key = std::uint32_t{kKey}; };
  restart_server(*first_follower);
  const LogIndex applied_index = first_follower->get_status().applied_index();
  ASSERT_TRUE(simulation.run_task(group.write(*leader, kKey)));
  ASSERT_TRUE(wait_for_divergence(first_follower));
  EXPECT_EQ(first_follower->get_status().applied_index(), applied_index);
  restart_server(*first_follower);
  EXPECT_THAT(first_follower->get_status().divergence(), HasSubstr("unknown"));

  group.on_start = nullptr;
  restart_server(*first_follower);
  EXPECT_TRUE(becomes_healthy());
  EXPECT_EQ(first_follower->state_machine->get_counter(kKey), 1U);
}

TEST_F(DivergenceTest, MemberWhoseCommittedEntryWasOverwrittenKeepsIt) {
  disabled_safety_rule = SafetyRule::kRequireProofOfDisk;
  second_follower->machine.crash();
  simulator::DiskImage image = first_follower->machine.get_disk_image().clone();
  group.write_commands(5);
  const LogIndex applied_index = leader->get_status().applied_index();
  network.isolate(leader->get_address());
  first_follower->machine.crash();
  first_follower->machine.get_disk_image() = std::move(image);
  group.start_stopped_servers();
  simulation.run_for(5s);
  network.heal();
  ASSERT_TRUE(wait_for_divergence(leader));
  EXPECT_THAT(leader->get_status().divergence(), HasSubstr("conflicts"));
  EXPECT_EQ(leader->get_status().applied_index(), applied_index);
}

}  // namespace
}  // namespace shoal::raft_test
