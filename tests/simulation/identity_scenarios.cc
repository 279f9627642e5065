// Servers that start with the data directory or the name of another.
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"
#include "tools/admin/stop_check.h"

namespace shoal::simulation {
namespace {

ClusterOptions generate_options(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 2);
  options.spare_count = simulation.get_random().generate_below(3);
  options.controller.replacement_delay = 10min;
  return options;
}

Node& choose_member(TestBed& test_bed) {
  const NodeList members = test_bed.get_cluster().list_members(1);
  return *test_bed.get_simulation().get_random().choose_element(members);
}

std::map<std::string, std::string> read_files(Node& node) {
  std::map<std::string, std::string> files;
  for (const auto& [path, file] : node.machine.get_disk_image().get_entries()) {
    std::string& content = files[path] = std::string(file->content.get_size(), '\0');
    file->content.read(0, content);
  }
  return files;
}

std::map<std::string, std::uint64_t> list_member_ids(Cluster& cluster) {
  std::map<std::string, std::uint64_t> member_ids;
  for (const Node* node : cluster.list_nodes())
    member_ids[node->name] = node->get_status().replica().member_id();
  return member_ids;
}

void expect_refusal(Cluster& cluster, Node& node, const std::string& owner_name) {
  const auto files = read_files(node);
  node.is_misconfigured = true;
  cluster.start_node(node);
  node.is_misconfigured = false;
  expect_true(!node.machine.is_running(), "{} started on the data directory of {}", node.name, owner_name);
  for (const std::string& name : {node.name, owner_name})
    expect_true(node.refusal.find(name) != std::string::npos, "the refusal omits {}: {}", name, node.refusal);
  expect_true(read_files(node) == files, "{} changed the data directory of {}", node.name, owner_name);
}

// Any two nodes: members of one set or of two, spares and configuration servers.
void run_swapped_directories(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  test_bed.run_burst(15);
  test_bed.get_driver().start_burst(30);
  const auto member_ids = list_member_ids(cluster);
  NodeList nodes = cluster.list_nodes();
  Node& first = *simulation.get_random().choose_element(nodes);
  std::erase(nodes, &first);
  Node& second = *simulation.get_random().choose_element(nodes);
  first.machine.crash();
  second.machine.crash();
  std::swap(first.machine.get_disk_image(), second.machine.get_disk_image());
  expect_refusal(cluster, first, second.name);
  expect_refusal(cluster, second, first.name);
  simulation.run_for(10s);
  std::swap(first.machine.get_disk_image(), second.machine.get_disk_image());
  cluster.start_all_nodes();
  test_bed.verify_convergence();
  expect_true(list_member_ids(cluster) == member_ids, "a data directory was erased");
}

// The directory records no name, so only the store can recognize it.
void run_renamed_server(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  Node& node = choose_member(test_bed);
  NodeList peers = cluster.list_members(1);
  std::erase(peers, &node);
  Cluster::erase_disk(node);  // An initial member's metadata has its name.
  cluster.start_node(node);
  cluster.wait_until_healthy();
  test_bed.run_burst(15);
  const auto member_ids = list_member_ids(cluster);
  const int server_count = cluster.fetch_status().servers_size();
  node.machine.crash();
  const std::string name = std::exchange(node.name, "renamed");
  expect_refusal(cluster, node, name);

  node.machine.get_disk_image().change_entries({{"owner", nullptr}, {"local-state", nullptr}});
  node.is_misconfigured = true;
  cluster.start_node(node);
  simulation.run_for(8s);
  const pb::ClusterStatus status = cluster.fetch_status();
  expect_true(status.servers_size() == server_count, "the renamed server was registered");
  expect_true(status.warnings_size() == 1, "the status has {} warnings", status.warnings_size());
  expect_true(!simulation.run_task(check_stop(cluster.get_admin(), {node.name, peers[0]->name})),
              "the stop of two members was approved");
  simulation.run_for(15s);
  expect_true(!node.machine.is_running(), "the renamed server still runs");
  node.name = name;
  node.is_misconfigured = false;
  cluster.start_node(node);
  test_bed.verify_convergence();
  expect_true(list_member_ids(cluster) == member_ids, "a data directory was erased");
}

// A copy of a member's directory, or an empty one, starts under the member's name at another address.
void run_duplicate_server(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  simulator::Random& random = simulation.get_random();
  test_bed.run_burst(15);
  Node& original = choose_member(test_bed);
  Node& duplicate = cluster.add_node("duplicate", /*is_config_server=*/false);
  duplicate.name = original.name;
  duplicate.is_misconfigured = true;
  if (random.generate_bool(0.75)) {
    simulator::DiskImage& image = duplicate.machine.get_disk_image() =
        original.machine.get_disk_image().clone();
    image.crash_process(random);
    if (random.generate_bool()) image.renew_identities(random);
  }
  // The store takes the duplicate of a silent server for that server at a new address.
  original.is_misconfigured = random.generate_bool();
  if (original.is_misconfigured) simulation.get_network().isolate(original.get_address());
  test_bed.run_burst(10);
  cluster.start_node(duplicate);
  for (int step = 0; step < 16; ++step) {
    test_bed.run_burst(3);
    simulation.run_for(3s);
    if (step == 4) simulation.get_network().heal();
  }
  Node& refused = original.is_misconfigured ? original : duplicate;
  expect_true(!refused.machine.is_running(), "two servers run under the name {}", refused.name);
  Cluster::destroy_node(refused);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"swapped-directories", run_swapped_directories},
                                   {"renamed-server", run_renamed_server},
                                   {"duplicate-server", run_duplicate_server}};

}  // namespace
}  // namespace shoal::simulation
