// Revivals from a member that has missed changes which other sets have seen.
#include "protocol/inode_number.h"
#include "protocol/protocol_limits.h"
#include "protocol/revivals.h"
#include "rpc/message_codec.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"
#include "tools/fsck/fsck.h"
#include "tools/fsck/loss_acceptance.h"

namespace shoal::simulation {
namespace {

constexpr std::uint32_t kWideningThreshold = 32;
constexpr int kDirectoryCount = 24;

// The history does not cover its calls, since a revival undoes some.
class RevivalTestBed {
 public:
  RevivalTestBed(Simulation& simulation, std::size_t set_count)
      : test_bed(simulation, make_options(set_count), kNoWorkers), simulation_(simulation) {}

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  void expect_success(Task<Status> task, std::string_view action) {
    const Status status = run_task(std::move(task));
    if (!status) fail_scenario("{} failed: {}", action, status.error().to_string());
  }

  InodeId create_file(const Location& location, const std::string& content = "content") {
    const InodeId inode_id = expect_value(run_task(client->create(location, {})), "creating a file").inode_id;
    write_file(inode_id, content);
    return inode_id;
  }

  void write_file(InodeId inode_id, const std::string& content) {
    const std::unique_ptr<OpenFile> file = client->open_file(inode_id);
    expect_success(file->write(0, Bytes(std::string(content))), "writing a file");
  }

  std::vector<Location> create_files(InodeId directory_id, std::string_view prefix,
                                     std::uint32_t file_count) {
    std::vector<Location> locations;
    for (std::uint32_t index = 0; index < file_count; ++index) {
      locations.push_back({directory_id, fmt::format("{}{}", prefix, index)});
      create_file(locations.back());
    }
    simulation_.run_for(5s);  // A widening finishes.
    return locations;
  }

  // Creates one file in each of kDirectoryCount directories, whose slots are random.
  std::vector<Location> create_spread_files(const std::string& content) {
    std::vector<Location> locations;
    for (int index = 0; index < kDirectoryCount; ++index) {
      const Location directory{kRootInodeId, fmt::format("directory{}", index)};
      const Attributes attributes =
          expect_value(run_task(client->create(directory, {.mode = S_IFDIR | 0755})), "creating a directory");
      locations.push_back({attributes.inode_id, "file"});
      create_file(locations.back(), content);
    }
    return locations;
  }

  InodeId create_directory_on_set(const Location& location, SetId set_id) {
    while (true) {
      const Attributes created =
          expect_value(run_task(client->create(location, {.mode = S_IFDIR | 0755})), "creating a directory");
      if (test_bed.find_owner(get_slot(created.inode_id)) == set_id) return created.inode_id;
      expect_success(client->remove_directory(location), "removing a directory");
    }
  }

  InodeId look_up_inode(const Location& location) {
    return expect_value(run_task(client->lookup(location)), "looking up " + location.name).inode_id;
  }

  std::string read_file(const Location& location) {
    const std::unique_ptr<OpenFile> file = client->open_file(look_up_inode(location));
    return std::string(expect_value(run_task(file->read(0, 4 * kChunkSize)), "reading a file").view());
  }

  void expect_content(const std::vector<Location>& locations, const std::string& expected = "content") {
    for (const Location& location : locations)
      expect_true(read_file(location) == expected, "{} has other content", location.name);
  }

  void update_rebalance(bool is_paused, std::uint64_t max_bytes_per_second = 0) {
    pb::ConfigRequest request;
    request.mutable_update_rebalance()->set_is_paused(is_paused);
    request.mutable_update_rebalance()->set_max_bytes_per_second(max_bytes_per_second);
    expect_value(run_task(cluster.get_admin().call(request)), "updating the rebalance");
  }

  // revive_set loses the set's changes from here on. Returns the survivor.
  Node* stop_survivor(SetId set_id) {
    simulation_.run_for(5s);
    NodeList& lost_nodes = lost_nodes_[set_id] = cluster.list_members(set_id);
    if (lost_nodes.back() == cluster.find_leader(set_id)) std::swap(lost_nodes.back(), lost_nodes.front());
    Node* survivor = lost_nodes.back();
    survivor->machine.crash();
    lost_nodes.pop_back();
    return survivor;
  }

  // The first step of revive_set. Starts all nodes, and returns the request that revives the set.
  pb::ConfigRequest erase_lost_members(SetId min_set_id) {
    const auto lost_set = lost_nodes_.extract(lost_nodes_.lower_bound(min_set_id));
    for (Node* node : lost_set.mapped()) Cluster::erase_disk(*node);
    cluster.start_all_nodes();
    pb::ConfigRequest request;
    request.mutable_revive_set()->set_set_id(lost_set.key());
    request.mutable_revive_set()->set_accepts_data_loss(true);
    return request;
  }

  // Revives the first set from `min_set_id` on whose survivor is stopped. Starts all nodes but
  // `stopped_nodes`, and connects a new client, as the procedure requires.
  void revive_set(const NodeList& stopped_nodes = {}, SetId min_set_id = 1) {
    const pb::ConfigRequest request = erase_lost_members(min_set_id);
    for (Node* node : stopped_nodes) node->machine.crash();
    simulation_.run_for(10s);
    expect_value(run_task(cluster.get_admin().call(request)), "reviving a set");
    simulation_.run_for(30s);
    if (stopped_nodes.empty()) test_bed.wait_for_recovery();
    client = &test_bed.connect_client(fmt::format("reconnected{}", ++revival_count_)).client;
  }

  void wait_for_warning(std::string_view text) {
    const Duration deadline = simulation_.now() + 10min;
    const auto has_text = [&](const std::string& warning) { return warning.find(text) != std::string::npos; };
    while (std::ranges::none_of(cluster.fetch_status().warnings(), has_text)) {
      expect_true(simulation_.now() < deadline, "the status has no warning with \"{}\"", text);
      simulation_.run_for(1s);
    }
  }

  FsckReport check_volume() {
    return expect_value(simulation_.run_task(run_fsck(cluster.get_admin(), {.bucket_count = 1024}), 1h),
                        "fsck");
  }

  void rename_entry(const Location& source, const Location& destination) {
    expect_success(client->rename(source, destination), "renaming " + source.name);
  }

  InodeId look_up_lost_and_found() { return look_up_inode({kRootInodeId, "lost+found"}); }

  TestBed test_bed;
  Cluster& cluster = test_bed.get_cluster();
  Client* client = &test_bed.get_client();

