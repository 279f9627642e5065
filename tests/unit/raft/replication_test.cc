#include "base/runtime/async.h"
#include "group_fixture.h"
#include "raft/entries.h"
#include "rpc/message_codec.h"

namespace shoal::raft_test {
namespace {

class ReplicationTest : public GroupFixture {
 protected:
  std::vector<Status> write_concurrently(int command_count, std::size_t payload_size) {
    std::vector<Task<Status>> writes;
    writes.reserve(command_count);
    for (int index = 0; index < command_count; ++index)
      writes.push_back(group.write(*leader, 0, payload_size));
    return simulation.run_task(await_all(leader->get_loop(), std::move(writes)));
  }

  // An Append that the first follower would accept from a server.
  raft::wire::Envelope create_append() {
    raft::wire::Envelope envelope;
    envelope.set_group_id(kGroupId);
    envelope.set_sender_id(leader->member_id);
    envelope.set_recipient_id(first_follower->member_id);
    envelope.set_term(leader->replica->get_term());
    envelope.mutable_append();
    return envelope;
  }
  Result<Message> call_follower(Transport& transport, Message message) {
    return simulation.run_task(transport.call(first_follower->get_address(), Channel::kDefault,
                                              Service::kRaft, std::move(message), 1s));
  }
};

TEST_F(ReplicationTest, ConcurrentProposalsShareOneSyncAndFourMessages) {
  simulation.run_for(1s);
  int message_count = 0;
  network.set_filter([&message_count](const simulator::Packet& packet) {
    message_count += packet.connection->channel == Channel::kDefault ? 1 : 0;
    return 0ms;
  });
  const std::uint64_t sync_count = leader->get_status().sync_count();
  EXPECT_EQ(std::ranges::count(write_concurrently(100, 0), ErrorCode::kOk, &Status::code), 100);
  simulation.run_for(1s);
  EXPECT_EQ(leader->get_status().sync_count(), sync_count + 1);
  EXPECT_EQ(message_count, 4);
  EXPECT_EQ(first_follower->state_machine->get_sequence_number(), group.checker.get_floor());
}

TEST_F(ReplicationTest, DeferredCommandWaitsForTheNextSyncOrItsTimer) {
  auto deferred = leader->replica->propose(Command{.id = 1000}.encode(), {}, Urgency::kDeferred);
  simulation.run_for(100ms);
  EXPECT_FALSE(deferred.await_ready());
  group.write_commands(1);
  EXPECT_TRUE(deferred.await_ready());
  EXPECT_TRUE(simulation.run_task(group.write(*leader, 0, 0, Urgency::kDeferred), 250ms));
}

TEST_F(ReplicationTest, SmallCommandOvertakesQueuedBulkCommands) {
  const std::uint64_t start_count = group.checker.get_floor();
  for (int index = 0; index < 30; ++index) leader->machine.get_process().spawn(group.write(*leader, 0, kMiB));
  const auto result =
      simulation.run_task(leader->replica->propose(Command{.id = 1000}.encode(), {}, Urgency::kImmediate));
  EXPECT_EQ(std::any_cast<std::uint64_t>(*result), start_count + 3);
}

TEST_F(ReplicationTest, OverloadIsRefusedBeyondThePendingLimit) {
  const std::vector<Status> results = write_concurrently(60, kMiB);
  EXPECT_EQ(std::ranges::count(results, ErrorCode::kOk, &Status::code), 48);
  EXPECT_EQ(results.back().code(), ErrorCode::kUnavailable);
}

TEST_F(ReplicationTest, OversizedCommandIsRefused) {
  EXPECT_EQ(simulation.run_task(group.write(*leader, 0, kMaxMessageSize)).code(),
            ErrorCode::kInvalidArgument);
}

TEST_F(ReplicationTest, FollowerRefusesAndNamesTheLeader) {
  EXPECT_EQ(simulation.run_task(group.write(*first_follower, 0)).code(), ErrorCode::kNotLeader);
  EXPECT_EQ(first_follower->replica->get_leader_address(), leader->get_address());
}

TEST_F(ReplicationTest, FullFollowerMakesTheLeaderOutOfSpace) {
  EXPECT_FALSE(leader->replica->is_out_of_space());
  first_follower->machine.get_disk_conditions().capacity_bytes =
      first_follower->machine.get_disk_image().get_used_bytes();
  EXPECT_TRUE(group.wait_until([this] { return leader->replica->is_out_of_space(); }));
  first_follower->machine.get_disk_conditions() = {};
  EXPECT_TRUE(group.wait_until([this] { return !leader->replica->is_out_of_space(); }));
}

TEST_F(ReplicationTest, OnlyServersAreAnswered) {
  Transport& client =
      simulation.add_machine("client:1", Role::kAdministrator).start_process().get_transport();
  EXPECT_EQ(call_follower(client, encode_message(create_append())).code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(call_follower(spare.machine.get_process().get_transport(), encode_message(create_append())));
}

TEST_F(ReplicationTest, MalformedMessagesAreRefused) {
  Transport& transport = spare.machine.get_process().get_transport();
  EXPECT_FALSE(call_follower(transport, {Bytes("\xff\xff\xff"), {}}));
  raft::wire::Envelope envelope = create_append();
  envelope.mutable_append()->add_terms(envelope.term());
  envelope.mutable_append()->add_kinds(0);
  envelope.mutable_append()->add_checksums(0);
  envelope.mutable_append()->add_payload_counts(UINT32_MAX);
  EXPECT_FALSE(call_follower(transport, encode_message(envelope, {Bytes("command")})));
}

TEST_F(ReplicationTest, ComparisonReportsADeadMember) {
  second_follower->machine.crash();
  auto comparison = simulation.run_task(leader->replica->compare_replicas(/*scrub=*/false));
  EXPECT_FALSE(comparison->is_consistent());
  for (const pb::MemberDigest& digest : comparison->digests()) {
    EXPECT_EQ(digest.error().empty(), digest.member().id() != second_follower->member_id);
  }
}

TEST_F(ReplicationTest, QueuedBulkCommandIsNotAppendedAfterItsDeadline) {
  for (Server* server : {first_follower, second_follower})
    server->machine.get_disk_conditions() = {.min_latency = 100ms, .max_latency = 100ms};
  leader->machine.get_process().spawn(group.write(*leader, 0, 16 * kMiB));
  const LogIndex last_index = leader->engine->get_last_index();
  auto proposal =
      leader->replica->propose_before(leader->get_loop().now() + 10ms, Command{.id = 1000}.encode(),
                                      {Group::create_payload(0, 128 * kKiB)}, Urgency::kImmediate);
  ASSERT_EQ(leader->engine->get_last_index(), last_index);
  EXPECT_EQ(simulation.run_task(std::move(proposal)).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(leader->engine->get_last_index(), last_index);
}

class FollowerApplyTest : public GroupFixture {
 protected:
  // Returns how often the applied index of a follower has advanced, and its greatest lag in entries.
  std::pair<int, LogIndex> write_and_observe(int command_count, std::size_t payload_size) {
    const auto get_applied_index = [](const Server* server) {
      return server->engine->get_applied_position().index;
    };
    int batch_count = 0;
    LogIndex max_lag = 0;
    for (int count = 0; count < command_count; ++count) {
      const LogIndex previous_index = get_applied_index(first_follower);
      group.write_commands(1, payload_size);
      if (get_applied_index(first_follower) != previous_index) ++batch_count;
      max_lag = std::max(max_lag, get_applied_index(leader) - get_applied_index(first_follower));
    }
    return {batch_count, max_lag};
  }

  void SetUp() override {
    group.replica_options.minority_delay = 0s;
    GroupFixture::SetUp();
    for (Server& server : group.servers)
      server.machine.get_disk_conditions() = {.min_latency = 100us, .max_latency = 100us};
    simulation.run_for(1s);
  }
};

TEST_F(FollowerApplyTest, SmallEntriesApplyInBoundedBatches) {
  const auto [batch_count, max_lag] = write_and_observe(500, 0);
  EXPECT_LT(batch_count, 50);
  EXPECT_LT(max_lag, 70U);
}

TEST_F(FollowerApplyTest, BulkEntriesDoNotAccumulate) { EXPECT_LT(write_and_observe(20, kMiB).second, 4U); }

}  // namespace
}  // namespace shoal::raft_test
