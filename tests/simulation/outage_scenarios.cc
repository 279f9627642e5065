#include "simulation/failure.h"
#include "simulation/operation_executor.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

ClusterOptions generate_options(Simulation& simulation, std::size_t set_count, std::size_t spare_count = 0) {
  ClusterOptions options = ClusterOptions::generate(simulation.get_random());
  options.set_count = set_count;
  options.spare_count = spare_count;
  return options;
}

// Returns while operations are in progress.
void start_load(TestBed& test_bed) {
  Simulation& simulation = test_bed.get_simulation();
  test_bed.run_burst(15);
  test_bed.get_driver().start_burst(30);
  simulation.run_for(simulation.get_random().generate_duration(0ms, 30ms));
}

Node& choose_member(TestBed& test_bed, SetId set_id) {
  const NodeList members = test_bed.get_cluster().list_members(set_id);
  return *test_bed.get_simulation().get_random().choose_element(members);
}

void run_destroyed_replicas(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 3, 3));
  start_load(test_bed);
  for (const SetId set_id : {1, 2, 3}) Cluster::destroy_node(choose_member(test_bed, set_id));
  test_bed.verify_convergence();
  for (const SetId set_id : {1, 2, 3}) {
    expect_true(test_bed.get_cluster().list_members(set_id).size() == 3, "set {} did not get a spare",
                set_id);
  }
}

// With kRecovers, a recovery covers the confirmed sets. Otherwise no client may be evicted.
template <bool kRecovers>
void run_power_loss_two_return(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 3));
  Cluster& cluster = test_bed.get_cluster();
  start_load(test_bed);
  const NodeList absent_nodes{&choose_member(test_bed, 1), &choose_member(test_bed, 2),
                              &choose_member(test_bed, 3), cluster.list_config_nodes().front()};
  for (Node* node : cluster.list_nodes()) node->machine.lose_power();
  for (Node* node : cluster.list_nodes()) {
    if (std::ranges::count(absent_nodes, node) == 0) cluster.start_node(*node);
  }
  simulation.run_for(30s);
  const std::size_t waiting_count = simulation.run_task(cluster.confirm_disks()).size();
  expect_true(waiting_count == absent_nodes.size(), "only {} groups waited for their third member",
              waiting_count);
  if (kRecovers) {
    cluster.allows_recovery = true;
    pb::ConfigRequest request;
    request.mutable_start_recovery();
    expect_value(simulation.run_task(cluster.get_admin().call(request)), "starting a recovery");
  }
  test_bed.run_burst(10);
  test_bed.wait_for_recovery();  // No loss is accepted, so the recovery must mark no file.
  test_bed.verify_history();
  cluster.start_all_nodes();
  test_bed.verify_convergence();
}

// An initial member is down from before its set is bootstrapped until another initial member is destroyed.
// Its disk therefore belongs to no group, although the set needs its vote.
void recover_with_late_member(TestBed& test_bed, Node& late_node, SetId set_id) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  Cluster::destroy_node(choose_member(test_bed, set_id));
  simulation.run_for(3s);
  cluster.start_node(late_node);
  simulation.run_for(10s);
  expect_true(late_node.get_replica_status().group_id() == kNoSet, "{} has joined set {}", late_node.name,
              set_id);
  const pb::ClusterStatus status = cluster.fetch_status();
  expect_true(std::ranges::any_of(status.sets().rbegin()->members(), &pb::MemberStatus::is_unproven),
              "the status does not show the unproven member of set {}", set_id);
  const std::vector<WaitingGroup> groups = simulation.run_task(cluster.confirm_disks());
  expect_true(groups.size() == 1 && groups.front().confirmed_names == std::vector{late_node.name},
              "the disk of {} was not confirmed", late_node.name);
  expect_value(simulation.run_task(cluster.add_servers(0, 1)), "adding a spare");
  test_bed.verify_convergence();
}

// The set holds all of the volume's data at the fault.
void run_late_initial_member(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation, 1);
  options.has_late_member = true;
  TestBed test_bed(simulation, options);
  test_bed.run_burst(15);
  recover_with_late_member(test_bed, *test_bed.get_cluster().list_storage_nodes().front(), 1);
}

void run_late_member_of_added_set(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1, 3));
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(15);
  NodeList spares = cluster.list_members(kNoSet);
  std::erase_if(spares, [](const Node* node) { return node->is_config_server; });
  Node& late_node = *simulation.get_random().choose_element(spares);
  late_node.machine.lose_power();
  expect_value(simulation.run_task(cluster.add_set_from_spares()), "growth");
  while (cluster.fetch_status().sets(1).health() != pb::SetStatus::DEGRADED) {
    expect_true(simulation.now() < 10min, "two initial members did not initialize their set");
    simulation.run_for(100ms);
  }
  recover_with_late_member(test_bed, late_node, 2);
}