 private:
  static ClusterOptions make_options(std::size_t set_count) {
    ClusterOptions options{.set_count = set_count, .widening_threshold = kWideningThreshold};
    options.controller.replacement_delay = 1h;
    return options;
  }

  Simulation& simulation_;
  std::map<SetId, NodeList> lost_nodes_;
  int revival_count_ = 0;
};

bool has_path(const FsckReport& report, const std::string& path) {
  return std::ranges::any_of(report.faults, [&](const Fault& fault) { return fault.paths.contains(path); });
}

void run_revival_of_widened_home(Simulation& simulation) {
  RevivalTestBed bed(simulation, 3);
  const InodeId directory_id = bed.test_bed.create_directory_on_set(1).second;
  bed.stop_survivor(1);
  bed.create_files(directory_id, "lost", 2 * kWideningThreshold);
  Client& former_client = *bed.client;
  bed.revive_set();

  expect_code(bed.run_task(former_client.create(bed.test_bed.find_name_on_set(directory_id, 2), {})),
              ErrorCode::kEvicted, "a creation by a client that knows the directory as wide");
  const std::vector<Location> locations = bed.create_files(directory_id, "new", 2 * kWideningThreshold);
  bed.client = &bed.test_bed.connect_client("reader").client;
  bed.expect_content(locations);
}

void run_revival_of_widened_share(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const InodeId directory_id = bed.test_bed.create_directory_on_set(1).second;
  const std::vector<Location> locations = bed.create_files(directory_id, "old", kWideningThreshold - 2);
  bed.stop_survivor(2);
  bed.create_files(directory_id, "lost", kWideningThreshold);
  bed.revive_set();
  bed.expect_content(locations);
}

// The survivor of set 2 has the copy of an aborted attempt, in more than one page. It misses renames and
// removals in the narrow directory, and the attempt that finishes.
void run_revival_with_aborted_copy(Simulation& simulation) {
  RevivalTestBed bed(simulation, 3);
  const InodeId directory_id = bed.test_bed.create_directory_on_set(1).second;
  PacketGate pulls(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kPullEntries) && packet.request.set_id() == 3;
  });
  std::vector<Location> locations;
  while (locations.size() < kEntryPageSize + 200) {
    locations.push_back(bed.test_bed.find_name_on_set(directory_id, 2));
    expect_value(bed.run_task(bed.client->create(locations.back(), {})), "creating a file");
  }
  simulation.run_for(30s);  // Another attempt copies all names to set 2.
  bed.stop_survivor(2);
  std::set<std::string> expected_names;
  for (std::size_t index = 0; index < locations.size(); ++index) {
    Location location = locations[index];
    if (index % 40 == 0) {
      bed.expect_success(bed.client->unlink(location), "removing a file");
      continue;
    }
    if (index % 40 == 1) {
      location = bed.test_bed.find_name_on_set(directory_id, 2);
      bed.rename_entry(locations[index], location);
    }
    expected_names.insert(location.name);
  }
  pulls.open();
  simulation.run_for(30s);
  bed.revive_set();

  std::set<std::string> names;
  const std::unique_ptr<DirectoryStream> stream = bed.client->open_directory(directory_id);
  while (true) {
    const auto entries = expect_value(bed.run_task(stream->read_page()), "listing the directory");
    if (entries.empty()) break;
    for (const DirectoryEntry& entry : entries) names.insert(entry.name);
  }
  expect_true(names == expected_names, "the listing differs: name_count={} expected={}", names.size(),
              expected_names.size());
}

void run_revival_after_widening_and_move(Simulation& simulation) {
  RevivalTestBed bed(simulation, 3);
  const InodeId directory_id = bed.test_bed.create_directory_on_set(1).second;
  const std::vector<Location> locations = bed.create_files(directory_id, "old", kWideningThreshold - 2);
  bed.stop_survivor(2);
  bed.create_files(directory_id, "lost", kWideningThreshold);
  bed.expect_success(bed.cluster.drain_set(3), "draining a set");
  simulation.run_for(1min);
  // The recovery, and with it the move to set 2, waits for the directory's home.
  const std::uint32_t slot_count = bed.cluster.fetch_status().sets(1).slot_count();
  bed.revive_set(bed.cluster.list_members(1));
  bed.wait_for_warning("start or revive set 1");
  expect_true(bed.cluster.fetch_status().sets(1).slot_count() == slot_count,
              "set 2 imported slots during the recovery");
  bed.cluster.start_all_nodes();
  bed.cluster.wait_until_healthy();
  bed.expect_content(locations);
}

// Set 2 copies its share of a directory without its survivor. It is revived, and its drain is ordered, during
// the same attempt at widening, which waits for set 3.
void run_handoff_during_widening_after_revival(Simulation& simulation) {
  RevivalTestBed bed(simulation, 3);
  const InodeId directory_id = bed.create_directory_on_set({kRootInodeId, "wide"}, 1);
  std::vector<Location> locations(kWideningThreshold - 2);
  for (Location& location : locations)
    bed.create_file(location = bed.test_bed.find_name_on_set(directory_id, 2));
  bed.stop_survivor(2);
  int copy_count = 0;
  bool has_started_move = false;
  PacketGate pulls(simulation, [&](const SetPacket& packet) {
    if (packet.is_reply(pb::SetRequest::kPullEntries) && packet.request.set_id() != 3) ++copy_count;
    has_started_move |= packet.is_request(pb::SetRequest::kImportBatch);
    return packet.is_request(pb::SetRequest::kPullEntries) && packet.request.set_id() == 3;
  });
  bed.create_files(directory_id, "new", 2);
  simulation.run_for(1min);  // Each abort lengthens the timeout of the next attempt.
  copy_count = 0;
  expect_true(simulation.run_until([&] { return copy_count == 2; }, 1min), "sets 1 and 2 copied no share");
  const pb::ConfigRequest revival = bed.erase_lost_members(2);
  while (!bed.run_task(bed.cluster.get_admin().call(revival))) simulation.run_for(100ms);
  bed.expect_success(bed.cluster.drain_set(2), "draining a set");
  bed.wait_for_warning("restoring the entries of wide directories");
  expect_true(!has_started_move, "a move started during the recovery");
  pulls.release();
  simulation.run_for(1min);
  expect_true(copy_count == 2, "another attempt finished the widening: copy_count={}", copy_count);
  bed.cluster.wait_until_healthy();
  bed.client = &bed.test_bed.connect_client("reader").client;
  bed.expect_content(locations);
}

