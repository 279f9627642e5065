#include "group_fixture.h"
#include "proto/raft_protocol.pb.h"
#include "rpc/message_codec.h"

namespace shoal::raft_test {
namespace {

constexpr std::size_t kPayloadSize = 16 * kKiB;

class RebuildTest : public GroupFixture {
 protected:
  RebuildTest() { group.replica_options.rebuild_bytes_per_second = 128 * kKiB; }

  // Returns with about a quarter of the checkpoint's 16 blobs transferred.
  void start_rebuild() {
    first_follower->machine.crash();
    group.write_commands(100, kPayloadSize);
    simulation.run_for(5s);
    group.start(*first_follower);
    ASSERT_TRUE(group.wait_until([this] { return get_rebuilt_bytes() > 4 * kPayloadSize; }));
  }
  [[nodiscard]] std::uint64_t get_rebuilt_bytes() const {
    return first_follower->get_status().rebuilt_bytes();
  }
};

TEST_F(RebuildTest, RebuildUnderLoadIsThrottled) {
  start_rebuild();
  const Duration start_time = simulation.now();
  group.write_commands(50);
  EXPECT_TRUE(becomes_healthy());
  EXPECT_GT(simulation.now() - start_time, 1s);
}

TEST_F(RebuildTest, RebuildFromSeveralIndexesIsDetected) {
  disabled_safety_rule = SafetyRule::kRebuildFromOneIndex;
  start_rebuild();
  group.write_commands(50);
  EXPECT_NE(group.check_convergence(), "");
}

TEST_F(RebuildTest, RebuildResumesAfterAPartition) {
  start_rebuild();
  network.isolate(first_follower->get_address());
  simulation.run_for(3s);
  network.heal();
  std::uint64_t previous_bytes = 0;
  EXPECT_TRUE(group.wait_until([&] {
    EXPECT_LE(std::exchange(previous_bytes, get_rebuilt_bytes()), get_rebuilt_bytes());
    return group.is_healthy();
  }));
}

TEST_F(RebuildTest, RebuildStartsAgainWhenItsSourceRestarts) {
  start_rebuild();
  second_follower->machine.crash();
  group.start(*second_follower);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(RebuildTest, RebuildSoonLeavesADeadSource) {
  start_rebuild();
  second_follower->machine.crash();
  EXPECT_TRUE(group.wait_until([this] { return first_follower->get_status().applied_index() > 100; }, 5s));
}

TEST_F(RebuildTest, RebuildStartsAgainAfterPowerLoss) {
  start_rebuild();
  first_follower->machine.lose_power();
  group.start(*first_follower);
  EXPECT_TRUE(becomes_healthy());
}

TEST_F(RebuildTest, LogIsRetainedBeyondItsLimitDuringARebuild) {
  start_rebuild();
  const LogIndex first_index = leader->engine->get_first_index();
  group.write_commands(100, kPayloadSize);
  simulation.run_for(1s);
  ASSERT_TRUE(first_follower->get_status().is_rebuilding());
  EXPECT_EQ(leader->engine->get_first_index(), first_index);
}

// The first follower lags, and its disk cannot hold two states.
class DiscardTest : public RebuildTest {
 protected:
  static constexpr std::size_t kLargePayloadSize = 256 * kKiB;

  void SetUp() override {
    RebuildTest::SetUp();
    group.write_commands(16, kLargePayloadSize);
    simulation.run_for(5s);
  }

  void start_with_full_disk() {
    first_follower->machine.crash();
    group.write_commands(16, kLargePayloadSize);
    simulation.run_for(5s);
    first_follower->machine.get_disk_conditions().capacity_bytes =
        first_follower->machine.get_disk_image().get_used_bytes() + 8 * kLargePayloadSize;
    group.start(*first_follower);
  }
  [[nodiscard]] bool has_discarded_state() const { return first_follower->get_status().last_index() == 0; }
  void wait_for_discard() {
    ASSERT_TRUE(group.wait_until([this] { return has_discarded_state(); }));
  }

  // The leader and the first follower must commit without the second.
  void expect_commit_without_second_follower() {
    ASSERT_TRUE(has_leader_within(2min));
    group.write_commands(1);
    EXPECT_FALSE(second_follower->is_running());
  }
};

TEST_F(DiscardTest, DiskTooSmallForTwoStatesDiscardsTheOldOne) {
  start_with_full_disk();
  bool was_discarded = false;
  bool was_out_of_space = false;
  EXPECT_TRUE(group.wait_until([&] {
    was_discarded |= has_discarded_state();
    was_out_of_space |= leader->replica->is_out_of_space();
    return was_discarded && group.is_healthy();
  }));
  EXPECT_FALSE(was_out_of_space);
}

TEST_F(DiscardTest, FormerLeaderWithLongUncommittedSuffixDiscardsItsState) {
  Server* const former_leader = leader;
  const LogIndex committed_index = former_leader->engine->get_last_index();
  network.isolate(former_leader->get_address());
  {
    TaskScope writes;
    for (std::uint32_t key = 0; key < 200; ++key) writes.spawn(group.write(*former_leader, key));
    ASSERT_TRUE(group.wait_until(
        [&] { return former_leader->engine->get_durable_index() >= committed_index + 100; }));
  }
  former_leader->machine.crash();
  network.heal();
  ASSERT_TRUE(has_leader_within(1min));
  first_follower = former_leader;
  start_with_full_disk();
  wait_for_discard();
  EXPECT_TRUE(group.wait_until([this] { return group.is_healthy(); }, 2min));
}

TEST_F(DiscardTest, StateIsKeptUntilTwoOtherMembersAreAvailable) {
  start_with_full_disk();
  network.isolate(second_follower->get_address());
  EXPECT_FALSE(group.wait_until([this] { return has_discarded_state(); }, 9min));
  network.heal();
  wait_for_discard();
  EXPECT_TRUE(group.wait_until([this] { return group.is_healthy(); }, 2min));
}

TEST_F(DiscardTest, GroupHealsFromItsLeaderIfTheThirdMemberStaysDown) {
  start_with_full_disk();
  second_follower->machine.lose_power();
  ASSERT_TRUE(group.wait_until([this] { return has_discarded_state(); }, 12min));
  simulation.run_for(1min);
  expect_commit_without_second_follower();
}

TEST_F(DiscardTest, MemberStillVotesAfterTheDiscard) {
  start_with_full_disk();
  wait_for_discard();
  second_follower->machine.lose_power();
  leader->machine.lose_power();
  group.start_and_confirm(*leader);
  expect_commit_without_second_follower();
}

TEST_F(DiscardTest, MemberStillVotesAfterTheDiscardAndAPowerLoss) {
  start_with_full_disk();
  wait_for_discard();
  for (Server* server : {leader, first_follower, second_follower}) server->machine.lose_power();
  for (Server* server : {leader, first_follower}) group.start_and_confirm(*server);
  expect_commit_without_second_follower();
}

TEST_F(DiscardTest, CandidateBehindTheDiscardedLogGetsNoVote) {
  const pb::ReplicaStatus status = first_follower->get_status();
  start_with_full_disk();
  wait_for_discard();
  for (Server* server : {leader, first_follower, second_follower}) server->machine.lose_power();
  group.start(*first_follower);
  simulation.run_for(1s);
  const auto is_pre_vote_granted = [&](LogIndex last_index) {
    pb::raft::Envelope request;
    request.set_group_id(kGroupId);
    request.set_sender_id(second_follower->member_id);
    request.set_recipient_id(first_follower->member_id);
    request.set_term(status.term());
    request.mutable_vote_request()->set_is_pre_vote(true);
    request.mutable_vote_request()->set_last_term(status.term());
    request.mutable_vote_request()->set_last_index(last_index);
    const Result<Message> reply = simulation.run_task(spare.machine.get_process().get_transport().call(
        first_follower->get_address(), Channel::kHeartbeat, Service::kRaft, encode_message(request), 1s));
    return decode_body<pb::raft::Envelope>(reply->body)->vote_reply().is_granted();
  };
  EXPECT_FALSE(is_pre_vote_granted(status.last_index() - 1));
  EXPECT_TRUE(is_pre_vote_granted(status.last_index()));
}

TEST_F(RebuildTest, DamagedBlobIsRepairedFromAPeer) {
  constexpr std::uint32_t kKey = 25;
  const Bytes payload = Group::create_payload(kKey, kPayloadSize);
  ASSERT_TRUE(simulation.run_task(group.write(*leader, kKey, kPayloadSize)));
  group.write_commands(100, kPayloadSize);
  simulation.run_for(5s);
  for (const auto& [path, node] : leader->machine.get_disk_image().get_entries()) {
    for (const std::uint64_t offset : node->content.list_data_block_offsets()) {
      std::string block(kDiskBlockSize, 0);
      node->content.read(offset, block);
      if (payload.view().starts_with(block)) node->content.flip_bit(offset, 0);
    }
  }
  const auto comparison = simulation.run_task(leader->replica->compare_replicas(/*scrub=*/true));
  EXPECT_TRUE(comparison->is_consistent()) << comparison->ShortDebugString();
  EXPECT_EQ(leader->engine->get_statistics().repair_count, 1U);
  EXPECT_EQ(
      *simulation.run_task(leader->engine->read_blob(KeyValueMachine::get_blob_key(kKey), 0, kPayloadSize)),
      payload);
}

}  // namespace
}  // namespace shoal::raft_test