// Only the freeing of segments flushes the index, and every machine loses power soon after a pass.
void run_power_loss_after_reclaim(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation, 1);
  options.storage.min_segment_bytes = options.storage.max_segment_bytes = 32 * kKiB;
  options.storage.max_retained_log_bytes = 32 * kKiB;
  options.storage.index_flush_log_bytes = kGiB;
  options.storage.reclaim_interval = 200ms;
  TestBed test_bed(simulation, options);
  for (int round_index = 0; round_index < 4; ++round_index) {
    test_bed.run_burst(20);
    simulation.run_for(simulation.get_random().generate_duration(0s, 5s));
    for (Node* node : test_bed.get_cluster().list_nodes()) node->machine.lose_power();
    test_bed.get_cluster().start_all_nodes();
  }
  test_bed.verify_convergence();
}

// The leader keeps its clients and loses its followers, which another client reaches.
void run_leader_without_majority(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1));
  Cluster& cluster = test_bed.get_cluster();
  simulator::Network& network = simulation.get_network();
  const ClientConnection minority_client = test_bed.connect_client("minority");
  const Operation lookup{.type = kLookup, .location = {kRootInodeId, "new"}};
  test_bed.wait_for_return(test_bed.start_operation(minority_client, lookup));
  const Node& leader = *cluster.find_leader(1);
  network.block_link("client0", leader.get_address());
  for (const Node* node : cluster.list_members(1)) {
    if (node == &leader) continue;
    network.block_link(leader.get_address(), node->get_address());
    network.block_link("minority", node->get_address());
  }
  const Operation& write = test_bed.start_operation(
      minority_client, {.type = kCreate, .location = {kRootInodeId, "refused"}, .file_type = S_IFREG});
  test_bed.create_file(lookup.location);
  const Operation& read = test_bed.start_operation(minority_client, lookup);
  simulation.run_for(20s);
  for (const Operation* operation : {&write, &read}) {
    expect_true(operation->is_indeterminate(), "a minority answered: {}", operation->describe());
  }
  network.heal();
  test_bed.wait_for_return(write);
  test_bed.wait_for_return(read);
  test_bed.verify_convergence();
}

// Adds a set and drains `drained_set_id`.
void replace_set(TestBed& test_bed, SetId drained_set_id) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  expect_value(simulation.run_task(cluster.drain_set(drained_set_id)), "draining a set");
  for (int second_count = 0; !cluster.fetch_status().is_balanced(); ++second_count) {
    expect_true(second_count < 240, "set {} was not drained", drained_set_id);
    simulation.run_for(1s);
  }
}

void run_server_with_old_layout(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2));
  Cluster& cluster = test_bed.get_cluster();
  start_load(test_bed);
  // Clients still reach it.
  const Address& address = cluster.find_leader(1)->get_address();
  for (const Node* node : cluster.list_nodes()) {
    simulation.get_network().block_link(node->get_address(), address);
    simulation.get_network().block_link(address, node->get_address());
  }
  replace_set(test_bed, 2);
  test_bed.run_burst(20);
  test_bed.verify_history();
  simulation.get_network().heal();
  test_bed.verify_convergence();
}

// When the client resumes, no set that it knows exists.
void run_paused_client(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2));
  start_load(test_bed);
  simulator::SimulatedEventLoop& loop =
      test_bed.get_driver().get_workers().front().machine.get_process().get_loop();
  loop.pause();
  for (const SetId set_id : {1, 2, 3}) {
    test_bed.get_driver().start_burst(20);
    replace_set(test_bed, set_id);
  }
  loop.resume();
  test_bed.verify_convergence();
}

void run_config_store_down(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2));
  Cluster& cluster = test_bed.get_cluster();
  start_load(test_bed);
  // A move may be in progress.
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  simulation.run_for(simulation.get_random().generate_duration(0s, 1500ms));
  for (Node* node : cluster.list_config_nodes()) node->machine.lose_power();
  test_bed.run_burst(10);
  simulation.run_for(5s);
  for (Node* node : cluster.list_storage_nodes()) {
    node->machine.lose_power();
    cluster.start_node(*node);
  }
  for (Worker& worker : test_bed.get_driver().get_workers()) test_bed.get_driver().restart_worker(worker);
  test_bed.run_burst(10);
  test_bed.verify_history();
  cluster.start_all_nodes();
  test_bed.verify_convergence();
}

