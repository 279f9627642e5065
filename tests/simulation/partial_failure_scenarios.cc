// A link, a disk or a set without slots fails, and the work that does not need it goes on.
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

ClusterOptions generate_options(Simulation& simulation, std::size_t set_count,
                                std::uint32_t widening_threshold) {
  ClusterOptions options = generate_cluster_options(simulation, set_count, widening_threshold);
  options.controller.replacement_delay = 1h;
  return options;
}

NodeList list_followers(Cluster& cluster, SetId set_id) {
  NodeList nodes = cluster.list_members(set_id);
  std::erase(nodes, cluster.find_leader(set_id));
  return nodes;
}

void set_disk_latency(Node& node, Duration latency) {
  simulator::DiskConditions& conditions = node.machine.get_disk_conditions();
  conditions.min_latency = conditions.max_latency = latency;
}

bool has_warning(Cluster& cluster, std::string_view text) {
  return std::ranges::any_of(cluster.fetch_status().warnings(), [text](const std::string& warning) {
    return warning.find(text) != std::string::npos;
  });
}

void expect_within(Simulation& simulation, Duration timeout, std::string_view description,
                   const std::function<bool()>& condition) {
  for (const Duration deadline = simulation.now() + timeout; !condition(); simulation.run_for(200ms))
    expect_true(simulation.now() < deadline, "timed out after {} s: {}", timeout / 1s, description);
}

void expect_duration_below(Simulation& simulation, Duration limit, std::string_view description,
                           const std::function<void()>& action) {
  const Duration start_time = simulation.now();
  action();
  expect_true(simulation.now() - start_time < limit, "{} took {} ms", description,
              (simulation.now() - start_time) / 1ms);
}

std::int64_t fetch_modification_time(Simulation& simulation, Client& client, InodeId inode_id) {
  const Attributes attributes = expect_value(simulation.run_task(client.get_attributes(inode_id)), "getattr");
  return expect_value(simulation.run_task(client.complete_times(attributes)), "stat").modification_time;
}

// The leader of set 1 loses its links to the leader of set 2, or to all members of that set.
void run_link_between_leaders(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 3, 0));
  Cluster& cluster = test_bed.get_cluster();
  const std::array directory_ids{create_unrecorded_directory_on_set(test_bed, 1),
                                 create_unrecorded_directory_on_set(test_bed, 2)};
  InodeId file_id = 0;
  do {
    file_id = test_bed.create_unrecorded_file();
  } while (get_inode_set(test_bed, file_id) != 1 || test_bed.find_owner(get_chunk_slot(file_id, 1)) != 2);
  std::unique_ptr<OpenFile> file = test_bed.get_client().open_file(file_id);
  expect_value(simulation.run_task(file->write(kChunkSize, Bytes(std::string("x")))), "write");

  const bool is_single_link = simulation.get_random().generate_bool();
  const Address address = cluster.find_leader(1)->get_address();
  for (const Node* node : is_single_link ? NodeList{cluster.find_leader(2)} : cluster.list_members(2)) {
    simulation.get_network().block_link(address, node->get_address());
    simulation.get_network().block_link(node->get_address(), address);
  }
  for (const SetId set_id : {1, 2}) {
    expect_duration_below(simulation, is_single_link ? 1s : 10s, "the first create", [&] {
      const Location location = test_bed.find_name_on_set(directory_ids.at(2 - set_id), set_id);
      expect_value(simulation.run_task(test_bed.get_client().create(location, {})), "create");
    });
  }
  expect_duration_below(simulation, 200ms, "a relayed append", [&] {
    expect_value(simulation.run_task(file->append(Bytes(std::string(100 * kKiB, 'y')))), "append");
  });
  file.reset();
  test_bed.run_burst(50);
  const auto is_reported = [&] { return has_warning(cluster, "only through other servers"); };
  expect_within(simulation, 15s, "the warning about the link", is_reported);
  simulation.get_network().heal();
  expect_within(simulation, 10s, "the end of the warning", std::not_fn(is_reported));
  test_bed.verify_convergence();
}

// The disks of both followers of set 3 hang, so its leader serves reads and commits nothing.
void run_commit_stall(Simulation& simulation) {
  constexpr std::uint32_t kWideningThreshold = 64;
  TestBed test_bed(simulation, generate_options(simulation, 3, kWideningThreshold), kNoWorkers);
  Client& client = test_bed.get_client();
  const InodeId parent_id = create_unrecorded_directory_on_set(test_bed, 1);
  const NodeList followers = list_followers(test_bed.get_cluster(), 3);
  for (Node* node : followers) set_disk_latency(*node, 1min);
  const NewFile file{.mode = simulation.get_random().generate_bool() ? S_IFDIR | 0755U : S_IFREG | 0644U};
  expect_duration_below(simulation, 2 * kWideningThreshold * 100ms + 3s, "filling the directory", [&] {
    for (std::uint32_t index = 0; index < 2 * kWideningThreshold; ++index) {
      expect_duration_below(simulation, 1s, "a create", [&] {
        expect_value(simulation.run_task(client.create({parent_id, fmt::to_string(index)}, file)), "create");
      });
      simulation.run_for(100ms);
    }
  });
  for (Node* node : followers) set_disk_latency(*node, 1ms);
  simulation.run_for(2min);  // The queued disk jobs keep their latency.
  expect_within(simulation, 2min, "the widening after the stall", [&] {
    return expect_value(simulation.run_task(client.get_attributes(parent_id)), "getattr").is_wide;
  });
  test_bed.verify_convergence();
}

