// A client must learn in time which sets and servers can serve it.
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"

namespace shoal::simulation {
namespace {

constexpr SetId kSetId = 2;

// A failover leaves a probe pending at the dead member, which slows down the client's next search.
void run_idle_client_of_removed_set(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 2, kNeverWideningThreshold);
  options.has_short_leases = false;
  options.spare_count = 0;
  TestBed test_bed(simulation, options, kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId directory_id = create_unrecorded_directory_on_set(test_bed, kSetId);
  Client& client = test_bed.connect_client("idle").client;
  const auto read_attributes = [&] {
    expect_value(simulation.run_task(client.get_attributes(directory_id)), "get_attributes");
  };
  read_attributes();
  Cluster::destroy_node(*cluster.find_leader(kSetId));
  read_attributes();
  expect_value(simulation.run_task(cluster.drain_set(kSetId)), "draining a set");
  expect_true(simulation.run_until([&] { return cluster.list_members(kSetId).empty(); }, 50s),
              "set {} was not removed", kSetId);
  simulation.run_for(3s);
  expect_true(!client.get_router().get_layout().is_removed(kSetId), "the idle client has the new layout");
  const Duration start_time = simulation.now();
  read_attributes();
  expect_true(simulation.now() - start_time < 200ms, "a call with the old layout took {} ms",
              (simulation.now() - start_time) / 1ms);
}

const DirectedScenarios kScenarios{{"idle-client-of-removed-set", run_idle_client_of_removed_set}};

}  // namespace
}  // namespace shoal::simulation