enum class DiskLoss : std::uint8_t { kEmpty, kOldCopy, kOldSnapshot };

// Two of `group` commit `change`. Then one of them forgets it, and can reach only the third.
void forget_committed_change(TestBed& test_bed, NodeList group, DiskLoss loss,
                             absl::FunctionRef<void()> change) {
  Simulation& simulation = test_bed.get_simulation();
  simulator::Random& random = simulation.get_random();
  simulator::Network& network = simulation.get_network();
  std::ranges::rotate(group, group.begin() + random.generate_below(group.size()));
  Node& damaged_node = *group[0];
  simulator::DiskImage image;
  if (loss != DiskLoss::kEmpty) image = damaged_node.machine.get_disk_image().clone();
  if (loss == DiskLoss::kOldCopy) image.renew_identities(random);
  network.isolate(group[1]->get_address());
  change();
  damaged_node.machine.crash();
  damaged_node.machine.get_disk_image() = std::move(image);
  network.heal();
  network.isolate(group[2]->get_address());
  test_bed.get_cluster().start_node(damaged_node);
  test_bed.get_driver().start_burst(10);
  simulation.run_for(20s);
  network.heal();
}

template <DiskLoss kLoss>
void run_storage_disk_loss(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1));
  start_load(test_bed);
  forget_committed_change(test_bed, test_bed.get_cluster().list_members(1), kLoss,
                          [&] { test_bed.run_burst(20); });
  test_bed.verify_convergence();
}

template <DiskLoss kLoss>
void run_config_disk_loss(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1));
  Cluster& cluster = test_bed.get_cluster();
  start_load(test_bed);
  forget_committed_change(test_bed, cluster.list_config_nodes(), kLoss, [&] {
    expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  });
  test_bed.verify_convergence();
  expect_true(cluster.fetch_status().sets_size() == 2, "the configuration store lost the added set");
}

// A server comes back with the disk of a member that it has since replaced.
template <bool kIsConfigServer>
void run_copy_of_replaced_disk(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1));
  Cluster& cluster = test_bed.get_cluster();
  start_load(test_bed);
  const NodeList group = kIsConfigServer ? cluster.list_config_nodes() : cluster.list_members(1);
  Node& node = *simulation.get_random().choose_element(group);
  simulator::DiskImage image = node.machine.get_disk_image().clone();
  Cluster::erase_disk(node);
  cluster.start_node(node);
  simulation.run_for(10s);
  start_load(test_bed);
  node.machine.crash();
  node.machine.get_disk_image() = std::move(image);
  cluster.start_node(node);
  test_bed.verify_convergence();
}

// Every replica is damaged in turn, so the data survives only if the background scrub repairs each.
void run_flipped_bits(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation, 1);
  options.storage.scrub_interval = 5s;
  TestBed test_bed(simulation, options, {.namespace_client_count = 1, .publish_client_count = 3});
  test_bed.run_burst(20);
  for (Node* node : test_bed.get_cluster().list_members(1)) {
    node->is_damaged = true;
    for (int flip_count = 0; flip_count < 200; ++flip_count) {
      node->machine.get_disk_image().flip_random_bit(simulation.get_random(), "segments/");
    }
    if (simulation.get_random().generate_bool()) test_bed.verify_history();
    simulation.run_for(20s);
    test_bed.get_cluster().wait_until_healthy();
  }
  test_bed.verify_convergence();
}

// Writes more than the log retains, and waits until the log is cut.
void create_large_files(TestBed& test_bed) {
  Simulation& simulation = test_bed.get_simulation();
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  for (int index = 0; index < 6; ++index) {
    const Location location{directory_id, fmt::to_string(index)};
    const NewFile file{.content = Bytes(std::string(kChunkSize, 'x'))};
    expect_value(simulation.run_task(test_bed.get_client().create(location, file)), "creating a large file");
  }
  simulation.run_for(5s);
}

// A rebuild of several batches, from a source that keeps changing.
void run_rebuild_under_load(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation, 1);
  options.replica.rebuild_bytes_per_second = 8 * kMiB;
  TestBed test_bed(simulation, options);
  create_large_files(test_bed);
  Node& node = choose_member(test_bed, 1);
  Cluster::erase_disk(node);
  test_bed.get_cluster().start_node(node);
  for (int burst_count = 0; burst_count < 40; ++burst_count) {
    test_bed.run_burst(3);
    simulation.run_for(50ms);
  }
  test_bed.verify_convergence();
}

