// Requests for records that are in no cache do not block the event loop.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

constexpr int kFileCount = 60;

void run_cold_index(Simulation& simulation) {
  TestBed test_bed(simulation,
                   generate_cluster_options(
                       simulation, 1, simulation.get_random().choose_value({0U, kNeverWideningThreshold})),
                   kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId directory_id = test_bed.create_file({kRootInodeId, "directory"}, S_IFDIR);
  const auto get_location = [&](int index) { return Location{directory_id, fmt::format("file{}", index)}; };
  std::vector<InodeId> inode_ids;
  for (int index = 0; index < kFileCount; ++index) {
    inode_ids.push_back(test_bed.create_file(get_location(index)));
    test_bed.expect_success({.type = kAppend, .inode_id = inode_ids.back(), .content = "content"});
  }
  // A planned stop writes the buffered records to the index.
  for (Node* node : cluster.list_members(1)) {
    Cluster::stop_node(*node, [] {});
    expect_true(simulation.run_until([node] { return !node->machine.is_running(); }, 1min), "{} did not stop",
                node->name);
    node->machine.get_disk_conditions().is_index_cold = true;
    cluster.start_node(*node);
    cluster.wait_until_healthy();
  }
  simulation.run_for(30s);  // For the new leader's sweeps.

  const ClientConnection reader = test_bed.connect_client("reader");
  const auto run_operation = [&](Operation operation) {
    const std::uint64_t& read_count =
        cluster.find_leader(1)->machine.get_disk_conditions().blocking_index_read_count;
    const std::uint64_t previous_count = read_count;
    const Operation& result =
        test_bed.wait_for_return(test_bed.start_operation(reader, std::move(operation)));
    expect_true(read_count == previous_count, "index reads blocked the event loop: read_count={}: {}",
                read_count - previous_count, result.describe());
  };
  for (int index = 0; index < kFileCount; index += 3) {
    run_operation({.type = kLookup, .location = get_location(index)});
    run_operation({.type = kGetExtendedAttributes, .inode_id = inode_ids[index + 1]});
    run_operation({.type = kRead, .inode_id = inode_ids[index + 2], .length = 16});
  }
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"cold-index", run_cold_index}};

}  // namespace
}  // namespace shoal::simulation