// Set 2 takes slots over from set 3 without its survivor. One directory widens before that handoff, and one
// after it. Clients ask the revived set to attach to both before it imports the slots again, and must wait.
// With kRevivesSource, set 3 is revived too, from a survivor that has only the first widening.
template <bool kRevivesSource>
void run_repeated_import_of_wide_entries(Simulation& simulation) {
  RevivalTestBed bed(simulation, 3);
  bed.create_spread_files(std::string(kChunkSize, 'o'));
  const InodeId early_id = bed.create_directory_on_set({kRootInodeId, "early"}, 1);
  const InodeId late_id = bed.create_directory_on_set({kRootInodeId, "late"}, 1);
  const std::vector<Location> locations = bed.create_files(late_id, "old", kWideningThreshold - 2);
  const std::array attaching_locations{bed.test_bed.find_name_on_set(early_id, 2),
                                       bed.test_bed.find_name_on_set(late_id, 2)};
  std::vector<Location> removed_locations = bed.create_files(early_id, "old", kWideningThreshold - 2);
  std::erase_if(removed_locations, [&](const Location& location) {
    return bed.test_bed.find_owner(get_slot(hash_name(early_id, location.name))) != 3;
  });
  bed.update_rebalance(false, 16 * kKiB);
  bed.expect_success(bed.cluster.drain_set(3), "draining a set");
  while (std::ranges::count(bed.cluster.fetch_status().moves(), 2, &pb::MoveProgress::destination_set_id) ==
         0)
    simulation.run_for(10ms);
  bed.update_rebalance(true, 16 * kKiB);
  Node* destination_survivor = bed.stop_survivor(2);
  bed.create_files(early_id, "new", kWideningThreshold);
  for (const Location& location : removed_locations)
    bed.expect_success(bed.client->unlink(location), "removing a file");
  if (kRevivesSource) bed.stop_survivor(3);
  bed.update_rebalance(false);
  bed.wait_for_warning("a member of set 2 lacks committed changes");
  bed.create_files(late_id, "new", kWideningThreshold);

  if (kRevivesSource) bed.revive_set({destination_survivor}, 3);
  bed.revive_set(bed.cluster.list_members(3));
  PacketGate imports(simulation,
                     [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kImportBatch); });
  bed.cluster.start_all_nodes();
  imports.expect_packet();
  std::vector<const Operation*> creations;
  for (const Location& location : attaching_locations) {
    const ClientConnection creator = bed.test_bed.connect_client(fmt::format("creator{}", creations.size()));
    creations.push_back(&bed.test_bed.start_operation(
        creator, {.type = OperationType::kCreate, .location = location, .file_type = S_IFREG}));
  }
  simulation.run_for(10s);
  expect_true(std::ranges::none_of(creations, &Operation::has_returned),
              "a creation returned before the repeated import");
  imports.release();
  for (const Operation* creation : creations) {
    expect_true(bed.test_bed.wait_for_return(*creation).code == ErrorCode::kOk, "a creation failed: {}",
                creation->describe());
    bed.look_up_inode(creation->location);
  }
  bed.cluster.wait_until_healthy();
  bed.expect_content(locations);
  for (const Location& location : removed_locations) bed.create_file(location);
}

// The survivors of set 3 and set 2 miss a handoff between them, whose redirect stays in the layout of set 1.
// Set 3 fetches that layout while it searches for a leader of set 2.
void run_revival_with_redirect_of_lost_handoff(Simulation& simulation) {
  RevivalTestBed bed(simulation, 3);
  const std::string content(kChunkSize, 'o');
  const std::vector<Location> locations = bed.create_spread_files(content);
  const InodeId directory_id = bed.create_directory_on_set({kRootInodeId, "wide"}, 1);
  const std::vector<Location> old_locations = bed.create_files(directory_id, "old", kWideningThreshold - 2);
  bed.update_rebalance(false, 16 * kKiB);
  bed.expect_success(bed.cluster.drain_set(3), "draining a set");
  while (std::ranges::count(bed.cluster.fetch_status().moves(), 2, &pb::MoveProgress::destination_set_id) ==
         0)
    simulation.run_for(10ms);
  bed.update_rebalance(true, 16 * kKiB);
  const NodeList destination_nodes = bed.cluster.list_members(2);
  bed.stop_survivor(2);
  bed.stop_survivor(3);
  bed.update_rebalance(false);
  bed.wait_for_warning("a member of set 2 lacks committed changes");
  // The widening calls the owner of every slot, so set 1 receives the redirect.
  bed.create_files(directory_id, "lost", kWideningThreshold);

  bed.update_rebalance(true);
  bed.revive_set(destination_nodes, 3);
  simulation.run_for(2min);
  bed.revive_set();
  bed.expect_content(locations, content);
  bed.expect_content(old_locations);
  bed.update_rebalance(false);
  bed.cluster.wait_until_healthy();
  bed.expect_content(locations, content);
  bed.expect_content(old_locations);
}

// Returns once the survivor of `set_id` has logged the start of a move from set 1 to set 2, and has stopped.
std::vector<Location> start_slow_move(RevivalTestBed& bed, const std::string& content, SetId set_id = 1) {
  std::vector<Location> locations = bed.create_spread_files(content);
  bed.update_rebalance(false, 64 * kKiB);
  bed.expect_success(bed.cluster.add_servers(1, 0), "adding a set");
  while (bed.cluster.fetch_status().moves().empty()) bed.test_bed.get_simulation().run_for(100ms);
  bed.stop_survivor(set_id);
  return locations;
}

void run_revival_of_copying_source(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  const std::string content(512 * kKiB, 'o');
  const std::vector<Location> locations = start_slow_move(bed, content);
  for (const Location& location : locations)
    bed.write_file(bed.look_up_inode(location), std::string(content.size(), 'n'));
  simulation.run_for(15s);
  bed.update_rebalance(true, 64 * kKiB);
  expect_true(!bed.cluster.fetch_status().moves().empty(), "the move finished before the revival");
  bed.revive_set();
  bed.update_rebalance(false);
  bed.cluster.wait_until_healthy();
  bed.expect_content(locations, content);
  bed.cluster.expect_clean_fsck();
}

// The survivor of `set_id` stops before a move from set 1 to set 2 is due.
std::vector<Location> grow_without_survivor(RevivalTestBed& bed, SetId set_id, const std::string& content) {
  std::vector<Location> locations = bed.create_spread_files(content);
  bed.update_rebalance(true);
  bed.expect_success(bed.cluster.add_servers(1, 0), "adding a set");
  bed.stop_survivor(set_id);
  bed.test_bed.get_simulation().run_for(10s);  // The store learns of the failure.
  bed.update_rebalance(false, 64 * kKiB);
  return locations;
}