// One member lags and has no room for a second state. Before, during or after its discard another member is
// erased, and then the two that are left may lose power.
void run_discard_beside_lost_disk(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  ClusterOptions options = generate_options(simulation, 1);
  options.storage.max_retained_log_bytes = 32 * kKiB;
  TestBed test_bed(simulation, options);
  Cluster& cluster = test_bed.get_cluster();
  test_bed.get_driver().allow_error(ErrorCode::kNoSpace);
  test_bed.run_burst(10);
  NodeList members = cluster.list_members(1);
  std::ranges::rotate(members, members.begin() + random.generate_below(members.size()));
  Node& lagging_node = *members[0];
  simulation.get_network().isolate(lagging_node.get_address());
  create_large_files(test_bed);
  simulator::DiskConditions& disk = lagging_node.machine.get_disk_conditions();
  disk.capacity_bytes = lagging_node.machine.get_disk_image().get_used_bytes() + 2 * kChunkSize;
  simulation.get_network().heal();
  const auto has_discarded_state = [&] { return lagging_node.get_replica_status().last_index() == 0; };
  const bool is_erased_first = random.generate_bool();
  if (is_erased_first) Cluster::erase_disk(*members[1]);
  expect_true(simulation.run_until(has_discarded_state, 1min), "{} kept its state", lagging_node.name);
  simulation.run_for(random.generate_duration(0ms, 500ms));
  if (!is_erased_first) Cluster::erase_disk(*members[1]);
  for (Node* node : {members[0], members[2]}) {
    if (random.generate_bool()) node->machine.lose_power();
  }
  cluster.start_all_nodes();
  simulation.run_for(random.generate_duration(0s, 10s));
  disk.capacity_bytes = options.disk_capacity_bytes;
  // By then, a leader whose only follower has no proof of its disk has stepped down.
  simulation.run_for(3s);
  simulation.run_task(cluster.confirm_disks());
  test_bed.verify_convergence();
}

void run_full_disk(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation, simulation.get_random().generate_between(1, 2));
  options.disk_capacity_bytes = 24 * kMiB;
  TestBed test_bed(simulation, options);
  test_bed.get_driver().allow_error(ErrorCode::kNoSpace);
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  const NewFile file{.content = Bytes(std::string(100 * kKiB, 'x'))};
  const auto create_file = [&](std::size_t index) {
    return simulation.run_task(test_bed.get_client().create({directory_id, fmt::to_string(index)}, file));
  };
  std::size_t file_count = 0;
  Result<Attributes> result = create_file(file_count);
  for (; result; result = create_file(++file_count)) simulation.run_for(50ms);
  expect_code(result, ErrorCode::kNoSpace, "creating a file on a full disk");
  expect_true(file_count * file.content.size() > options.disk_capacity_bytes / 2, "only {} files fit",
              file_count);
  test_bed.run_burst(10);
  for (std::size_t index = 0; index < file_count; ++index) {
    expect_value(simulation.run_task(test_bed.get_client().unlink({directory_id, fmt::to_string(index)})),
                 "unlink on a full disk");
  }
  simulation.run_for(1min);
  test_bed.verify_convergence();
}

// Returns the time that a creation takes if `interrupt` is applied to the leader just before it.
Duration measure_stall(Simulation& simulation, absl::FunctionRef<void(Node&)> interrupt) {
  TestBed test_bed(simulation, generate_options(simulation, 1));
  start_load(test_bed);
  const Duration start_time = simulation.now();
  interrupt(*test_bed.get_cluster().find_leader(1));
  test_bed.create_file({kRootInodeId, "after"});
  const Duration stall = simulation.now() - start_time;
  test_bed.get_driver().wait_until_idle();
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
  return stall;
}

void run_failover(Simulation& simulation) {
  const Duration stall = measure_stall(simulation, [&simulation](Node& leader) {
    simulation.get_random().generate_bool() ? leader.machine.crash() : leader.machine.lose_power();
  });
  expect_true(stall < 1s, "failover took {} ms of virtual time", stall / 1ms);
}

// The lease of the killed leader bounds the stall, and clients add no polling interval to it.
void run_killed_leader(Simulation& simulation) {
  const Duration stall = measure_stall(simulation, [](Node& leader) { leader.machine.crash(); });
  expect_true(stall < 200ms, "failover after a kill took {} ms of virtual time", stall / 1ms);
}

