// The members of the configuration store change, and no storage server's setting does.
#include <fmt/ranges.h>

#include "control/config/server_monitor.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"
#include "tools/admin/silent_set_check.h"

namespace shoal::simulation {
namespace {

ClusterOptions generate_options(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 2);
  options.controller.replacement_delay = 1h;
  return options;
}

std::vector<Address> list_addresses(const NodeList& nodes) {
  std::vector<Address> addresses;
  for (const Node* node : nodes) addresses.push_back(node->get_address());
  return addresses;
}

Status change_member(TestBed& test_bed, const Node* removed_node, const Node* added_node) {
  return test_bed.get_simulation().run_task(
      test_bed.get_cluster().change_config_node(removed_node, added_node), 10min);
}

void expect_members(Cluster& cluster, const NodeList& nodes) {
  const pb::ClusterStatus status = cluster.fetch_status();
  std::vector<Address> addresses;
  for (const pb::MemberStatus& member : status.config_replica().members()) {
    expect_true(member.is_voter(), "{} is not a voter", member.member().address());
    addresses.push_back(member.member().address());
  }
  expect_true(std::ranges::is_permutation(addresses, list_addresses(nodes)),
              "the members are {}, expected {}", addresses, list_addresses(nodes));
}

void expect_all_heartbeats(Cluster& cluster) {
  const pb::ClusterStatus status = cluster.fetch_status();
  for (const pb::ServerStatus& server : status.servers())
    expect_true(server.is_alive(), "{} has not found the store", server.server().name());
  expect_true(status.is_serving(), "the status reports a healthy set as unavailable");
}

void expect_refusal(const Status& status, std::string_view expected_text) {
  expect_true(!status, "a change was applied, expected \"{}\"", expected_text);
  expect_true(status.error().message.find(expected_text) != std::string::npos, "the refusal omits \"{}\": {}",
              expected_text, status.error().message);
}

// Returns the former members, which still run.
NodeList move_all_members(TestBed& test_bed) {
  Cluster& cluster = test_bed.get_cluster();
  NodeList former_nodes = cluster.list_config_nodes();
  NodeList new_nodes;
  for (const Node* node : former_nodes) {
    test_bed.get_driver().start_burst(10);
    new_nodes.push_back(&cluster.start_config_node());
    expect_value(change_member(test_bed, node, new_nodes.back()), "moving a configuration server");
  }
  expect_members(cluster, new_nodes);
  return former_nodes;
}

void destroy_nodes(const NodeList& nodes) {
  for (Node* node : nodes) Cluster::destroy_node(*node);
}

void run_moved_store(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  const NodeList former_nodes = move_all_members(test_bed);
  expect_all_heartbeats(cluster);
  destroy_nodes(former_nodes);
  simulation.run_for(5s);

  // With the store down, only the storage servers' disks can supply its members.
  for (Node* node : cluster.list_nodes()) node->machine.lose_power();
  Node& server = *cluster.list_storage_nodes().front();
  cluster.start_node(server);
  const pb::NodeStatus status = server.get_status();
  expect_true(std::ranges::is_permutation(status.config_membership().addresses(),
                                          list_addresses(cluster.list_config_nodes())),
              "{} has not saved the store's members", server.name);
  cluster.start_all_nodes();

  simulator::Process& process = simulation.add_machine("admin2", Role::kAdministrator).start_process();
  auto& admin = process.emplace<AdminClient>(process.get_transport(), list_addresses(former_nodes), 30s,
                                             std::vector{server.get_address()});
  expect_value(simulation.run_task(admin.get_status()), "get_status with the former addresses");
  test_bed.verify_convergence();
}

enum class ServerReturn : std::uint8_t {
  kWithEmptyDisk,  // It knows no peer, so the leader must find it.
  kAtNewAddress,   // The leader cannot find it, so it must ask a peer.
};

template <ServerReturn kReturn>
void run_return_after_move(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  simulation.run_for(3s);
  Node& server = *cluster.list_members(1).front();
  server.machine.crash();
  destroy_nodes(move_all_members(test_bed));
  if (kReturn == ServerReturn::kWithEmptyDisk) {
    Cluster::erase_disk(server);
  } else {
    Node& moved_server = cluster.add_node("moved", /*is_config_server=*/false);
    moved_server.name = server.name;
    std::swap(moved_server.machine.get_disk_image(), server.machine.get_disk_image());
    Cluster::destroy_node(server);
  }
  cluster.start_all_nodes();
  test_bed.verify_convergence();
  expect_all_heartbeats(cluster);
}

void run_former_members(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  Node& server = *cluster.list_members(1).front();
  server.machine.crash();
  const NodeList former_nodes = move_all_members(test_bed);
  simulation.run_for(5s);
  for (Node* node : former_nodes) {
    node->machine.lose_power();
    cluster.start_node(*node);
  }
  simulation.run_for(10s);
  for (Node* node : former_nodes) {
    expect_true(node->get_status().replica().group_id() == 0, "{} belongs to a store", node->name);
    Cluster::erase_disk(*node);
    cluster.start_node(*node);
  }

  // On new disks they do form a store, at the only addresses that the server knows.
  simulation.run_for(10s);
  expect_true(former_nodes.front()->get_status().replica().has_leader(), "no second store has formed");
  if (simulation.get_random().generate_bool()) Cluster::erase_disk(server);
  cluster.start_node(server);
  test_bed.verify_convergence();
  simulation.run_for(10s);
  expect_all_heartbeats(cluster);
}

// Returns the initial members. The first has the least address and remains a member, but its setting lists
// no other current member.
NodeList move_all_but_first_member(TestBed& test_bed) {
  Cluster& cluster = test_bed.get_cluster();
  NodeList nodes = cluster.list_config_nodes();
  for (const Node* node : {nodes[1], nodes[2]})
    expect_value(change_member(test_bed, node, &cluster.start_config_node()),
                 "moving a configuration server");
  test_bed.get_simulation().run_for(5s);
  return nodes;
}

void expect_working_voter(Cluster& cluster, const Node& node) {
  const pb::ClusterStatus status = cluster.fetch_status();
  const pb::MemberStatus* member =
      find_member_status(status.config_replica(), node.get_status().replica().member_id());
  expect_true(status.has_volume() && member != nullptr && is_working_voter(*member),
              "{} has not rejoined the store", node.name);
}

void run_empty_disk_beside_former_members(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  simulator::Random& random = simulation.get_random();
  const NodeList nodes = move_all_but_first_member(test_bed);
  // One former member that has kept its disk is enough, also after a restart.
  if (random.generate_bool()) Cluster::erase_disk(*nodes[random.generate_between(1, 2)]);
  if (random.generate_bool()) {
    for (Node* node : {nodes[1], nodes[2]}) node->machine.lose_power();
  }
  for (const Node* node : cluster.list_config_nodes()) {
    if (std::ranges::count(nodes, node) == 0)
      simulation.get_network().block_link(node->get_address(), nodes[0]->get_address());
  }
  Cluster::erase_disk(*nodes[0]);
  cluster.start_all_nodes();
  simulation.run_for(10s);
  for (const Node* node : nodes)
    expect_true(node->get_status().replica().group_id() == 0, "{} belongs to a second store", node->name);
  simulation.get_network().heal();
  simulation.run_for(10s);
  expect_working_voter(cluster, *nodes[0]);
  expect_value(change_member(test_bed, nullptr, nodes[1]), "adding a former member");
  test_bed.verify_convergence();
}

// With every listed disk emptied, a second store forms, as it must for a restore.
void run_member_in_second_store(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  const NodeList nodes = move_all_but_first_member(test_bed);
  for (Node* node : nodes) Cluster::erase_disk(*node);
  const Address leader_address = cluster.fetch_status().config_replica().leader().address();
  simulation.get_network().block_link(leader_address, nodes[0]->get_address());
  cluster.start_all_nodes();
  simulation.run_for(5s);
  simulation.get_network().heal();
  simulation.run_for(10s);
  const std::string expected_text = nodes[0]->get_address() + " belongs to another configuration store";
  const pb::ClusterStatus status = cluster.fetch_status();
  expect_true(std::ranges::any_of(status.warnings(),
                                  [&](const auto& text) { return text.starts_with(expected_text); }),
              "the status omits \"{}\"", expected_text);
  for (Node* node : nodes) Cluster::erase_disk(*node);
  nodes[0]->config_addresses = {nodes[0]->get_address(), leader_address};
  cluster.start_all_nodes();
  simulation.run_for(10s);
  expect_working_voter(cluster, *nodes[0]);
  test_bed.verify_convergence();
}

void run_unlisted_leader(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  std::vector<Address> follower_addresses = list_addresses(cluster.list_config_nodes());
  std::erase(follower_addresses, cluster.fetch_status().config_replica().leader().address());
  for (Node* node : cluster.list_storage_nodes()) {
    node->machine.crash();
    node->machine.get_disk_image().change_entries({{"local-state", nullptr}});
    node->config_addresses = follower_addresses;
  }
  cluster.start_all_nodes();
  simulation.run_for(10s);
  expect_all_heartbeats(cluster);
  test_bed.verify_convergence();
}

// With `kHasRelay`, the servers still reach the store's other members.
template <bool kHasRelay>
void run_unreachable_leader(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const Address leader_address = cluster.fetch_status().config_replica().leader().address();
  for (const Node* node : cluster.list_storage_nodes()) {
    for (const Address& address : list_addresses(cluster.list_config_nodes())) {
      if (address == leader_address || !kHasRelay)
        simulation.get_network().block_link(node->get_address(), address);
    }
  }
  const auto fetch_checked_status = [&] {
    simulation.run_for(10s);
    pb::ClusterStatus status = cluster.fetch_status();
    simulation.run_task(check_silent_sets(cluster.get_admin().get_transport(), status));
    return status;
  };
  const pb::ClusterStatus status = fetch_checked_status();
  expect_true(status.is_serving(), "the status reports a healthy set as unavailable");
  expect_true(status.warnings_size() == 1, "the status has {} warnings", status.warnings_size());
  if (kHasRelay) expect_all_heartbeats(cluster);
  const NodeList members = cluster.list_members(1);
  for (Node* node : {members[0], members[1]}) node->machine.crash();
  expect_true(!fetch_checked_status().is_serving(), "the status reports a set without a majority as serving");
  simulation.get_network().heal();
  cluster.start_all_nodes();
  test_bed.verify_convergence();
}

void run_refused_changes(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  NodeList nodes = cluster.list_config_nodes();
  const Node* storage_node = cluster.list_storage_nodes().front();
  expect_refusal(change_member(test_bed, nodes[0], nullptr), "left with 2 of the 3 members");
  expect_refusal(change_member(test_bed, nullptr, nodes[0]), "is already one of");
  expect_refusal(change_member(test_bed, storage_node, nullptr), "is not one of");
  expect_refusal(change_member(test_bed, nullptr, storage_node), "it is storage server");
  while (nodes.size() < 7) {
    Node& node = *nodes.emplace_back(&cluster.start_config_node());
    node.machine.crash();
    expect_refusal(change_member(test_bed, nullptr, &node), "does not answer");
    cluster.start_node(node);
    expect_value(change_member(test_bed, nullptr, &node), "adding a configuration server");
  }
  expect_refusal(change_member(test_bed, nullptr, &cluster.start_config_node()), "at most 7");
  const NodeList lost_nodes(nodes.begin(), nodes.begin() + 3);
  destroy_nodes(lost_nodes);
  expect_refusal(change_member(test_bed, nodes.back(), nullptr), "would lose its majority");
  expect_members(cluster, nodes);
  for (const Node* node : lost_nodes)
    expect_value(change_member(test_bed, node, nullptr), "removing a lost member");
  expect_members(cluster, {nodes.begin() + 3, nodes.end()});
  test_bed.verify_convergence();
}

// Any one of the four servers is lost for good, at any moment of a move.
void run_interrupted_move(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  simulator::Random& random = simulation.get_random();
  const Node& new_node = cluster.start_config_node();
  NodeList nodes = cluster.list_config_nodes();
  Node* old_node = nodes[random.generate_below(3)];
  test_bed.get_driver().start_burst(20);
  cluster.spawn_admin_task(cluster.change_config_node(old_node, &new_node));
  expect_true(simulation.run_until([&] { return new_node.get_status().replica().group_id() != 0; }, 1min),
              "the move did not start");
  simulation.run_for(random.generate_duration(0ms, 400ms));
  Node* lost_node = random.choose_element(nodes);
  Cluster::destroy_node(*lost_node);
  simulation.run_for(10s);
  std::erase(nodes, lost_node);
  if (lost_node != old_node)
    expect_value(change_member(test_bed, lost_node, old_node), "replacing the lost server");
  expect_members(cluster, nodes);
  test_bed.verify_convergence();
}

// An added server is down, and one member loses two disks in turn. The other two members remain a majority.
void run_lost_disks_during_addition(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation));
  Cluster& cluster = test_bed.get_cluster();
  Node& node = *cluster.list_config_nodes()[simulation.get_random().generate_below(3)];
  Node& added_node = cluster.start_config_node();
  cluster.spawn_admin_task(cluster.change_config_node(nullptr, &added_node));
  expect_true(simulation.run_until([&] { return added_node.get_status().replica().group_id() != 0; }, 1min),
              "the addition did not start");
  added_node.machine.crash();
  for (int disk_index = 0; disk_index < 2; ++disk_index) {
    Cluster::erase_disk(node);
    cluster.start_node(node);
    simulation.run_for(20s);
  }
  cluster.fetch_status();
  cluster.start_node(added_node);
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"lost-disks-during-config-addition", run_lost_disks_during_addition},
    {"config-store-moved", run_moved_store},
    {"empty-disk-after-config-move", run_return_after_move<ServerReturn::kWithEmptyDisk>},
    {"new-address-after-config-move", run_return_after_move<ServerReturn::kAtNewAddress>},
    {"former-config-servers", run_former_members},
    {"empty-disk-beside-former-config-servers", run_empty_disk_beside_former_members},
    {"member-in-second-config-store", run_member_in_second_store},
    {"unlisted-config-leader", run_unlisted_leader},
    {"unreachable-config-leader", run_unreachable_leader<true>},
    {"unreachable-config-store", run_unreachable_leader<false>},
    {"refused-config-changes", run_refused_changes},
    {"interrupted-config-move", run_interrupted_move}};

}  // namespace
}  // namespace shoal::simulation