void run_revival_of_former_owner(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  const std::vector<Location> locations = grow_without_survivor(bed, 1, "content");
  while (!bed.cluster.fetch_status().is_balanced()) simulation.run_for(1s);
  bed.revive_set();
  bed.cluster.expect_clean_fsck();
  for (const Location& location : locations) bed.write_file(bed.look_up_inode(location), "changed");
  bed.expect_success(bed.cluster.drain_set(2), "draining a set");
  bed.cluster.wait_until_healthy();
  bed.expect_content(locations, "changed");
  bed.cluster.expect_clean_fsck();
}

// The move finishes, but the store gets no reply to its orders.
void run_revival_after_unrecorded_handoff(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  const std::string content(512 * kKiB, 'o');
  const std::vector<Location> locations = start_slow_move(bed, content);
  {
    bool has_read_from_destination = false;
    PacketGate replies(simulation, [&](const SetPacket& packet) {
      has_read_from_destination |=
          packet.is_request(pb::SetRequest::kReadChunk) && packet.request.set_id() == 2;
      return packet.is_reply(pb::SetRequest::kRunMove);
    });
    simulation.run_for(10min);
    expect_true(bed.cluster.fetch_status().sets(1).slot_count() == 0, "the store has recorded the handoff");
    for (Node* node : bed.cluster.list_config_nodes()) node->machine.crash();
    bed.expect_content(locations, content);
    expect_true(has_read_from_destination, "the handoff did not precede the revival");
  }
  bed.revive_set();
  bed.cluster.wait_until_healthy();
  bed.expect_content(locations, content);
  bed.cluster.expect_clean_fsck();
}

// The survivor has missed the whole move, and the store's orders do not reach the revived set.
void run_revival_after_unrecorded_move(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  const std::string content(512 * kKiB, 'n');
  const std::vector<Location> locations = grow_without_survivor(bed, 1, std::string(content.size(), 'o'));
  while (bed.cluster.fetch_status().moves().empty()) simulation.run_for(100ms);
  simulation.run_for(2s);
  const NodeList destination_nodes = bed.cluster.list_members(2);
  PacketGate orders(simulation,
                    [](const SetPacket& packet) { return packet.is_reply(pb::SetRequest::kRunMove); });
  simulation.run_for(10min);
  for (Node* node : bed.cluster.list_config_nodes()) node->machine.crash();
  std::vector<InodeId> inode_ids;
  for (const Location& location : locations)
    bed.write_file(inode_ids.emplace_back(bed.look_up_inode(location)), content);
  orders.set_predicate([](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kRunMove); });
  bed.revive_set(destination_nodes);
  Client& reader = bed.test_bed.connect_client("reader", 5s).client;
  for (const InodeId inode_id : inode_ids) {
    const std::unique_ptr<OpenFile> file = reader.open_file(inode_id);
    const Result<Bytes> bytes = bed.run_task(file->read(0, 1));
    expect_true(!bytes, "the revived set served inode {:x} before the destination of its move had answered",
                inode_id);
  }
  bed.cluster.start_all_nodes();
  const auto is_current = [&](const Location& location) { return bed.read_file(location) == content; };
  expect_true(std::ranges::count_if(locations, is_current) > 0, "the moved files have their old content");
  orders.open();
  bed.cluster.wait_until_healthy();
  bed.cluster.expect_clean_fsck();
}

void expect_no_loss_at_destination(RevivalTestBed& bed, const std::vector<Location>& old_locations,
                                   const std::string& content) {
  const bool has_missed_recovery = bed.cluster.fetch_status().volume().incarnation().version() != 0;
  bed.revive_set();
  // A survivor that has missed a recovery may lack marks, so intact files become suspect.
  if (has_missed_recovery) bed.test_bed.accept_losses();
  bed.update_rebalance(false);
  bed.expect_content(old_locations, content);
  const std::vector<Location> locations = bed.create_files(kRootInodeId, "new", 2 * kWideningThreshold);
  bed.cluster.wait_until_healthy();
  bed.cluster.expect_clean_fsck();
  bed.expect_success(bed.cluster.drain_set(2), "draining a set");
  bed.cluster.wait_until_healthy();
  bed.expect_content(old_locations, content);
  bed.expect_content(locations);
}

void run_revival_of_new_owner(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  const std::string content(512 * kKiB, 'o');
  const std::vector<Location> locations = start_slow_move(bed, content, 2);
  bed.wait_for_warning("a member of set 2 lacks committed changes");
  // The next leader of the source must wait too.
  if (simulation.get_random().generate_bool()) bed.cluster.find_leader(1)->machine.crash();
  simulation.run_for(1min);
  expect_true(bed.cluster.fetch_status().is_serving(), "the status reports slots without an owner");
  bed.expect_content(locations, content);
  const FsckReport report = bed.check_volume();
  expect_true(report.faults.empty() && !report.may_have_missed_slots, "fsck reports the waiting move");
  expect_no_loss_at_destination(bed, locations, content);
}

// Both survivors miss the handoff. With an even seed, that of the source also misses the start of the move.
void run_revival_of_source_and_destination(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  const std::string content(512 * kKiB, 'o');
  const std::vector<Location> locations =
      simulation.get_seed() % 2 == 0 ? grow_without_survivor(bed, 1, content) : start_slow_move(bed, content);
  while (bed.cluster.fetch_status().moves().empty()) simulation.run_for(100ms);
  Node* destination_survivor = bed.stop_survivor(2);
  bed.wait_for_warning("a member of set 2 lacks committed changes");
  bed.revive_set({destination_survivor});
  bed.expect_content(locations, content);
  expect_no_loss_at_destination(bed, locations, content);
}

// The source's survivor has the handoff, and the destination's survivor lacks it.
void run_revival_of_waiting_source(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  const std::string content(512 * kKiB, 'o');
  const std::vector<Location> locations = start_slow_move(bed, content, 2);
  bed.wait_for_warning("a member of set 2 lacks committed changes");
  NodeList stopped_nodes = bed.cluster.list_storage_nodes();
  std::erase_if(stopped_nodes, [](const Node* node) { return node->machine.is_running(); });
  bed.stop_survivor(1);
  bed.revive_set(stopped_nodes);
  expect_no_loss_at_destination(bed, locations, content);
}

