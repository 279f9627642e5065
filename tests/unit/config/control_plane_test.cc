// Tests of the whole control plane: production servers on the simulator.
#include <gtest/gtest.h>

#include "control/config/configuration.h"
#include "rpc/message_codec.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr int kFileCount = 40;

class ControlPlaneTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  ControlPlaneTest() {
    for (int index = 0; index < kFileCount; ++index) {
      test_bed_.create_file({kRootInodeId, std::to_string(index)}, S_IFREG, std::string(20 * kKiB, 'x'));
    }
  }

  static ClusterOptions make_options() {
    ClusterOptions options{.set_count = 3, .spare_count = 1};
    options.controller.replacement_delay = 10s;
    return options;
  }

  Result<pb::ConfigResponse> call(const std::function<void(pb::ConfigRequest&)>& fill_request) {
    pb::ConfigRequest request;
    fill_request(request);
    return simulation_.run_task(cluster_.get_admin().call(request));
  }

  void update_rebalance(bool is_paused, std::uint64_t max_bytes_per_second = 0) {
    ASSERT_TRUE(call([&](pb::ConfigRequest& request) {
      request.mutable_update_rebalance()->set_is_paused(is_paused);
      request.mutable_update_rebalance()->set_max_bytes_per_second(max_bytes_per_second);
    }));
  }

  // Returns once slow moves to a new set are recorded.
  void start_slow_growth() {
    for (int index = 0; index < 60; ++index) {
      test_bed_.create_file({kRootInodeId, fmt::format("large{}", index)}, S_IFREG,
                            std::string(kChunkSize, 'x'));
    }
    update_rebalance(false, 256 * kKiB);
    ASSERT_TRUE(simulation_.run_task(cluster_.add_servers(1, 0)));
    while (cluster_.fetch_status().moves().empty()) simulation_.run_for(20ms);
  }

  // Sends `request` to the configuration leader, once and unchanged.
  pb::ConfigResponse send_as(Role role, const pb::ConfigRequest& request) {
    const Address leader = cluster_.fetch_status().config_replica().leader().address();
    Transport& transport = simulation_.add_machine(fmt::format("caller{}", ++caller_count_), role)
                               .start_process()
                               .get_transport();
    const Result<Message> reply = simulation_.run_task(
        transport.call(leader, Channel::kDefault, Service::kConfig, encode_message(request), 1s));
    return *decode_body<pb::ConfigResponse>(reply->body);
  }

  std::string export_backup() { return *simulation_.run_task(cluster_.get_admin().export_backup()); }
  VolumeLayout fetch_layout() { return *simulation_.run_task(cluster_.get_admin().fetch_layout()); }

  void erase_store() {
    for (Node* node : cluster_.list_config_nodes()) {
      node->machine.crash();
      node->machine.get_disk_image() = {};
      cluster_.start_node(*node);
    }
  }

  void restore_store(const std::string& backup) {
    erase_store();
    ASSERT_TRUE(call([&](pb::ConfigRequest& request) { request.set_restore_backup(backup); }));
  }

  int count_servers(pb::ServerStatus::State state) {
    return std::ranges::count(cluster_.fetch_status().servers(), state, &pb::ServerStatus::state);
  }

  void expect_balanced_and_intact(int set_count) {
    const pb::ClusterStatus status = cluster_.wait_until_healthy();
    ASSERT_EQ(status.sets_size(), set_count);
    for (const pb::SetStatus& set : status.sets())
      EXPECT_NEAR(set.slot_count(), 1.0 * kSlotCount / set_count, 1);
    test_bed_.verify_history();
    cluster_.expect_clean_fsck();
  }

  // Stores 512 KiB on `set_id` in each of `directory_count` new directories, whether they are narrow or wide.
  void fill_set(SetId set_id, int directory_count) {
    while (directory_count > 0) {
      const InodeId directory_id = test_bed_.create_unrecorded_directory();
      if (test_bed_.find_owner(get_slot(directory_id)) != set_id) continue;
      --directory_count;
      ASSERT_TRUE(simulation_.run_task(test_bed_.get_client().create(
          test_bed_.find_name_on_set(directory_id, set_id),
          {.mode = S_IFREG | 0644, .content = Bytes(std::string(512 * kKiB, 'x'))})));
    }
    simulation_.run_for(2s);
  }

  void expect_stored_bytes_within(std::uint64_t max_difference) {
    const pb::ClusterStatus status = cluster_.fetch_status();
    const auto [emptiest, fullest] = std::ranges::minmax(status.sets(), {}, &pb::SetStatus::stored_bytes);
    EXPECT_LE(fullest.stored_bytes() - emptiest.stored_bytes(), max_difference);
  }

  Simulation simulation_{GetParam()};
  TestBed test_bed_{simulation_, make_options()};
  Cluster& cluster_ = test_bed_.get_cluster();
  int caller_count_ = 0;
};

