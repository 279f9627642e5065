// The fault injector damages one server of a set, also if a server changes sets before its disk is restored.
#include "simulation/failure.h"
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"

namespace shoal::simulation {
namespace {

// Requires one spare. Returns once `member` is the spare.
void replace_member(TestBed& test_bed, const Node& member) {
  Simulation& simulation = test_bed.get_simulation();
  pb::ConfigRequest request;
  request.mutable_replace_server()->set_server_name(member.name);
  expect_value(simulation.run_task(test_bed.get_cluster().get_admin().call(request)), "replace_server");
  // The configuration store assigns a spare only after it has recorded the member id of the erased disk.
  const auto is_live_spare = [&member](const pb::ServerStatus& server) {
    return server.state() == pb::ServerStatus::SPARE && server.is_alive() &&
           server.server().member_id() == member.get_replica_status().member_id();
  };
  const Duration deadline = simulation.now() + 1min;
  while (member.get_set_id() != kNoSet ||
         std::ranges::none_of(test_bed.get_cluster().fetch_status().servers(), is_live_spare)) {
    expect_true(simulation.now() < deadline, "{} did not become a spare", member.name);
    simulation.run_for(100ms);
  }
  test_bed.get_cluster().wait_until_healthy();
}

// A server moves from set 1 to set 2. Its disk from set 1 is restored, and a peer in set 2 is destroyed.
// Only the first of these two faults may take effect.
void run_restore_after_move(Simulation& simulation, bool destroys_peer_first) {
  ClusterOptions options = generate_cluster_options(simulation, 2);
  options.spare_count = 1;
  TestBed test_bed(simulation, options, kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  FaultInjector injector(test_bed, {});
  Node& moved_node = *cluster.list_members(1).front();
  const NodeList peers = cluster.list_members(2);
  injector.save_disk(moved_node);
  replace_member(test_bed, moved_node);
  replace_member(test_bed, *peers.front());
  expect_true(moved_node.get_set_id() == 2, "{} did not join set 2", moved_node.name);
  const InodeId directory_id = test_bed.create_directory_on_set(2).second;

  if (simulation.get_random().generate_bool()) {
    Cluster::stop_node(moved_node, [] {});
    expect_true(simulation.run_until([&] { return !moved_node.machine.is_running(); }, 1min),
                "{} did not stop", moved_node.name);
  }
  Node& peer = *peers.back();
  if (destroys_peer_first) injector.inject_disk_damage(FaultType::kDestroyedServer, peer);
  injector.restore_disk(moved_node, /*keeps_identity=*/true);
  if (!destroys_peer_first) injector.inject_disk_damage(FaultType::kDestroyedServer, peer);
  injector.end_all_faults();
  cluster.start_all_nodes();

  test_bed.create_file({directory_id, "file"});
  expect_true(peer.is_destroyed == destroys_peer_first, "{} has is_destroyed={}, expected {}", peer.name,
              peer.is_destroyed, destroys_peer_first);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"restore-in-another-set", [](Simulation& simulation) { run_restore_after_move(simulation, false); }},
    {"restore-in-damaged-set", [](Simulation& simulation) { run_restore_after_move(simulation, true); }}};

}  // namespace
}  // namespace shoal::simulation