// The survivor's disk is rolled back to before a recorded move, whose slots the set must then adopt.
void run_revival_before_recorded_import(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  bed.create_spread_files("content");
  bed.update_rebalance(true);
  bed.expect_success(bed.cluster.add_servers(1, 0), "adding a set");
  Node& survivor = *bed.stop_survivor(2);
  simulator::DiskImage image = survivor.machine.get_disk_image().clone();
  bed.cluster.start_node(survivor);
  bed.update_rebalance(false);
  bed.cluster.wait_until_healthy();
  survivor.machine.crash();
  survivor.machine.get_disk_image() = std::move(image);
  bed.revive_set();
  const std::vector<Location> locations = bed.create_files(kRootInodeId, "new", 2 * kWideningThreshold);
  expect_true(std::ranges::count(bed.check_volume().faults, FaultKind::kSlotOwnership, &Fault::kind) == 0,
              "some slots have no owner");
  bed.expect_success(bed.cluster.drain_set(2), "draining a set");
  bed.cluster.wait_until_healthy();
  bed.expect_content(locations);
}

void run_revival_of_degraded_destination(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  const std::vector<Location> locations = grow_without_survivor(bed, 2, "content");
  simulation.run_for(1min);
  expect_true(bed.cluster.fetch_status().moves().empty(), "a move to a degraded set has started");
  bed.wait_for_warning("the rebalance waits for set 2");
  expect_no_loss_at_destination(bed, locations, "content");
}

void run_repeated_revival(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  std::set<InodeId> inode_ids;
  bed.stop_survivor(1);
  for (int revival_count = 0; revival_count < 3; ++revival_count) {
    bed.revive_set();
    bed.stop_survivor(1);
    const InodeId inode_id = bed.create_file({kRootInodeId, "file"});
    expect_true(inode_ids.insert(inode_id).second, "inode id {:x} was issued twice", inode_id);
  }
}

// A third of the files are truncated, a third removed and a third extended.
void run_fsck_after_lost_content(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const std::vector<Location> locations = bed.create_spread_files(std::string(2 * kChunkSize + 100, 'x'));
  bed.stop_survivor(2);
  for (int index = 0; index < kDirectoryCount; index += 3) {
    const InodeId truncated_id = bed.look_up_inode(locations[index]);
    expect_value(bed.run_task(bed.client->set_attributes(truncated_id, {.size = 0})), "truncating a file");
    bed.expect_success(bed.client->unlink(locations[index + 1]), "removing a file");
    bed.write_file(bed.look_up_inode(locations[index + 2]), std::string(3 * kChunkSize, 'x'));
  }
  simulation.run_for(1min);
  bed.revive_set();
  const FsckReport report = bed.check_volume();
  expect_true(!report.is_clean(), "fsck found no fault");
  for (int index = 0; index < kDirectoryCount; ++index) {
    const Location& location = locations[index];
    if (has_path(report, fmt::format("/directory{}/file", index))) {
      bed.expect_success(bed.client->unlink(location), "removing a damaged file");
    } else if (bed.run_task(bed.client->lookup(location))) {
      expect_true(bed.read_file(location).find('\0') == std::string::npos, "fsck omits file {}", index);
      bed.write_file(bed.look_up_inode(location), std::string(3 * kChunkSize, 'y'));
    }
  }
  simulation.run_for(10min);
  bed.cluster.expect_clean_fsck();
}

// A truncation removes all bytes of a block that stays in the block map. The survivor misses the next write
// to that block, so its chunk equals that of an intact file without this write.
void run_fsck_after_lost_write_to_emptied_block(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const Location location{bed.create_directory_on_set({kRootInodeId, "intact"}, 1), "file"};
  const InodeId inode_id = bed.create_file(location);
  ChunkIndex index = 1;
  while (bed.test_bed.find_owner(get_chunk_slot(inode_id, index)) != 2) ++index;
  const std::uint64_t offset = index * kChunkSize;
  const Bytes content(std::string(50, 'x'));
  {
    const std::unique_ptr<OpenFile> file = bed.client->open_file(inode_id);
    bed.expect_success(file->write(offset + content.size(), content), "writing a file");
    expect_value(bed.run_task(bed.client->set_attributes(inode_id, {.size = offset + content.size()})),
                 "truncating a file");
    simulation.run_for(1min);
    bed.stop_survivor(2);
    bed.expect_success(file->write(offset, content), "writing a file");
  }
  bed.revive_set();
  const std::unique_ptr<OpenFile> file = bed.client->open_file(inode_id);
  expect_code(bed.run_task(file->read(offset, content.size())), ErrorCode::kIo, "reading a suspect file");
  expect_true(has_path(bed.check_volume(), "/intact/file"), "fsck omits the damaged file");
  bed.test_bed.accept_losses();
  const Bytes bytes = expect_value(bed.run_task(file->read(offset, content.size())), "reading a file");
  expect_true(bytes.view() == std::string(content.size(), '\0'), "the revival did not lose the write");
  bed.cluster.expect_clean_fsck();
}

void run_removal_of_dangling_names(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const auto [parent, parent_id] = bed.test_bed.create_directory_on_set(1);
  const InodeId source_id = bed.create_directory_on_set({kRootInodeId, "source"}, 2);
  bed.stop_survivor(2);
  for (const Location& location : bed.create_files(source_id, "file", 2))
    bed.expect_success(bed.client->rename(location, {parent_id, location.name}), "renaming a file");
  const Location directory{parent_id, "directory"};
  bed.create_directory_on_set(directory, 2);
  bed.revive_set();

  const FsckReport report = bed.check_volume();
  for (const std::string_view name : {"file0", "file1", "directory"})
    expect_true(has_path(report, fmt::format("/{}/{}", parent.name, name)), "fsck omits {}", name);
  bed.expect_success(bed.client->unlink({parent_id, "file0"}), "removing a dangling name");
  bed.create_file({parent_id, "new"});
  bed.expect_success(bed.client->rename({parent_id, "new"}, {parent_id, "file1"}),
                     "replacing a dangling name");
  bed.expect_success(bed.client->remove_directory(directory), "removing a dangling directory");
  bed.cluster.expect_clean_fsck();
}