TEST_P(ControlPlaneTest, GrowthMovesSlotsOnlyToTheNewSetsAcrossLeaderCrashes) {
  const VolumeLayout old_layout = fetch_layout();
  ASSERT_TRUE(simulation_.run_task(cluster_.add_servers(2, 0)));
  for (int crash_count = 0; crash_count < 5; ++crash_count) {
    simulation_.run_for(simulation_.get_random().generate_duration(0ms, 300ms));
    Node& leader = *cluster_.find_node(cluster_.fetch_status().config_replica().leader().address());
    leader.machine.lose_power();
    cluster_.start_node(leader);
  }
  expect_balanced_and_intact(5);
  const VolumeLayout layout = fetch_layout();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const SlotOwner& owner = layout.get_slot_map().find_owner(slot);
    ASSERT_TRUE(owner.set_id > 3 || owner == old_layout.get_slot_map().find_owner(slot)) << slot;
  }
}

TEST_P(ControlPlaneTest, UnevenBytesAreLeveledAfterTheDelayAndThenNothingMoves) {
  fill_set(1, 18);
  const std::uint64_t layout_version = fetch_layout().get_version();
  simulation_.run_for(10s);
  EXPECT_EQ(fetch_layout().get_version(), layout_version);
  simulation_.run_for(60s);
  expect_stored_bytes_within(kMiB);
  const std::uint64_t level_layout_version = fetch_layout().get_version();
  simulation_.run_for(100s);
  EXPECT_EQ(fetch_layout().get_version(), level_layout_version);
  expect_balanced_and_intact(3);
}

TEST_P(ControlPlaneTest, SecondLevelingWaitsTwiceAsLong) {
  fill_set(1, 18);
  simulation_.run_for(70s);
  fill_set(2, 18);
  const std::uint64_t layout_version = fetch_layout().get_version();
  simulation_.run_for(45s);
  EXPECT_EQ(fetch_layout().get_version(), layout_version);
  simulation_.run_for(60s);
  expect_stored_bytes_within(kMiB);
}

TEST_P(ControlPlaneTest, SetWithoutALeaderDoesNotRestartTheLevelingDelay) {
  fill_set(1, 18);
  const std::uint64_t layout_version = fetch_layout().get_version();
  simulation_.run_for(15s);
  for (Node* node : cluster_.list_members(3)) node->machine.crash();
  simulation_.run_for(7s);
  cluster_.start_all_nodes();
  simulation_.run_for(20s);
  EXPECT_GT(fetch_layout().get_version(), layout_version);
}

TEST_P(ControlPlaneTest, GrowthTakesTheBytesOfTheFullestSet) {
  for (const SetId set_id : {1, 1, 2, 3}) fill_set(set_id, 6);
  ASSERT_TRUE(simulation_.run_task(cluster_.add_servers(1, 0)));
  cluster_.wait_until_healthy();
  simulation_.run_for(5s);
  expect_stored_bytes_within(3 * kMiB / 2);
  expect_balanced_and_intact(4);
}

TEST_P(ControlPlaneTest, DryRunReturnsThePlanAndChangesNothing) {
  const std::uint64_t version = cluster_.fetch_status().config_version();
  const Result<pb::ConfigResponse> response = call([](pb::ConfigRequest& request) {
    request.set_dry_run(true);
    request.mutable_drain_set()->set_set_id(2);
  });
  EXPECT_NEAR(response->plan().moved_slot_count(), kSlotCount / 3.0, 1);
  EXPECT_EQ(cluster_.fetch_status().config_version(), version);
}

