#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr SetId kSetId = 1;
// Longer than a revival requires a member to be silent.
constexpr Duration kOutageDuration = 40s;

ClusterOptions generate_options(Simulation& simulation) {
  ClusterOptions options = ClusterOptions::generate(simulation.get_random());
  options.spare_count = 2;
  // The spares are for the revival.
  options.controller.replacement_delay = 1h;
  return options;
}

// The first is to survive.
NodeList shuffle_members(TestBed& test_bed) {
  NodeList members = test_bed.get_cluster().list_members(kSetId);
  std::ranges::rotate(
      members, members.begin() + test_bed.get_simulation().get_random().generate_below(members.size()));
  return members;
}

Result<pb::ConfigResponse> revive_set(TestBed& test_bed, const NodeList& lost_nodes) {
  pb::ConfigRequest request;
  request.mutable_revive_set()->set_set_id(kSetId);
  request.mutable_revive_set()->set_accepts_data_loss(true);
  for (const Node* node : lost_nodes) request.mutable_revive_set()->add_lost_server_names(node->name);
  return test_bed.get_simulation().run_task(test_bed.get_cluster().get_admin().call(request));
}

void expect_refusal(TestBed& test_bed, const NodeList& lost_nodes, std::string_view reason) {
  const Result<pb::ConfigResponse> response = revive_set(test_bed, lost_nodes);
  expect_code(response, ErrorCode::kNotPermitted, "reviving a set");
  expect_true(response.error().message.find(reason) != std::string::npos, "expected the reason '{}': {}",
              reason, response.error().message);
}

// Returns the survivor, and then two members that hold nothing more and are without power.
NodeList lose_majority(TestBed& test_bed) {
  test_bed.run_burst(15);
  test_bed.get_simulation().run_for(5s);
  NodeList members = shuffle_members(test_bed);
  for (Node* node : {members[1], members[2]}) node->machine.lose_power();
  return members;
}

void run_refused_revival(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  expect_refusal(test_bed, {}, "has a leader");
  const NodeList members = lose_majority(test_bed);
  simulation.run_for(10s);
  expect_refusal(test_bed, {members[1], members[2]}, "silent for only");
  simulation.run_for(kOutageDuration);
  expect_refusal(test_bed, {members[1]}, "may return");
  expect_refusal(test_bed, members, "not a silent member");

  simulation.get_network().block_link(members[0]->get_address(), members[1]->get_address());
  test_bed.get_cluster().start_node(*members[1]);
  simulation.run_for(10s);
  expect_refusal(test_bed, {members[2]}, "can elect a leader");
  simulation.get_network().heal();
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

// The followers return with empty disks before the leader steps down, so one is assigned to the set again.
void run_revival_after_quick_return(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation);
  options.spare_count = 0;
  TestBed test_bed(simulation, options);
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(15);
  const Node* leader = cluster.find_leader(kSetId);
  for (Node* node : cluster.list_members(kSetId)) {
    if (node == leader) continue;
    // The leader has reported the first follower as silent when the second fails.
    simulation.run_for(5s);
    node->machine.crash();
    Cluster::erase_disk(*node);
  }
  cluster.start_all_nodes();
  simulation.run_for(kOutageDuration);
  expect_value(revive_set(test_bed, {}), "reviving a set");
  test_bed.verify_convergence();
}

// The survivor and the spares lose power at random moments of the revival.
void run_interrupted_revival(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  const NodeList members = lose_majority(test_bed);
  for (Node* node : {members[1], members[2]}) Cluster::destroy_node(*node);
  simulation.run_for(kOutageDuration);
  expect_value(revive_set(test_bed, {members[1], members[2]}), "reviving a set");
  for (int loss_count = 0; loss_count < 3; ++loss_count) {
    simulation.run_for(random.generate_duration(0ms, random.choose_value<Duration>({5ms, 600ms})));
    for (Node* node : cluster.list_nodes()) {
      if (random.generate_bool()) node->machine.lose_power();
    }
    cluster.start_all_nodes();
  }
  test_bed.verify_convergence();
}

// Both members that were declared lost return, and reach only the survivor or only the configuration store.
void run_return_after_revival(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  const NodeList members = lose_majority(test_bed);
  const NodeList lost_nodes{members[1], members[2]};
  simulation.run_for(kOutageDuration);
  expect_value(revive_set(test_bed, lost_nodes), "reviving a set");
  simulation.run_for(random.generate_duration(0ms, 2s));
  // The recovery marks the files that this burst writes before the fence.
  test_bed.get_driver().allow_error(ErrorCode::kIo);
  test_bed.get_driver().start_burst(20);

  const NodeList unreachable_nodes =
      random.generate_bool() ? cluster.list_config_nodes() : NodeList{members[0]};
  for (Node* node : lost_nodes) {
    for (const Node* other : unreachable_nodes)
      simulation.get_network().block_link(node->get_address(), other->get_address());
    cluster.start_node(*node);
  }
  const auto is_leading = [](const Node* node) {
    return node->get_replica_status().role() == pb::ReplicaStatus::LEADER;
  };
  const auto expect_no_former_leader = [&](Duration duration) {
    expect_true(!simulation.run_until([&] { return std::ranges::any_of(lost_nodes, is_leading); }, duration),
                "a former member became leader");
  };
  expect_no_former_leader(20s);
  test_bed.get_driver().wait_until_idle();
  test_bed.wait_for_recovery();
  test_bed.accept_losses();
  test_bed.get_driver().forbid_errors();
  test_bed.get_driver().start_burst(20);
  expect_no_former_leader(20s);
  simulation.get_network().heal();
  test_bed.verify_convergence();
  for (const Node* node : lost_nodes)
    expect_true(node->get_replica_status().group_id() == 0, "{} was not erased", node->name);
}

