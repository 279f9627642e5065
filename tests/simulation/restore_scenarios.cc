// Restores of the configuration store while the sets differ from the backup, or cannot elect a leader.
#include "routing/router.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr SetId kSetId = 2;
// Longer than a revival requires a member to be silent.
constexpr Duration kOutageDuration = 40s;

struct RestoreTestBed {
  RestoreTestBed(Simulation& test_simulation, std::size_t set_count, std::size_t spare_count)
      : simulation(test_simulation), test_bed(simulation, make_options(set_count, spare_count)) {
    test_bed.run_burst(5);
    simulation.run_for(5s);
  }

  static ClusterOptions make_options(std::size_t set_count, std::size_t spare_count) {
    ClusterOptions options{.set_count = set_count, .spare_count = spare_count};
    options.controller.replacement_delay = 1h;
    return options;
  }

  Result<pb::ConfigResponse> call_store(const std::function<void(pb::ConfigRequest&)>& fill_request) {
    pb::ConfigRequest request;
    fill_request(request);
    return simulation.run_task(cluster.get_admin().call(request));
  }

  void change_store(const std::function<void(pb::ConfigRequest&)>& fill_request) {
    expect_value(call_store(fill_request), "changing the configuration");
  }

  void export_backup() {
    backup = expect_value(simulation.run_task(cluster.get_admin().export_backup()), "exporting a backup");
  }

  void start_nodes(const NodeList& nodes) {
    for (Node* node : nodes) cluster.start_node(*node);
  }

  void erase_store() {
    for (Node* node : cluster.list_config_nodes()) Cluster::erase_disk(*node);
    start_nodes(cluster.list_config_nodes());
  }

  void restore_store() {
    erase_store();
    change_store([&](pb::ConfigRequest& request) { request.set_restore_backup(backup); });
  }

  void revive_set(const NodeList& lost_nodes) {
    simulation.run_for(kOutageDuration);
    change_store([&](pb::ConfigRequest& request) {
      request.mutable_revive_set()->set_set_id(kSetId);
      request.mutable_revive_set()->set_accepts_data_loss(true);
      for (const Node* node : lost_nodes) request.mutable_revive_set()->add_lost_server_names(node->name);
    });
    cluster.wait_until_healthy();
  }

  // Returns the stopped members.
  NodeList stop_members(std::size_t member_count) {
    NodeList members = cluster.list_members(kSetId);
    members.resize(member_count);
    for (Node* node : members) node->machine.crash();
    return members;
  }

  // The backup lacks set kSetId.
  void add_set_after_backup() {
    export_backup();
    expect_true(static_cast<bool>(simulation.run_task(cluster.add_servers(1, 0))), "adding a set failed");
    cluster.wait_until_healthy();
    simulation.run_for(5s);
  }

  void pause_rebalance(bool is_paused) {
    change_store(
        [&](pb::ConfigRequest& request) { request.mutable_update_rebalance()->set_is_paused(is_paused); });
  }

  Simulation& simulation;
  TestBed test_bed;
  Cluster& cluster = test_bed.get_cluster();
  std::string backup;
};

void run_restore_beside_former_members(Simulation& simulation) {
  RestoreTestBed bed(simulation, 2, 3);
  bed.export_backup();
  const NodeList former_members = bed.stop_members(2);
  const Node* survivor = bed.cluster.list_members(kSetId).front();
  bed.revive_set(former_members);
  bed.change_store(
      [&](pb::ConfigRequest& request) { request.mutable_replace_server()->set_server_name(survivor->name); });
  bed.cluster.wait_until_healthy();
  bed.test_bed.wait_for_recovery();
  bed.test_bed.accept_losses();
  bed.test_bed.run_burst(10);
  simulation.run_for(5s);
  bed.stop_members(3);
  bed.restore_store();
  bed.start_nodes(former_members);
  simulation.run_for(20s);
  expect_true(bed.cluster.fetch_status().volume().is_reconciling(), "the store adopted former members");
  bed.cluster.start_all_nodes();
  bed.cluster.wait_until_healthy();
  bed.test_bed.verify_convergence();
}

void run_restore_after_revival(Simulation& simulation) {
  RestoreTestBed bed(simulation, 2, 2);
  bed.export_backup();
  const NodeList former_members = bed.stop_members(2);
  bed.revive_set(former_members);
  if (simulation.get_random().generate_bool()) bed.export_backup();
  bed.restore_store();
  bed.cluster.wait_until_healthy();
  bed.stop_members(3);
  simulation.run_for(10s);
  // The second start is without the store.
  for (int start_count = 0; start_count < 2; ++start_count) {
    bed.start_nodes(former_members);
    simulation.run_for(20s);
    for (Node* node : former_members) {
      expect_true(node->get_replica_status().role() == pb::ReplicaStatus::REVOKED, "{} is not revoked",
                  node->name);
      node->machine.crash();
    }
    for (Node* node : bed.cluster.list_config_nodes()) node->machine.crash();
  }
  bed.cluster.start_all_nodes();
  bed.test_bed.verify_convergence();
}