// Set 2 loses its half of each rename. What it received has no name, and what it gave away has two.
void run_repair_of_split_renames(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const InodeId intact_id = bed.create_directory_on_set({kRootInodeId, "intact"}, 1);
  const InodeId revived_id = bed.create_directory_on_set({kRootInodeId, "revived"}, 2);
  std::vector<Location> sources = bed.create_files(intact_id, "unnamed", 4);
  std::vector<InodeId> unnamed_ids;
  unnamed_ids.reserve(sources.size());
  for (const Location& location : sources) unnamed_ids.push_back(bed.look_up_inode(location));
  expect_value(bed.run_task(bed.client->link(unnamed_ids.front(), {intact_id, "link"})), "linking a file");
  bed.create_file(sources.emplace_back(Location{revived_id, "duplicate"}));
  std::map<std::string, InodeId> directory_ids;
  for (const SetId home_id : {1, 2}) {
    for (const Location& location : {Location{intact_id, fmt::format("received{}", home_id)},
                                     Location{revived_id, fmt::format("sent{}", home_id)}}) {
      directory_ids[location.name] = bed.create_directory_on_set(sources.emplace_back(location), home_id);
      bed.create_file({directory_ids[location.name], "file"});
    }
  }
  bed.stop_survivor(2);
  for (const Location& source : sources)
    bed.rename_entry(source, {source.directory_id == intact_id ? revived_id : intact_id, source.name});
  simulation.run_for(10s);
  bed.revive_set();
  simulation.run_for(10min);  // Every collection of garbage runs.
  // Its inode may have lost a write that preceded the rename.
  const FsckReport report = bed.check_volume();
  expect_true(report.fault_count == 1 && has_path(report, "/intact/duplicate"),
              "expected one suspect file: fault_count={}", report.fault_count);
  bed.test_bed.accept_losses();

  const InodeId found_id = bed.look_up_lost_and_found();
  bed.cluster.expect_clean_fsck();
  bed.expect_success(bed.client->unlink({intact_id, "link"}), "removing a link");
  bed.expect_success(bed.client->unlink({revived_id, "duplicate"}), "removing one of two names");
  simulation.run_for(10min);
  bed.expect_content({{intact_id, "duplicate"}});
  const Location extra_name{found_id,
                            std::to_string(encode_inode_number(bed.look_up_inode({intact_id, "duplicate"})))};
  expect_true(!bed.run_task(bed.client->lookup(extra_name)), "both repairs raised the link count");
  for (const InodeId inode_id : unnamed_ids)
    bed.expect_content({{found_id, std::to_string(encode_inode_number(inode_id))}});
  for (const Location& location :
       {Location{found_id, std::to_string(encode_inode_number(directory_ids["received1"]))},
        Location{found_id, std::to_string(encode_inode_number(directory_ids["received2"]))},
        Location{intact_id, "sent1"}, Location{revived_id, "sent2"}}) {
    bed.expect_content({{bed.look_up_inode(location), "file"}});
  }
  bed.cluster.expect_clean_fsck();
}

// Old files get two names and one link, through a lost rename or a lost link count, and then lose one name.
// Large files are freed by the ClosedFileCollector, and small ones by the GarbageCollector.
void run_removal_after_recovery(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const InodeId intact_id = bed.create_directory_on_set({kRootInodeId, "intact"}, 1);
  const InodeId revived_id = bed.create_directory_on_set({kRootInodeId, "revived"}, 2);
  const std::string content(simulation.get_seed() % 2 == 0 ? 2 * kChunkSize : 100, 'o');
  // The inode of "remote" is on the intact set.
  bed.create_file({intact_id, "remote"}, content);
  bed.rename_entry({intact_id, "remote"}, {revived_id, "remote"});
  for (const char* name : {"local", "replaced", "removed"}) bed.create_file({revived_id, name}, content);
  const InodeId linked_id = bed.create_file({revived_id, "linked"}, content);
  bed.stop_survivor(2);
  for (const char* name : {"remote", "local", "replaced"})
    bed.rename_entry({revived_id, name}, {intact_id, name});
  expect_value(bed.run_task(bed.client->link(linked_id, {intact_id, "linked"})), "linking a file");
  simulation.run_for(10s);
  bed.revive_set();

  bed.test_bed.accept_losses();
  bed.create_file({intact_id, "new"});
  bed.rename_entry({intact_id, "new"}, {intact_id, "replaced"});
  expect_true(bed.run_task(bed.client->unlink({revived_id, "remote"})).code() == ErrorCode::kNotFound,
              "the inode on the intact set has kept its former name");
  for (const Location& location : {Location{revived_id, "local"}, Location{revived_id, "linked"},
                                   Location{revived_id, "removed"}, Location{intact_id, "replaced"}}) {
    bed.expect_success(bed.client->unlink(location), "removing " + location.name);
  }
  const std::vector<Location> kept{
      {intact_id, "remote"}, {intact_id, "local"}, {revived_id, "replaced"}, {intact_id, "linked"}};
  simulation.run_for(2min);
  bed.cluster.find_leader(1)->machine.crash();
  bed.cluster.start_all_nodes();
  simulation.run_for(2min);
  bed.expect_content(kept, content);
  const FsckReport report = bed.check_volume();
  expect_true(report.is_clean() && report.orphan_count == 0 && report.file_count == kept.size(),
              "after the removals: fault_count={} orphan_count={} file_count={}", report.fault_count,
              report.orphan_count, report.file_count);
  const pb::ClusterStatus status = bed.cluster.fetch_status();
  expect_true(status.warnings().empty(), "the status has warnings: {}", fmt::join(status.warnings(), "; "));
}

// The id counter of set 2 is beyond the id ranges of 8 revivals. One of its files gets two names and one
// link. Set 2 is revived with an odd seed, and set 1 with an even one.
void run_revival_with_high_id_counter(Simulation& simulation) {
  RevivalTestBed bed(simulation, 1);
  {
    PacketGate handoffs(simulation, [](const SetPacket& packet) {
      return packet.is_request(pb::SetRequest::kImportBatch) && packet.request.import_batch().has_handoff();
    });
    bed.expect_success(bed.cluster.add_servers(1, 0), "adding a set");
    handoffs.expect_packet();
    simulator::Packet packet = handoffs.take_packets().front();
    pb::SetRequest request = *decode_body<pb::SetRequest>(packet.message.body);
    request.mutable_import_batch()->mutable_handoff()->mutable_counters()->set_last_id(8 *
                                                                                       kIdCountPerRevival);
    packet.message.body = encode_body(request);
    handoffs.send_packets({packet});
  }
  bed.cluster.wait_until_healthy();
  const Location local{bed.create_directory_on_set({kRootInodeId, "local"}, 2), "file"};
  const Location remote{bed.create_directory_on_set({kRootInodeId, "remote"}, 1), "file"};
  expect_true(!predates_revival(bed.create_file(local), 8), "set 2 did not import the id counter");
  const bool revives_owner = simulation.get_seed() % 2 == 1;
  if (!revives_owner) bed.rename_entry(local, remote);
  bed.stop_survivor(revives_owner ? 2 : 1);
  const Location& source = revives_owner ? local : remote;
  const Location& destination = revives_owner ? remote : local;
  bed.rename_entry(source, destination);
  simulation.run_for(10s);
  bed.revive_set();

  bed.test_bed.accept_losses();
  // The recovery removes the old name of an inode on an intact set.
  expect_code(bed.run_task(bed.client->unlink(source)), revives_owner ? ErrorCode::kOk : ErrorCode::kNotFound,
              "removing the old name");
  simulation.run_for(2min);
  bed.expect_content({destination});
  bed.expect_success(bed.client->unlink(destination), "removing the last name");
  simulation.run_for(2min);
  const FsckReport report = bed.check_volume();
  expect_true(report.is_clean() && report.file_count == 0, "after the removals: fault_count={} file_count={}",
              report.fault_count, report.file_count);
}

