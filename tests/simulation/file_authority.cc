#include "simulation/file_authority.h"

#include "simulation/failure.h"

namespace shoal::simulation {

void move_file_authority(TestBed& test_bed, InodeId inode_id) {
  Simulation& simulation = test_bed.get_simulation();
  Cluster& cluster = test_bed.get_cluster();
  const std::uint64_t choice = simulation.get_seed() % 4;
  simulation.run_until([&] { return cluster.find_leader(1) != nullptr; }, 1min);
  if (choice == 1) {
    cluster.find_leader(1)->machine.crash();
    cluster.start_all_nodes();
  } else if (choice == 2) {
    Node& leader = *cluster.find_leader(1);
    Cluster::stop_node(leader, [] {});
    expect_true(simulation.run_until([&] { return !leader.machine.is_running(); }, 1min),
                "the leader did not stop");
    cluster.start_all_nodes();
  } else if (choice == 3) {
    expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
    expect_value(simulation.run_task(cluster.drain_set(1)), "draining a set");
    while (test_bed.find_owner(get_slot(inode_id)) == 1) simulation.run_for(20ms);
  }
}

}  // namespace shoal::simulation
