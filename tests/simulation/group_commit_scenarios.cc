// Many light writers share their commits, and the same load from a few sessions waits for no interval.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr Duration kRequestInterval = 500us;
constexpr int kRequestCount = 600;

Task<> create_file(Client& client, Location location, int& pending_count) {
  ++pending_count;
  expect_value(co_await client.create(location, {}), "create");
  --pending_count;
}

// Returns the leader's syncs for kRequestCount creates, after as many that start the load.
std::uint64_t count_syncs(Simulation& simulation, int client_count) {
  ClusterOptions options = generate_cluster_options(simulation, 1, kNeverWideningThreshold);
  options.storage = {};
  TestBed test_bed(simulation, options, kNoWorkers);
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  std::vector<ClientConnection> clients;
  clients.reserve(client_count);
  for (int index = 1; index <= client_count; ++index)
    clients.push_back(test_bed.connect_client(fmt::format("client{}", index)));
  for (Node* node : test_bed.get_cluster().list_members(1))
    node->machine.get_disk_conditions() = {.min_latency = 50us, .max_latency = 50us};

  const Node& leader = *test_bed.get_cluster().find_leader(1);
  std::uint64_t initial_count = 0;
  int pending_count = 0;
  for (int index = 0; index < 2 * kRequestCount; ++index) {
    if (index == kRequestCount) initial_count = leader.get_replica_status().sync_count();
    const ClientConnection& connection = clients[index % client_count];
    connection.machine.get_process().spawn(
        create_file(connection.client, {directory_id, std::to_string(index)}, pending_count));
    simulation.run_for(kRequestInterval);
  }
  expect_true(simulation.run_until([&] { return pending_count == 0; }, 1min), "a create did not return");
  return leader.get_replica_status().sync_count() - initial_count;
}

void run_many_light_writers(Simulation& simulation) {
  const std::uint64_t sync_count = count_syncs(simulation, 100);
  expect_true(sync_count < kRequestCount / 2, "the commits were not grouped: sync_count={}", sync_count);
}

void run_few_busy_writers(Simulation& simulation) {
  const std::uint64_t sync_count = count_syncs(simulation, 8);
  expect_true(sync_count > kRequestCount * 3 / 4, "the commits were delayed: sync_count={}", sync_count);
}

const DirectedScenarios kScenarios{{"many-light-writers", run_many_light_writers},
                                   {"few-busy-writers", run_few_busy_writers}};

}  // namespace
}  // namespace shoal::simulation