// A set whose commits are all slow does not count as stalled, so it still gets directories.
void run_slow_commits(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  const InodeId parent_id = create_unrecorded_directory_on_set(test_bed, 1);
  const NodeList members = test_bed.get_cluster().list_members(2);
  for (Node* node : members) set_disk_latency(*node, 1s);
  int name_count = 0;
  expect_within(simulation, 1min, "a directory on the slow set", [&] {
    const Location location{parent_id, fmt::to_string(name_count++)};
    const Attributes directory =
        expect_value(simulation.run_task(test_bed.get_client().create(location, {.mode = S_IFDIR})), "mkdir");
    return get_inode_set(test_bed, directory.inode_id) == 2;
  });
  for (Node* node : members) set_disk_latency(*node, 1ms);
  test_bed.verify_convergence();
}

// The configuration leader hears a follower whose disk hangs, or that has lost the link to its leader.
void run_member_without_progress(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.spare_count = 1;
  TestBed test_bed(simulation, options);
  Cluster& cluster = test_bed.get_cluster();
  Node& follower = *list_followers(cluster, 1).front();
  if (simulation.get_random().generate_bool()) {
    set_disk_latency(follower, 2min);
  } else {
    simulation.get_network().block_link(cluster.find_leader(1)->get_address(), follower.get_address());
  }
  test_bed.run_burst(20);
  expect_within(simulation, options.controller.replacement_delay + 30s, "the replacement", [&] {
    const pb::SetStatus set = cluster.fetch_status().sets(0);
    return set.health() == pb::SetStatus::HEALTHY &&
           std::ranges::none_of(set.members(), [&](const pb::MemberStatus& member) {
             return member.member().name() == follower.name;
           });
  });
  set_disk_latency(follower, 1ms);
  simulation.get_network().heal();
  test_bed.verify_convergence();
}

void run_lagging_destination_member(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2, 0), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  test_bed.create_file(test_bed.find_name_on_set(kRootInodeId, 2));
  Node& follower = *list_followers(cluster, 1).front();
  set_disk_latency(follower, 1500ms);
  expect_value(simulation.run_task(cluster.drain_set(2)), "drain");
  expect_within(simulation, 2min, "the drain", [&] { return cluster.fetch_status().sets_size() == 1; });
  set_disk_latency(follower, 1ms);
  test_bed.verify_convergence();
}

// The home of a widened directory stops asking a busy set for its replication, although one member lags.
void run_widening_with_lagging_member(Simulation& simulation) {
  constexpr std::uint32_t kWideningThreshold = 64;
  TestBed test_bed(simulation, generate_options(simulation, 1, kWideningThreshold), kNoWorkers);
  Node& follower = *list_followers(test_bed.get_cluster(), 1).front();
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  set_disk_latency(follower, 1500ms);
  {
    std::optional<Duration> last_check_time;
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      if (packet.is_request(pb::SetRequest::kCheckReplication)) last_check_time = simulation.now();
      return 0s;
    });
    int name_count = 0;
    expect_within(simulation, 2min, "the end of the replication checks", [&] {
      const Location location{directory_id, fmt::to_string(name_count++)};
      expect_value(simulation.run_task(test_bed.get_client().create(location, {})), "create");
      return last_check_time && simulation.now() - *last_check_time > 10s;
    });
  }
  set_disk_latency(follower, 1ms);
  test_bed.verify_convergence();
}

// Set 2 has handed off its last slot, and nobody else knows of its change. A stat must still ask it.
void run_share_of_set_without_slots(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2, 0), kNoWorkers);
  const InodeId directory_id = test_bed.create_directory_on_set(1).second;
  Client& reader = test_bed.connect_client("reader").client;
  const SetTraffic traffic(simulation, [](const SetPacket& packet) -> std::optional<Duration> {
    if (packet.is_request(pb::SetRequest::kTouchDirectories)) return std::nullopt;
    return 0s;
  });
  const InodeId file_id = test_bed.create_file(test_bed.find_name_on_set(directory_id, 2));
  expect_value(simulation.run_task(test_bed.get_cluster().drain_set(2)), "drain");
  simulation.run_for(30s);
  expect_true(fetch_modification_time(simulation, reader, directory_id) ==
                  fetch_modification_time(simulation, reader, file_id),
              "the modification time lacks the create on set 2");
  expect_true(!reader.get_router().get_layout().get_slot_map().group_by_owner(kAllSlots).contains(2),
              "set 2 still owns slots");
}

const DirectedScenarios kScenarios{{"link-between-leaders", run_link_between_leaders},
                                   {"commit-stall", run_commit_stall},
                                   {"slow-commits", run_slow_commits},
                                   {"member-without-progress", run_member_without_progress},
                                   {"lagging-destination-member", run_lagging_destination_member},
                                   {"widening-with-lagging-member", run_widening_with_lagging_member},
                                   {"share-of-set-without-slots", run_share_of_set_without_slots}};

}  // namespace
}  // namespace shoal::simulation