TEST_P(ControlPlaneTest, RateLimitHoldsForMovesSmallerThanOneBatchUntilItIsRemoved) {
  update_rebalance(false, 16);
  ASSERT_TRUE(simulation_.run_task(
      cluster_.drain_set(fetch_layout().get_slot_map().find_owner(get_slot(kRootInodeId)).set_id)));
  simulation_.run_for(60s);
  EXPECT_GT(cluster_.fetch_status().remaining_slot_count(), 0);
  update_rebalance(false, 0);
  simulation_.run_for(10s);
  EXPECT_EQ(cluster_.fetch_status().remaining_slot_count(), 0);
  expect_balanced_and_intact(2);
}

TEST_P(ControlPlaneTest, PausedRebalanceMakesNoProgressUntilResumed) {
  start_slow_growth();
  update_rebalance(true);
  simulation_.run_for(5s);
  const pb::ClusterStatus paused = cluster_.fetch_status();
  simulation_.run_for(30s);
  EXPECT_GT(paused.remaining_slot_count(), 0);
  EXPECT_EQ(cluster_.fetch_status().remaining_slot_count(), paused.remaining_slot_count());
  update_rebalance(false);
  expect_balanced_and_intact(4);
}

TEST_P(ControlPlaneTest, DrainedSetIsRemovedAndItsServersFormANewOne) {
  ASSERT_TRUE(simulation_.run_task(cluster_.drain_set(1)));
  expect_balanced_and_intact(2);
  simulation_.run_for(5s);
  EXPECT_EQ(count_servers(pb::ServerStatus::SPARE), 4);
  ASSERT_TRUE(simulation_.run_task(cluster_.add_set_from_spares()));
  expect_balanced_and_intact(3);
  EXPECT_EQ(cluster_.fetch_status().sets(2).id(), 4);
}

TEST_P(ControlPlaneTest, DeadServerIsReplacedAndReturnsAsASpare) {
  Node& node = *cluster_.find_leader(2);
  node.machine.lose_power();
  simulation_.run_for(3s);
  EXPECT_EQ(cluster_.fetch_status().sets(1).health(), pb::SetStatus::DEGRADED);
  expect_balanced_and_intact(3);
  cluster_.start_node(node);
  simulation_.run_for(5s);
  EXPECT_EQ(node.get_replica_status().role(), pb::ReplicaStatus::UNASSIGNED);
  EXPECT_EQ(count_servers(pb::ServerStatus::SPARE), 1);
}

TEST_P(ControlPlaneTest, RemovedLeaderIsReplacedAndErased) {
  Node& node = *cluster_.find_leader(1);
  ASSERT_TRUE(
      call([&](pb::ConfigRequest& request) { request.mutable_remove_server()->set_server_name(node.name); }));
  expect_balanced_and_intact(3);
  simulation_.run_for(5s);
  EXPECT_EQ(node.get_replica_status().role(), pb::ReplicaStatus::UNASSIGNED);
  EXPECT_EQ(count_servers(pb::ServerStatus::REMOVED), 1);
}

TEST_P(ControlPlaneTest, OneOfConcurrentChangesWins) {
  EXPECT_EQ(simulation_.run_task(cluster_.race_changes(cluster_.fetch_status().config_version())), 1);
}

TEST_P(ControlPlaneTest, RepeatedRequestTakesEffectOnce) {
  pb::ConfigRequest request;
  request.set_request_id(1);
  request.mutable_update_rebalance()->set_is_paused(true);
  const std::uint64_t version = send_as(Role::kAdministrator, request).config_version();
  update_rebalance(false);
  EXPECT_EQ(send_as(Role::kAdministrator, request).config_version(), version);
  EXPECT_FALSE(cluster_.fetch_status().volume().rebalance().is_paused());
}

TEST_P(ControlPlaneTest, EachRequestNeedsItsRole) {
  pb::ConfigRequest request;
  request.mutable_drain_set()->set_set_id(1);
  for (const Role role : {Role::kReadOnlyClient, Role::kRootSquashClient, Role::kClient, Role::kServer}) {
    EXPECT_EQ(get_error_code(send_as(role, request).outcome()), ErrorCode::kAccessDenied);
  }
  request.mutable_heartbeat();
  EXPECT_EQ(get_error_code(send_as(Role::kAdministrator, request).outcome()), ErrorCode::kAccessDenied);
  EXPECT_EQ(get_error_code(send_as(Role::kServer, request).outcome()), ErrorCode::kInvalidArgument);
}