void run_revival_during_restore(Simulation& simulation) {
  RestoreTestBed bed(simulation, 1, 0);
  bed.add_set_after_backup();
  if (simulation.get_random().generate_bool()) bed.export_backup();
  const NodeList lost_nodes = bed.stop_members(2);
  for (Node* node : lost_nodes) Cluster::destroy_node(*node);
  bed.restore_store();
  expect_true(static_cast<bool>(simulation.run_task(bed.cluster.add_servers(0, 2))), "adding spares failed");
  bed.revive_set(lost_nodes);
  bed.test_bed.verify_convergence();
}

void run_restore_during_removal(Simulation& simulation) {
  RestoreTestBed bed(simulation, 2, 1);
  const Node* removed = bed.cluster.list_members(kSetId).front();
  for (Node* node : bed.cluster.list_storage_nodes()) {
    if (node->get_set_id() == kNoSet) node->machine.crash();
  }
  bed.change_store(
      [&](pb::ConfigRequest& request) { request.mutable_remove_server()->set_server_name(removed->name); });
  if (simulation.get_random().generate_bool()) simulation.run_for(2s);
  bed.export_backup();
  bed.restore_store();
  simulation.run_for(20s);
  bed.cluster.start_all_nodes();
  bed.test_bed.verify_convergence();
  expect_true(removed->get_replica_status().group_id() == 0, "{} is still a member", removed->name);
}

void run_restore_without_new_member(Simulation& simulation) {
  RestoreTestBed bed(simulation, 1, 0);
  bed.add_set_after_backup();
  Node& silent = *bed.stop_members(1).front();
  bed.restore_store();
  simulation.run_for(20s);
  const int server_count = bed.cluster.fetch_status().servers_size();
  expect_true(server_count == 6, "the status lists {} of 6 servers", server_count);
  Cluster::erase_disk(silent);
  bed.cluster.start_node(silent);
  bed.test_bed.verify_convergence();
}

void run_stop_check_during_restore(Simulation& simulation) {
  RestoreTestBed bed(simulation, 1, 0);
  bed.add_set_after_backup();
  const NodeList members = bed.cluster.list_members(kSetId);
  const auto expect_refusal = [&] {
    simulation.run_for(20s);
    const auto fill_request = [&](pb::ConfigRequest& request) {
      for (const Node* node : members) request.mutable_check_stop()->add_server_names(node->name);
    };
    expect_code(bed.call_store(fill_request), ErrorCode::kNotPermitted, "stopping a whole set");
  };
  bed.erase_store();
  expect_refusal();
  for (Node* node : bed.cluster.list_members(1)) node->machine.crash();
  bed.restore_store();
  expect_refusal();
}

void run_restore_at_new_addresses(Simulation& simulation) {
  RestoreTestBed bed(simulation, 1, 0);
  bed.add_set_after_backup();
  if (simulation.get_random().generate_bool()) bed.export_backup();
  for (Node* node : bed.stop_members(3)) {
    Node& moved = bed.cluster.add_node("moved-" + node->name, /*is_config_server=*/false);
    moved.name = node->name;
    std::swap(moved.machine.get_disk_image(), node->machine.get_disk_image());
    Cluster::destroy_node(*node);
  }
  bed.restore_store();
  bed.cluster.start_all_nodes();
  bed.test_bed.verify_convergence();
}

void run_move_order_after_restore(Simulation& simulation) {
  RestoreTestBed bed(simulation, 1, 0);
  bed.pause_rebalance(true);
  expect_true(static_cast<bool>(simulation.run_task(bed.cluster.add_servers(1, 0))), "adding a set failed");
  simulation.run_for(10s);
  bed.export_backup();
  VolumeLayout layout =
      expect_value(simulation.run_task(bed.cluster.get_admin().fetch_layout()), "fetch_layout");
  pb::SetRequest order;
  pb::Move& move = *order.mutable_run_move()->mutable_move();
  move.set_epoch(bed.cluster.fetch_status().config_version() + 1);
  move.set_source_set_id(1);
  *move.mutable_slots() = SlotSet(Interval{0, 100}).to_slot_list();
  *move.mutable_destination() = *layout.find_set(kSetId);
  bed.restore_store();
  simulation.run_for(20s);

  Router router(simulation.add_machine("former-store", Role::kServer).start_process().get_transport(), layout,
                {});
  expect_true(simulation.run_task(router.call_set(1, order)).get_code() == ErrorCode::kConflict,
              "the source accepted an order of the former store");
  bed.pause_rebalance(false);
  bed.test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"restore-beside-former-members", run_restore_beside_former_members},
                                   {"restore-after-revival", run_restore_after_revival},
                                   {"revival-during-restore", run_revival_during_restore},
                                   {"restore-during-removal", run_restore_during_removal},
                                   {"restore-without-new-member", run_restore_without_new_member},
                                   {"stop-check-during-restore", run_stop_check_during_restore},
                                   {"restore-at-new-addresses", run_restore_at_new_addresses},
                                   {"move-order-after-restore", run_move_order_after_restore}};

}  // namespace
}  // namespace shoal::simulation