// A file may be lost, but must not mix two versions.
Task<Result<std::string>> read_whole_version(Client& client, std::string path) {
  SHOAL_CO_ASSIGN(const Attributes attributes, co_await client.lookup_path(path));
  const std::unique_ptr<OpenFile> file = client.open_file(attributes.inode_id);
  SHOAL_CO_ASSIGN(const Bytes content, co_await file->read(0, 4 * kChunkSize));
  expect_true(
      !content.empty() && content.view().find_first_not_of(content.view().front()) == std::string::npos,
      "{} is empty or mixes two versions: inode_id={} size={} offset={}", path, attributes.inode_id,
      content.size(), content.view().find_first_not_of(content.view().substr(0, 1)));
  co_return std::string(content.view());
}

// The configuration leader, the sets' leaders and other nodes lose power during a recovery, while clients
// wait for it. The store may also be restored from a backup. With kLosesSurvivor, set 2 loses all three
// disks.
template <bool kLosesSurvivor>
void run_recovery_under_crashes(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  RevivalTestBed bed(simulation, 3);
  const std::string new_content(2 * kChunkSize + 100, 'n');
  const std::vector<Location> locations = bed.create_spread_files(std::string(new_content.size(), 'o'));
  const InodeId intact_id = bed.create_directory_on_set({kRootInodeId, "intact"}, 1);
  const InodeId revived_id = bed.create_directory_on_set({kRootInodeId, "revived"}, 2);
  const InodeId unnamed_id = bed.create_file({intact_id, "unnamed"});
  const InodeId published_id = bed.create_file({revived_id, "temporary"}, "");
  pb::ConfigRequest restore;
  restore.set_restore_backup(expect_value(bed.run_task(bed.cluster.get_admin().export_backup()), "a backup"));

  Node* survivor = bed.stop_survivor(2);
  std::vector<std::string> paths{"/intact/published"};
  std::vector<Location> unchanged_locations;
  for (int index = 0; index < kDirectoryCount; ++index) {
    paths.push_back(fmt::format("/directory{}/file", index));
    if (index % 2 == 0) bed.write_file(bed.look_up_inode(locations[index]), new_content);
    if (index % 2 == 1 && index != kDirectoryCount - 1) unchanged_locations.push_back(locations[index]);
  }
  bed.write_file(published_id, "nnn");
  bed.rename_entry({revived_id, "temporary"}, {intact_id, "published"});
  bed.rename_entry({intact_id, "unnamed"}, {revived_id, "unnamed"});
  simulation.run_for(10s);
  if (kLosesSurvivor) Cluster::erase_disk(*survivor);
  const pb::ConfigRequest revival = bed.erase_lost_members(2);
  simulation.run_for(10s);
  expect_value(bed.run_task(bed.cluster.get_admin().call(revival)), "reviving a set");

  int remaining_packet_count = 0;
  const PacketGate counter(simulation, [&](const SetPacket& packet) {
    if (packet.request.recovery_version() != 0 || packet.request.has_set_incarnation())
      --remaining_packet_count;
    return false;
  });
  for (int loss_count = 0; loss_count < 8; ++loss_count) {
    const ClientConnection reader = bed.test_bed.connect_client(fmt::format("reader{}", loss_count));
    for (const std::string& path : paths)
      reader.machine.get_process().spawn(read_whole_version(reader.client, path));
    remaining_packet_count = 1 + static_cast<int>(random.generate_below(random.choose_value({30, 600})));
    if (!simulation.run_until([&] { return remaining_packet_count <= 0; }, 30s)) break;
    const bool restores_store = random.generate_bool(0.1);
    for (Node* node : bed.cluster.list_nodes()) {
      if (random.generate_bool()) node->machine.lose_power();
      if (restores_store && node->is_config_server) Cluster::erase_disk(*node);
    }
    bed.cluster.start_all_nodes();
    if (restores_store)
      expect_value(bed.run_task(bed.cluster.get_admin().call(restore)), "restoring the store");
  }
  bed.cluster.wait_until_healthy();
  simulation.run_for(1min);  // The readers finish before any loss is accepted.

  expect_code(bed.run_task(bed.client->create({intact_id, "late"}, {})), ErrorCode::kEvicted,
              "a creation by a client from before the revival");
  bed.client = &bed.test_bed.connect_client("verifier").client;
  const FsckReport report = bed.check_volume();
  expect_true(has_path(report, paths.front()), "fsck omits the file that was published with lost content");
  for (const std::string& path : paths) {
    const ErrorCode code = bed.run_task(read_whole_version(*bed.client, path)).code();
    expect_true(!has_path(report, path) || code == ErrorCode::kIo || code == ErrorCode::kCorruption,
                "fsck lists {}, but its read does not give EIO", path);
  }
  if (!kLosesSurvivor) bed.expect_content(unchanged_locations, std::string(new_content.size(), 'o'));
  bed.expect_success(fsck::accept_losses(bed.cluster.get_admin(), {"/"}, 1min,
                                         [](const std::string&, fsck::AcceptanceKind) {}),
                     "accepting the losses");
  bed.cluster.expect_clean_fsck();
  const Attributes unnamed = expect_value(bed.run_task(bed.client->get_attributes(unnamed_id)), "getattr");
  expect_true(unnamed.link_count == 1, "the renamed file has link_count={}", unnamed.link_count);
  for (const Location& location : locations) {
    if (!bed.run_task(bed.client->lookup(location))) continue;
    bed.write_file(bed.look_up_inode(location), new_content);
    bed.expect_content({location}, new_content);
  }
}

