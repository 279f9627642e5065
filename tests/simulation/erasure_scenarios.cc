// Faults beyond the fault model, after which a group must keep its data and wait for an administrator.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr SetId kSetId = 1;

ClusterOptions generate_options(Simulation& simulation, std::size_t spare_count) {
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.spare_count = spare_count;
  options.controller.replacement_delay = 1h;
  return options;
}

void damage_index(Node& node) {
  node.machine.lose_power();
  for (auto& [name, index] : node.machine.get_disk_image().get_indexes()) index->corrupt();
}

// Damages both followers, and records the revival from the leader, which is returned.
Node& start_revival_after_damage(TestBed& test_bed) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(10);
  simulation.run_for(5s);
  Node* survivor = cluster.find_leader(kSetId);
  for (Node* node : cluster.list_members(kSetId)) {
    if (node != survivor) damage_index(*node);
  }
  survivor->machine.crash();  // As the leader, it would catch the others up.
  cluster.start_all_nodes();
  simulation.run_for(40s);
  expect_true(cluster.find_leader(kSetId) == nullptr, "two damaged members elected a leader");
  expect_true(!cluster.fetch_status().warnings().empty(), "the status does not explain the outage");
  pb::ConfigRequest request;
  request.mutable_revive_set()->set_set_id(kSetId);
  request.mutable_revive_set()->set_accepts_data_loss(true);
  expect_value(simulation.run_task(cluster.get_admin().call(request)), "reviving a set");
  return *survivor;
}

void run_revival_after_damage(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2));
  start_revival_after_damage(test_bed);
  test_bed.verify_convergence();
}

void run_damaged_survivor(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2));
  Cluster& cluster = test_bed.get_cluster();
  Node& survivor = start_revival_after_damage(test_bed);
  damage_index(survivor);
  cluster.start_node(survivor);
  simulation.run_for(1min);
  expect_true(cluster.find_leader(kSetId) == nullptr, "the set was revived from an empty log");
  expect_true(survivor.machine.get_disk_image().get_indexes().size() == 2,
              "{} removed its damaged generation", survivor.name);
}

// Adds set 2, and returns the store's disks to their earlier state. The store is then stopped.
void lose_added_set(TestBed& test_bed) {
  Cluster& cluster = test_bed.get_cluster();
  const NodeList nodes = cluster.list_config_nodes();
  std::vector<simulator::DiskImage> images;
  for (Node* node : nodes) images.push_back(node->machine.get_disk_image().clone());
  expect_value(test_bed.get_simulation().run_task(cluster.add_servers(1, 0)), "adding a set");
  cluster.wait_until_healthy();
  test_bed.run_burst(10);
  test_bed.get_simulation().run_for(10s);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->machine.lose_power();
    nodes[index]->machine.get_disk_image() = std::move(images[index]);
  }
}

void expect_rolled_back_store(TestBed& test_bed) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  cluster.start_all_nodes();
  simulation.run_for(30s);
  expect_true(cluster.fetch_status().is_store_rolled_back(), "the status does not show the rollback");
  expect_code(simulation.run_task(cluster.drain_set(kSetId, /*cancel=*/true)), ErrorCode::kNotPermitted,
              "changing the configuration");
}

void run_store_snapshot(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 0));
  Cluster& cluster = test_bed.get_cluster();
  lose_added_set(test_bed);
  expect_rolled_back_store(test_bed);
  pb::ConfigRequest request;
  request.mutable_export_backup();
  request.set_restore_backup(
      expect_value(simulation.run_task(cluster.get_admin().call(request)), "exporting a backup").backup());
  for (Node* node : cluster.list_config_nodes()) Cluster::erase_disk(*node);
  cluster.start_all_nodes();
  expect_value(simulation.run_task(cluster.get_admin().call(request)), "restoring the backup");
  test_bed.verify_convergence();
  expect_true(!cluster.fetch_status().is_store_rolled_back(), "the restore did not end the rollback");
}

// While every former storage server is down, the store issues set id 2 again and passes the lost versions.
void run_reused_set_id(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 0));
  Cluster& cluster = test_bed.get_cluster();
  lose_added_set(test_bed);
  const NodeList members = cluster.list_members(2);
  const std::uint64_t lost_version = members.front()->get_status().layout_version();
  const NodeList former_nodes = cluster.list_storage_nodes();
  for (Node* node : former_nodes) node->machine.crash();
  for (Node* node : cluster.list_config_nodes()) cluster.start_node(*node);
  pb::ConfigRequest request;
  request.mutable_update_rebalance()->set_is_paused(true);
  while (cluster.fetch_status().config_version() <= lost_version)
    expect_value(simulation.run_task(cluster.get_admin().call(request)), "pausing the rebalance");
  expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  simulation.run_for(10s);
  expect_value(simulation.run_task(cluster.drain_set(2)), "draining a set");
  request.mutable_update_rebalance()->set_is_paused(false);
  expect_value(simulation.run_task(cluster.get_admin().call(request)), "resuming the rebalance");
  simulation.run_for(1min);
  expect_rolled_back_store(test_bed);
  for (const Node* node : members) expect_true(node->get_set_id() == 2, "{} erased its data", node->name);
}

const DirectedScenarios kScenarios{{"revival-after-damage", run_revival_after_damage},
                                   {"damaged-survivor", run_damaged_survivor},
                                   {"store-snapshot", run_store_snapshot},
                                   {"reused-set-id", run_reused_set_id}};

}  // namespace
}  // namespace shoal::simulation
