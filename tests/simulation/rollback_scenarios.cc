// Disks that go back in time, become unreadable, or hold another state than their peers.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"
#include "state/namespace/records.h"
#include "support/index_records.h"

namespace shoal::simulation {
namespace {

constexpr SetId kSetId = 1;

// Where the restored disk starts.
enum class Host : std::uint8_t {
  kSame,
  kRebooted,
  kFormer,  // The disk has run on another host since the snapshot, so this one's mark matches the snapshot.
};

// The leader is last.
NodeList sort_by_leadership(NodeList group) {
  std::ranges::sort(group, {}, [](const Node* node) {
    return node->get_status().replica().role() == pb::ReplicaStatus::LEADER;
  });
  return group;
}

// The leader commits `change` with one follower. That follower is rolled back and meets only the other.
void roll_back_beside_lagging_member(TestBed& test_bed, const NodeList& members, Host host,
                                     absl::FunctionRef<void()> change) {
  Simulation& simulation = test_bed.get_simulation();
  simulator::Random& random = simulation.get_random();
  Cluster& cluster = test_bed.get_cluster();
  const NodeList group = sort_by_leadership(members);
  Node& restored_node = *group[0];
  Node& lagging_node = *group[1];
  Machine& machine = restored_node.machine;
  simulator::DiskImage snapshot = machine.get_disk_image().clone();
  const simulator::HostMemoryImage former_memory = machine.get_host_memory();
  if (host == Host::kFormer) {
    machine.lose_power();
    cluster.start_node(restored_node);
    expect_true(
        simulation.run_until([&] { return !restored_node.get_status().replica().is_rejoining(); }, 1min),
        "{} did not rejoin", restored_node.name);
  }
  lagging_node.machine.crash();
  change();
  simulation.run_for(random.choose_value<Duration>({0s, 2s}));

  host == Host::kRebooted ? machine.lose_power() : machine.crash();
  simulation.get_network().isolate(group[2]->get_address());
  machine.get_disk_image() = std::move(snapshot);
  if (host == Host::kFormer) machine.get_host_memory() = former_memory;
  cluster.start_node(restored_node);
  simulation.run_for(1500ms);
  cluster.start_node(lagging_node);
  simulation.run_for(30s);
  simulation.get_network().heal();
}

template <Host kHost>
void run_storage_rollback(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.spare_count = 0;
  TestBed test_bed(simulation, options);
  Cluster& cluster = test_bed.get_cluster();
  if (simulation.get_random().generate_bool()) {
    for (Node* node : cluster.list_config_nodes()) node->machine.crash();
  }
  roll_back_beside_lagging_member(test_bed, cluster.list_members(kSetId), kHost, [&] {
    for (int index = 0; index < 20; ++index)
      test_bed.create_file({kRootInodeId, fmt::format("file{}", index)}, S_IFREG, "content");
  });
  test_bed.create_file({kRootInodeId, "directory"}, S_IFDIR);
  cluster.start_all_nodes();
  test_bed.verify_convergence();
}

template <Host kHost>
void run_config_rollback(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1));
  Cluster& cluster = test_bed.get_cluster();
  roll_back_beside_lagging_member(test_bed, cluster.list_config_nodes(), kHost, [&] {
    expect_value(simulation.run_task(cluster.add_servers(1, 0)), "adding a set");
  });
  test_bed.verify_convergence();
  expect_true(cluster.fetch_status().sets_size() == 2, "the configuration store lost the added set");
}

void run_unreadable_log(Simulation& simulation) {
  TestBed test_bed(simulation, generate_cluster_options(simulation, 1));
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(10);
  const NodeList nodes = cluster.list_nodes();
  Node& node = *simulation.get_random().choose_element(nodes);
  const std::uint64_t member_id = node.get_status().replica().member_id();
  node.machine.crash();
  for (const auto& [path, file] : node.machine.get_disk_image().get_entries())
    file->is_unreadable = path.starts_with("segments/");
  cluster.start_node(node);
  test_bed.verify_convergence();
  expect_true(node.get_status().replica().member_id() == member_id, "{} was erased", node.name);
}

// Every later command writes the changed record again, and no answer to a client depends on the change.
void change_counters(TestBed& test_bed, Node& node) {
  Cluster::stop_node(node, [] {});
  expect_true(test_bed.get_simulation().run_until([&] { return !node.machine.is_running(); }, 1min),
              "{} did not stop", node.name);
  const std::string key = make_key(Table::kCounters);
  for (auto& [name, index] : node.machine.get_disk_image().get_indexes()) {
    auto counters = parse_record<pb::SetCounters>(read_index_value(*index, key));
    counters.set_revival_version(1);
    const std::string value = counters.SerializeAsString();
    expect_value(write_index_value(*index, key, value), "changing the index");
    expect_value(index->flush(), "flushing the index");
  }
  test_bed.get_cluster().start_node(node);
}

void run_diverged_state(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.allows_divergence = true;
  // A rebuild would replace the changed state.
  options.storage.max_retained_log_bytes = kGiB;
  TestBed test_bed(simulation, options);
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(10);
  const NodeList members = cluster.list_members(kSetId);
  Node& node = *simulation.get_random().choose_element(members);
  change_counters(test_bed, node);
  test_bed.run_burst(10);
  test_bed.create_file({kRootInodeId, "file"});
  const auto has_diverged = [&] { return node.get_replica_status().role() == pb::ReplicaStatus::DIVERGED; };
  expect_true(simulation.run_until(has_diverged, 10s), "{} stayed in service", node.name);

  simulation.run_for(1min);
  const std::uint64_t applied_index = node.get_replica_status().applied_index();
  node.machine.lose_power();
  cluster.start_node(node);
  test_bed.run_burst(10);
  simulation.run_for(1min);
  expect_true(has_diverged() && node.get_replica_status().last_index() >= applied_index,
              "{} returned to service or lost its data", node.name);
  expect_true(std::ranges::count(cluster.fetch_status().servers(), pb::ReplicaStatus::DIVERGED,
                                 &pb::ServerStatus::role) == 1,
              "the status does not show exactly one diverged server");
  if (options.spare_count == 0) {
    Cluster::erase_disk(node);
    cluster.start_node(node);
  }
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"rollback", run_storage_rollback<Host::kSame>},
                                   {"rollback-after-reboot", run_storage_rollback<Host::kRebooted>},
                                   {"rollback-on-former-host", run_storage_rollback<Host::kFormer>},
                                   {"config-rollback", run_config_rollback<Host::kSame>},
                                   {"config-rollback-after-reboot", run_config_rollback<Host::kRebooted>},
                                   {"config-rollback-on-former-host", run_config_rollback<Host::kFormer>},
                                   {"unreadable-log", run_unreadable_log},
                                   {"diverged-state", run_diverged_state}};

}  // namespace
}  // namespace shoal::simulation
