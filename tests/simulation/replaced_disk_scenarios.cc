// A configuration server gets back a disk that has been replaced, and that holds no membership. Such a disk
// never campaigns, so only the leader can tell it of its removal.
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr Duration kReplacementTime = 10s;

void start_with_empty_disk(TestBed& test_bed, Node& node) {
  Cluster::erase_disk(node);
  test_bed.get_cluster().start_node(node);
  test_bed.get_simulation().run_for(kReplacementTime);
}

void restore_after_replacement(TestBed& test_bed, Node& node, simulator::DiskImage image) {
  start_with_empty_disk(test_bed, node);
  test_bed.get_driver().start_burst(10);
  node.machine.crash();
  node.machine.get_disk_image() = std::move(image);
  test_bed.get_cluster().start_node(node);
  test_bed.verify_convergence();
}

void run_replaced_damaged_disk(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1));
  const NodeList nodes = test_bed.get_cluster().list_config_nodes();
  Node& node = *simulation.get_random().choose_element(nodes);
  simulator::DiskImage image = node.machine.get_disk_image().clone();
  for (auto& [name, index] : image.get_indexes()) index->corrupt();
  node.is_damaged = true;
  restore_after_replacement(test_bed, node, std::move(image));
}

// The copy has its member id, and predates the first message from a leader.
void run_replaced_unassigned_disk(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1));
  const NodeList nodes = test_bed.get_cluster().list_config_nodes();
  Node& node = *simulation.get_random().choose_element(nodes);
  simulation.get_network().isolate(node.get_address());
  start_with_empty_disk(test_bed, node);
  simulator::DiskImage image = node.machine.get_disk_image().clone();
  simulation.get_network().heal();
  simulation.run_for(kReplacementTime);
  restore_after_replacement(test_bed, node, std::move(image));
}

const DirectedScenarios kScenarios{{"config-replaced-damaged-disk", run_replaced_damaged_disk},
                                   {"config-replaced-unassigned-disk", run_replaced_unassigned_disk}};

}  // namespace
}  // namespace shoal::simulation