// Two members keep running behind a partition, with a client. They may reach the other set, but neither the
// store nor the survivor. They must have stopped serving when the recovery ends.
void run_revival_beside_running_members(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation);
  options.set_count = 2;
  TestBed test_bed(simulation, options, kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId directory_id = test_bed.create_directory_on_set(kSetId).second;
  const ClientConnection former = test_bed.connect_client("former", 2s);
  const auto change_directory = [&] {
    return simulation.run_task(former.client.set_attributes(directory_id, {.permissions = 0700}));
  };
  expect_value(change_directory(), "a change before the partition");
  const auto block_both_directions = [&](const Address& left, const Address& right) {
    simulation.get_network().block_link(left, right);
    simulation.get_network().block_link(right, left);
  };
  const NodeList members = shuffle_members(test_bed);
  const NodeList lost_nodes{members[1], members[2]};
  for (const Node* other : cluster.list_nodes()) {
    if (std::ranges::count(lost_nodes, other) != 0) continue;
    block_both_directions(former.machine.get_address(), other->get_address());
    if (!other->is_config_server && other->get_set_id() == 2) continue;
    for (const Node* node : lost_nodes) block_both_directions(node->get_address(), other->get_address());
  }
  simulation.run_for(kOutageDuration);
  expect_value(change_directory(), "a change with the other set as the witness");

  // Set 2 would tell the former members, and they the client, of the new ones.
  for (const Node* witness : cluster.list_members(2)) {
    for (const Node* node : lost_nodes) block_both_directions(node->get_address(), witness->get_address());
  }
  expect_value(revive_set(test_bed, lost_nodes), "reviving a set");
  test_bed.wait_for_recovery();
  expect_true(!change_directory(), "former members confirmed a change after the recovery");
}

// The survivor was cut off, so a confirmed file is lost, and the plan says so.
void run_revival_from_lagging_member(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation);
  options.set_count = 1;
  TestBed test_bed(simulation, options);
  Client& client = test_bed.get_client();
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  expect_value(simulation.run_task(client.create({directory_id, "kept"}, {})), "creating a file");
  simulation.run_for(1s);
  const NodeList members = shuffle_members(test_bed);
  simulation.get_network().isolate(members[0]->get_address());
  const InodeId lost_id =
      expect_value(simulation.run_task(client.create({directory_id, "lost"}, {})), "creating a file")
          .inode_id;
  simulation.run_for(2 * options.controller.high_water_mark_interval);
  for (Node* node : {members[1], members[2]}) Cluster::erase_disk(*node);
  simulation.get_network().heal();
  test_bed.get_cluster().start_all_nodes();
  simulation.run_for(10s);

  const pb::Revival revival =
      expect_value(revive_set(test_bed, {}), "reviving a set").plan().sets(0).revival();
  expect_true(revival.known_committed_index() > revival.survivor_last_index(), "no loss was reported: {}",
              revival.ShortDebugString());
  test_bed.wait_for_recovery();
  expect_code(simulation.run_task(client.unlink({directory_id, "kept"})), ErrorCode::kEvicted,
              "a removal by a client from before the revival");
  Client& new_client = test_bed.get_client();
  expect_value(simulation.run_task(new_client.unlink({directory_id, "kept"})), "removing the kept file");
  expect_code(simulation.run_task(new_client.unlink({directory_id, "lost"})), ErrorCode::kNotFound,
              "removing the lost file");
  const InodeId new_id =
      expect_value(simulation.run_task(new_client.create({directory_id, "lost"}, {})), "creating a file")
          .inode_id;
  expect_true(new_id != lost_id, "inode id {:x} was issued twice", new_id);
  expect_value(simulation.run_task(new_client.unlink({directory_id, "lost"})), "removing the new file");
  test_bed.verify_convergence();
}

// No member is lost, so every file must stay readable. A set that is added later learns the incarnation.
void run_requested_recovery(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(15);
  pb::ConfigRequest request;
  request.mutable_start_recovery();
  expect_value(simulation.run_task(cluster.get_admin().call(request)), "starting a recovery");
  expect_true(!cluster.fetch_status().is_serving(), "the volume serves during its recovery");
  test_bed.wait_for_recovery();
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  test_bed.verify_convergence();
}

// The last configuration server has restarted, so its most recent changes are in its log alone.
void run_restore_from_last_config_server(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(15);
  const NodeList nodes = cluster.list_config_nodes();
  for (Node* node : nodes) node->machine.lose_power();
  Node& survivor = *simulation.get_random().choose_element(nodes);
  cluster.start_node(survivor);
  pb::ConfigRequest request;
  request.set_restore_backup(
      expect_value(simulation.run_task(cluster.get_admin().export_backup_from(survivor.get_address())),
                   "exporting a backup"));
  for (Node* node : nodes) Cluster::erase_disk(*node);
  cluster.start_all_nodes();
  expect_value(simulation.run_task(cluster.get_admin().call(request)), "restoring the backup");
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"refused-revival", run_refused_revival},
                                   {"restore-from-last-config-server", run_restore_from_last_config_server},
                                   {"revival-after-quick-return", run_revival_after_quick_return},
                                   {"requested-recovery", run_requested_recovery},
                                   {"revival-beside-running-members", run_revival_beside_running_members},
                                   {"interrupted-revival", run_interrupted_revival},
                                   {"return-after-revival", run_return_after_revival},
                                   {"revival-from-lagging-member", run_revival_from_lagging_member}};

}  // namespace
}  // namespace shoal::simulation