// The follower has had no heartbeat since it installed its checkpoint.
void run_killed_leader_after_rebuild(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation, 1);
  options.storage.max_retained_log_bytes = 32 * kKiB;
  TestBed test_bed(simulation, options);
  Cluster& cluster = test_bed.get_cluster();
  Node& leader = *cluster.find_leader(1);
  NodeList followers = cluster.list_members(1);
  std::erase(followers, &leader);
  simulation.get_network().isolate(followers.front()->get_address());
  create_large_files(test_bed);
  test_bed.get_driver().start_burst(400);
  simulation.get_network().heal();
  for (const bool is_rebuilding : {true, false}) {
    expect_true(
        simulation.run_until(
            [&] { return followers.front()->get_replica_status().is_rebuilding() == is_rebuilding; }, 1min),
        "is_rebuilding did not become {}", is_rebuilding);
  }
  const Duration start_time = simulation.now();
  leader.machine.crash();
  expect_true(simulation.run_until([&] { return cluster.find_leader(1) != nullptr; }, 1min), "no leader");
  expect_true(simulation.now() - start_time < 200ms, "the election took {} ms of virtual time",
              (simulation.now() - start_time) / 1ms);
  cluster.start_all_nodes();
  test_bed.verify_convergence();
}

void run_planned_stop(Simulation& simulation) {
  const Duration stall = measure_stall(simulation, [](Node& leader) { Cluster::stop_node(leader, [] {}); });
  expect_true(stall < 50ms, "a planned stop stalled for {} ms of virtual time", stall / 1ms);
}

void run_concurrent_changes(Simulation& simulation) {
  Cluster cluster(simulation, generate_options(simulation, 1));
  simulation.run_for(5s);
  const std::size_t winner_count =
      simulation.run_task(cluster.race_changes(cluster.fetch_status().config_version()));
  expect_true(winner_count == 1, "{} of three conflicting changes succeeded", winner_count);
}

void run_open_unlinked_file(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1));
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "open"});
  test_bed.expect_success(
      {.type = kWrite, .inode_id = inode_id, .offset = kChunkSize - 2, .content = "data"});
  std::unique_ptr<OpenFile> file = test_bed.connect_client("holder").client.open_file(inode_id);
  test_bed.expect_success({.type = kUnlink, .location = {kRootInodeId, "open"}});
  simulation.run_for(simulation.get_random().generate_duration(0s, 40s));
  test_bed.get_cluster().find_leader(1)->machine.lose_power();
  test_bed.get_cluster().start_all_nodes();
  replace_set(test_bed, 1);
  simulation.run_for(1min);
  const Bytes content =
      expect_value(simulation.run_task(file->read(kChunkSize - 2, 8)), "reading an unlinked file");
  expect_true(content.view() == "data", "an unlinked file has wrong content");
  file = nullptr;
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"destroyed-replicas", run_destroyed_replicas},
                                   {"late-initial-member", run_late_initial_member},
                                   {"late-member-of-added-set", run_late_member_of_added_set},
                                   {"power-loss-two-return", run_power_loss_two_return<true>},
                                   {"power-loss-without-recovery", run_power_loss_two_return<false>},
                                   {"power-loss-after-reclaim", run_power_loss_after_reclaim},
                                   {"leader-without-majority", run_leader_without_majority},
                                   {"server-with-old-layout", run_server_with_old_layout},
                                   {"paused-client", run_paused_client},
                                   {"config-store-down", run_config_store_down},
                                   {"storage-empty-disk", run_storage_disk_loss<DiskLoss::kEmpty>},
                                   {"storage-old-copy", run_storage_disk_loss<DiskLoss::kOldCopy>},
                                   {"storage-old-snapshot", run_storage_disk_loss<DiskLoss::kOldSnapshot>},
                                   {"config-empty-disk", run_config_disk_loss<DiskLoss::kEmpty>},
                                   {"config-old-copy", run_config_disk_loss<DiskLoss::kOldCopy>},
                                   {"config-old-snapshot", run_config_disk_loss<DiskLoss::kOldSnapshot>},
                                   {"storage-replaced-disk", run_copy_of_replaced_disk<false>},
                                   {"config-replaced-disk", run_copy_of_replaced_disk<true>},
                                   {"flipped-bits", run_flipped_bits},
                                   {"rebuild-under-load", run_rebuild_under_load},
                                   {"discard-beside-lost-disk", run_discard_beside_lost_disk},
                                   {"full-disk", run_full_disk},
                                   {"failover", run_failover},
                                   {"killed-leader", run_killed_leader},
                                   {"killed-leader-after-rebuild", run_killed_leader_after_rebuild},
                                   {"planned-stop", run_planned_stop},
                                   {"concurrent-changes", run_concurrent_changes},
                                   {"open-unlinked-file", run_open_unlinked_file}};

}  // namespace
}  // namespace shoal::simulation