// The revival closes a cycle of directories, and loses a wide directory into which an old file was moved.
void run_repair_of_unreachable_trees(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const InodeId intact_id = bed.create_directory_on_set({kRootInodeId, "intact"}, 1);
  const InodeId revived_id = bed.create_directory_on_set({kRootInodeId, "revived"}, 2);
  const InodeId outer_id = bed.create_directory_on_set({intact_id, "outer"}, 2);
  const InodeId inner_id = bed.create_directory_on_set({outer_id, "inner"}, 1);
  const InodeId file_id = bed.create_file({intact_id, "file"});
  bed.stop_survivor(2);
  bed.rename_entry({outer_id, "inner"}, {revived_id, "inner"});
  bed.rename_entry({intact_id, "outer"}, {inner_id, "outer"});
  const InodeId wide_id = bed.create_directory_on_set({revived_id, "wide"}, 2);
  bed.create_files(wide_id, "lost", 4 * kWideningThreshold);
  const Location moved = bed.test_bed.find_name_on_set(wide_id, 1);
  bed.rename_entry({intact_id, "file"}, moved);
  simulation.run_for(10s);
  bed.revive_set();

  const InodeId found_id = bed.look_up_lost_and_found();
  expect_true(bed.look_up_inode({found_id, std::to_string(encode_inode_number(wide_id))}) == wide_id &&
                  bed.look_up_inode(moved) == file_id,
              "the lost wide directory lacks its entry");
  bed.expect_content({moved});
  const InodeId top_id =
      bed.look_up_inode({found_id, std::to_string(encode_inode_number(std::min(outer_id, inner_id)))});
  bed.look_up_inode({top_id, top_id == outer_id ? "inner" : "outer"});
}

// The revival closes a cycle of parent ids, although both directories keep their new names. The repair
// must not move either directory.
void run_repair_of_reachable_cycle(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const InodeId intact_id = bed.create_directory_on_set({kRootInodeId, "intact"}, 1);
  const InodeId outer_id = bed.create_directory_on_set({intact_id, "outer"}, 1);
  const InodeId inner_id = bed.create_directory_on_set({outer_id, "inner"}, 2);
  bed.create_files(inner_id, "file", 2 * kWideningThreshold);
  bed.create_file({intact_id, "old"});
  bed.stop_survivor(2);
  const Location outer = bed.test_bed.find_name_on_set(inner_id, 1);
  bed.rename_entry({outer_id, "inner"}, {intact_id, "inner"});
  bed.rename_entry({intact_id, "outer"}, outer);
  simulation.run_for(10s);
  std::set<InodeId> reparented_ids;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    const pb::Step& step = packet.request.prepare().step();
    if (step.has_set_parent()) reparented_ids.insert(step.set_parent().directory_id());
    return Duration::zero();
  });
  bed.revive_set();
  // The parent id of `inner` was still outer_id, and that of `outer` already inner_id.
  expect_true(reparented_ids == std::set{inner_id}, "the revival closed no cycle: reparented_count={}",
              reparented_ids.size());
  expect_true(bed.look_up_inode({intact_id, "inner"}) == inner_id && bed.look_up_inode(outer) == outer_id,
              "the repair replaced a directory");
  bed.cluster.expect_clean_fsck();
}

// Nobody can rename an unsuitable /lost+found while the volume is fenced.
void run_repair_beside_public_lost_and_found(Simulation& simulation) {
  RevivalTestBed bed(simulation, 2);
  const InodeId public_id = bed.create_directory_on_set({kRootInodeId, "lost+found"}, 1);
  const InodeId revived_id = bed.create_directory_on_set({kRootInodeId, "revived"}, 2);
  const InodeId file_id = bed.create_file({public_id, "file"});
  bed.stop_survivor(2);
  bed.rename_entry({public_id, "file"}, {revived_id, "file"});
  simulation.run_for(10s);
  bed.revive_set();
  bed.expect_content(
      {{bed.look_up_inode({kRootInodeId, "lost+found.1"}), std::to_string(encode_inode_number(file_id))}});
}

const DirectedScenarios kScenarios{
    {"revival-of-widened-home", run_revival_of_widened_home},
    {"revival-of-widened-share", run_revival_of_widened_share},
    {"revival-with-aborted-copy", run_revival_with_aborted_copy},
    {"revival-with-redirect-of-lost-handoff", run_revival_with_redirect_of_lost_handoff},
    {"revival-after-widening-and-move", run_revival_after_widening_and_move},
    {"handoff-during-widening-after-revival", run_handoff_during_widening_after_revival},
    {"revival-of-copying-source", run_revival_of_copying_source},
    {"revival-of-former-owner", run_revival_of_former_owner},
    {"revival-after-unrecorded-handoff", run_revival_after_unrecorded_handoff},
    {"revival-after-unrecorded-move", run_revival_after_unrecorded_move},
    {"revival-of-new-owner", run_revival_of_new_owner},
    {"revival-of-degraded-destination", run_revival_of_degraded_destination},
    {"revival-of-source-and-destination", run_revival_of_source_and_destination},
    {"revival-of-waiting-source", run_revival_of_waiting_source},
    {"revival-before-recorded-import", run_revival_before_recorded_import},
    {"revival-with-high-id-counter", run_revival_with_high_id_counter},
    {"repeated-import-of-wide-entries", run_repeated_import_of_wide_entries<false>},
    {"repeated-handoff-of-wide-entries", run_repeated_import_of_wide_entries<true>},
    {"repair-of-split-renames", run_repair_of_split_renames},
    {"removal-after-recovery", run_removal_after_recovery},
    {"recovery-under-crashes", run_recovery_under_crashes<false>},
    {"lost-set-under-crashes", run_recovery_under_crashes<true>},
    {"repair-of-unreachable-trees", run_repair_of_unreachable_trees},
    {"repair-beside-public-lost-and-found", run_repair_beside_public_lost_and_found},
    {"repair-of-reachable-cycle", run_repair_of_reachable_cycle},
    {"repeated-revival", run_repeated_revival},
    {"fsck-after-lost-content", run_fsck_after_lost_content},
    {"fsck-after-lost-write-to-emptied-block", run_fsck_after_lost_write_to_emptied_block},
    {"removal-of-dangling-names", run_removal_of_dangling_names}};

}  // namespace
}  // namespace shoal::simulation