TEST_P(ControlPlaneTest, LayoutChangeIsPushedOnceToEachServer) {
  update_rebalance(true);
  std::map<Address, int> push_counts;
  simulation_.get_network().set_filter([&](const simulator::Packet& packet) {
    if (packet.type == simulator::PacketType::kPush && packet.service == Service::kNode) {
      ++push_counts[packet.get_destination()];
    }
    return Duration::zero();
  });
  ASSERT_TRUE(simulation_.run_task(cluster_.add_servers(1, 0)));
  simulation_.run_for(10ms);
  const std::uint64_t layout_version = cluster_.fetch_status().layout_version();
  for (const Node* node : cluster_.list_storage_nodes()) {
    EXPECT_EQ(node->storage_server->get_status().layout_version(), layout_version);
  }
  simulation_.run_for(5s);
  for (const Node* node : cluster_.list_storage_nodes()) EXPECT_EQ(push_counts[node->get_address()], 1);
  simulation_.get_network().set_filter(nullptr);
}

TEST_P(ControlPlaneTest, ServersRestartAndServeNewClientsWithoutTheStore) {
  ASSERT_TRUE(simulation_.run_task(cluster_.add_servers(1, 0)));
  cluster_.wait_until_healthy();
  for (Node* node : cluster_.list_nodes()) node->machine.lose_power();
  for (Node* node : cluster_.list_storage_nodes()) cluster_.start_node(*node);
  Client& client = test_bed_.connect_client("new-client").client;
  for (int index = 0; index < kFileCount; ++index) {
    EXPECT_TRUE(simulation_.run_task(client.lookup({kRootInodeId, std::to_string(index)})));
  }
  EXPECT_GT(simulation_.run_task(client.get_usage())->total_bytes(), 0);
}

TEST_P(ControlPlaneTest, EmptyStoreNeitherErasesNorReusesServers) {
  erase_store();
  simulation_.run_for(30s);
  EXPECT_EQ(call([](pb::ConfigRequest& request) { request.mutable_create_volume(); }).code(),
            ErrorCode::kNotPermitted);
  EXPECT_EQ(call([](pb::ConfigRequest& request) { request.set_restore_backup("damaged"); }).code(),
            ErrorCode::kCorruption);
  test_bed_.verify_history();
}

TEST_P(ControlPlaneTest, OldBackupAdoptsLaterGrowthDrainAndReplacement) {
  const std::string backup = export_backup();
  cluster_.destroy_node(*cluster_.find_leader(2));
  simulation_.run_for(15s);
  ASSERT_TRUE(simulation_.run_task(cluster_.add_servers(2, 0)));
  ASSERT_TRUE(simulation_.run_task(cluster_.drain_set(1)));
  cluster_.wait_until_healthy();
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    const std::uint64_t version = cluster_.fetch_status().config_version();
    const auto slots_by_owner = fetch_layout().get_slot_map().group_by_owner(kAllSlots);
    restore_store(backup);
    expect_balanced_and_intact(4);
    EXPECT_GE(cluster_.fetch_status().layout_version(), get_next_generation(version));
    EXPECT_EQ(fetch_layout().get_slot_map().group_by_owner(kAllSlots), slots_by_owner);
  }
  ASSERT_TRUE(simulation_.run_task(cluster_.add_servers(1, 0)));
  expect_balanced_and_intact(5);
}

TEST_P(ControlPlaneTest, RestoreFinishesTheMovesInProgress) {
  const std::string early_backup = export_backup();
  start_slow_growth();
  const std::string late_backup = export_backup();
  simulation_.run_for(simulation_.get_random().generate_duration(0s, 5s));
  ASSERT_FALSE(cluster_.fetch_status().moves().empty());
  restore_store(GetParam() % 2 == 0 ? early_backup : late_backup);
  expect_balanced_and_intact(4);
}

TEST_P(ControlPlaneTest, RestoreWaitsForEverySet) {
  const std::string backup = export_backup();
  for (Node* node : cluster_.list_members(3)) node->machine.crash();
  restore_store(backup);
  simulation_.run_for(30s);
  EXPECT_EQ(simulation_.run_task(cluster_.drain_set(1)).code(), ErrorCode::kWouldBlock);
  cluster_.start_all_nodes();
  expect_balanced_and_intact(3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ControlPlaneTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace shoal::simulation
