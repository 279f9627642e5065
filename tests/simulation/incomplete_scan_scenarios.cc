// One replica's index omits records and reports success. Nothing may be destroyed because of that.
#include "protocol/protocol_limits.h"
#include "simulation/bulk_operations.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "state/namespace/keys.h"
#include "storage/index/index_keys.h"
#include "storage/index/key_checksum.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

constexpr SetId kSetId = 1;
// After this long, an idle replica has no buffered write and has freed its garbage.
constexpr Duration kSettlingTime = 30s;

ClusterOptions generate_options(Simulation& simulation, std::size_t set_count,
                                std::uint32_t widening_threshold) {
  ClusterOptions options = generate_cluster_options(simulation, set_count, widening_threshold);
  options.allows_divergence = true;
  options.spare_count = 1;
  return options;
}

void hide_keys(Node& node, const std::string& prefix, bool affects_lookups = false) {
  for (auto& [name, index] : node.machine.get_disk_image().get_indexes())
    index->hide_keys(prefix, affects_lookups);
}

// Empties the members' caches and write buffers. `on_stopped` runs before they start. Returns the new leader.
Node& restart_set(TestBed& test_bed, const std::function<void()>& on_stopped = [] {}) {
  Cluster& cluster = test_bed.get_cluster();
  Simulation& simulation = test_bed.get_simulation();
  for (Node* node : cluster.list_members(kSetId)) {
    Cluster::stop_node(*node, [] {});
    expect_true(simulation.run_until([node] { return !node->machine.is_running(); }, 1min), "{} runs",
                node->name);
  }
  on_stopped();
  cluster.start_all_nodes();
  simulation.run_for(kSettlingTime);
  Node* leader = cluster.find_leader(kSetId);
  expect_true(leader != nullptr, "set {} has no leader", kSetId);
  return *leader;
}

bool wait_for_warning(TestBed& test_bed, std::string_view text) {
  for (int poll_count = 0; poll_count < 100; ++poll_count) {
    const pb::ClusterStatus status = test_bed.get_cluster().fetch_status();
    for (const std::string& warning : status.warnings()) {
      if (warning.find(text) != std::string::npos) return true;
    }
    test_bed.get_simulation().run_for(500ms);
  }
  return false;
}

void create_files_on_set(TestBed& test_bed) {
  const InodeId directory_id = test_bed.create_directory_on_set(kSetId).second;
  for (int index = 0; index < 5; ++index)
    test_bed.create_file({directory_id, std::to_string(index)}, S_IFREG, "content");
}

// The leader's export and its checksum omit the same records.
void run_move_with_persistent_omission(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  create_files_on_set(test_bed);
  Node& leader = restart_set(test_bed);
  hide_keys(
      leader,
      make_key(simulation.get_random().choose_value({Table::kBlob, Table::kInode, Table::kNarrowEntry})));
  expect_value(simulation.run_task(test_bed.get_cluster().drain_set(kSetId)), "drain_set");
  test_bed.verify_convergence();
}

// The checksum is complete before the omission starts.
void run_move_with_transient_omission(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  // The blobs precede the entries, and fill more than one batch.
  const InodeId directory_id = test_bed.create_directory_on_set(kSetId).second;
  for (int index = 0; index < 3; ++index)
    test_bed.create_file({directory_id, std::to_string(index)}, S_IFREG, std::string(kChunkSize, 'x'));
  Node& leader = restart_set(test_bed);
  const SetTraffic traffic(simulation, [&, has_started = false](const SetPacket& packet) mutable {
    const pb::ImportBatch& batch = packet.request.import_batch();
    if (!SlotSet(batch.move().slots()).contains(get_slot(directory_id))) return 0s;
    if (!std::exchange(has_started, true)) hide_keys(leader, make_key(Table::kNarrowEntry));
    if (batch.has_expected_checksum()) hide_keys(leader, "");
    return 0s;
  });
  expect_value(simulation.run_task(test_bed.get_cluster().drain_set(kSetId)), "drain_set");
  const bool has_warning = wait_for_warning(test_bed, "the copied records differ");
  test_bed.verify_convergence();
  expect_true(has_warning, "the status did not show the failed verification");
}

void run_widening_with_omission(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2, 4), kNoWorkers);
  const InodeId directory_id = test_bed.create_directory_on_set(kSetId).second;
  for (const char* name : {"a", "b", "c"}) test_bed.create_file({directory_id, name});
  Node& leader = restart_set(test_bed);
  hide_keys(leader, make_key(Table::kNarrowEntry));
  test_bed.create_file({directory_id, "d"});
  simulation.run_for(kSettlingTime);
  hide_keys(leader, "");
  test_bed.verify_convergence();
}

void run_directory_removal_with_omission(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2, 1), kNoWorkers);
  const auto [location, directory_id] = test_bed.create_directory_on_set(2);
  test_bed.create_file(test_bed.find_name_on_set(directory_id, kSetId));
  simulation.run_for(kSettlingTime);
  Node& leader = restart_set(test_bed);
  hide_keys(leader, make_key(Table::kWideEntry, directory_id));
  test_bed.run_operation({.type = kRemoveDirectory, .location = location});
  hide_keys(leader, "");
  test_bed.verify_convergence();
}

// A key filter that an incomplete scan has built hides a record from lookups too.
void run_chunk_sweep_with_hidden_inode(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1, kNeverWideningThreshold), kNoWorkers);
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"});
  test_bed.expect_success({.type = kWrite, .inode_id = inode_id, .offset = kChunkSize, .content = "content"});
  simulation.run_for(kSettlingTime);
  const NodeList members = test_bed.get_cluster().list_members(kSetId);
  Node& node = *simulation.get_random().choose_element(members);
  restart_set(test_bed, [&] { hide_keys(node, make_inode_key(inode_id), /*affects_lookups=*/true); });
  restart_set(test_bed, [&] { hide_keys(node, ""); });
  test_bed.expect_success({.type = kRead, .inode_id = inode_id, .offset = kChunkSize, .length = 7});
  test_bed.verify_convergence();
}

// One replica starts without the records of a committed rename, whose other half is still an intent.
void run_recovery_with_omitted_decision(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 2, kNeverWideningThreshold), kNoWorkers);
  Location source{kRootInodeId, "file"};
  Location destination{test_bed.create_directory_on_set(2).second, "file"};
  if (simulation.get_random().generate_bool()) std::swap(source, destination);
  test_bed.create_file(source);
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return (packet.is_request(pb::SetRequest::kResolve) && packet.request.set_id() != kSetId) ||
           packet.is_request(pb::SetRequest::kRecoverTransaction);
  });
  test_bed.expect_success({.type = kRename, .location = source, .destination = destination});
  simulation.run_for(1s);
  const NodeList members = test_bed.get_cluster().list_members(kSetId);
  Node& node = *simulation.get_random().choose_element(members);
  restart_set(test_bed, [&] {
    hide_keys(node, make_key(Table::kDecision));
    gate.set_predicate([](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kResolve); });
  });
  gate.open();
  restart_set(test_bed, [&] { hide_keys(node, ""); });
  test_bed.verify_convergence();
}

// If the rebuild copies the faulty member, their two equal digests must not outvote the third.
void run_rebuild_with_omission(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation, 1, kNeverWideningThreshold);
  options.storage.max_retained_log_bytes = 32 * kKiB;
  TestBed test_bed(simulation, options, kNoWorkers);
  create_files_on_set(test_bed);
  restart_set(test_bed);
  Cluster& cluster = test_bed.get_cluster();
  const NodeList members = cluster.list_members(kSetId);
  hide_keys(*members[0], make_key(Table::kInode));
  Cluster::erase_disk(*members[1]);
  cluster.start_node(*members[1]);
  simulation.run_for(2 * kSettlingTime);
  hide_keys(*members[0], "");
  test_bed.verify_convergence();
}

ClusterOptions generate_segment_options(Simulation& simulation, std::size_t set_count = 1) {
  ClusterOptions options = generate_options(simulation, set_count, kNeverWideningThreshold);
  options.storage.min_segment_bytes = options.storage.max_segment_bytes = 256 * kKiB;
  options.storage.max_retained_log_bytes = 32 * kKiB;
  return options;
}

// The leader omits entries, one stopped follower needs a rebuild, and the other has every record.
struct SetWithFaultyLeader {
  explicit SetWithFaultyLeader(Simulation& simulation)
      : test_bed(simulation, generate_options_without_spare(simulation), kNoWorkers),
        directory_id(test_bed.create_directory_on_set(kSetId).second),
        leader(restart_set(test_bed)),
        followers(test_bed.get_cluster().list_members(kSetId)) {
    std::erase(followers, &leader);
    Cluster::stop_node(*followers[0], [] {});
    for (int index = 0; index < 8; ++index)
      test_bed.create_file({directory_id, std::to_string(index)}, S_IFREG, std::string(256 * kKiB, 'x'));
    simulation.run_for(kSettlingTime);
    Cluster::stop_node(*followers[1], [] {});
    simulation.run_for(kSettlingTime);
    hide_keys(leader, make_key(Table::kNarrowEntry));
  }

  static ClusterOptions generate_options_without_spare(Simulation& simulation) {
    ClusterOptions options = generate_segment_options(simulation, 2);
    options.spare_count = 0;
    return options;
  }

  TestBed test_bed;
  InodeId directory_id;
  Node& leader;
  NodeList followers;
};

// A member is rebuilt from the faulty leader while the third is down, and so has the same move checksum.
// The leader's index has no key checksum, as just after an upgrade.
void run_move_after_rebuild_with_omission(Simulation& simulation) {
  SetWithFaultyLeader set(simulation);
  Cluster& cluster = set.test_bed.get_cluster();
  for (auto& [name, index] : set.leader.machine.get_disk_image().get_indexes())
    expect_value(index->write(std::array{IndexWrite{storage::kKeyChecksumKey, {}}}), "removing the checksum");
  cluster.start_node(*set.followers[0]);
  simulation.run_for(kSettlingTime);
  expect_value(simulation.run_task(cluster.drain_set(kSetId)), "drain_set");
  expect_true(wait_for_warning(set.test_bed, "no independent voter has confirmed"),
              "a copy of the leader confirmed the checksum of a move");
}

// The faulty leader is the only source of a rebuild. The third member then loses its disk.
void run_rebuild_from_only_source_with_omission(Simulation& simulation) {
  SetWithFaultyLeader set(simulation);
  Cluster& cluster = set.test_bed.get_cluster();
  cluster.start_node(*set.followers[0]);
  simulation.run_for(kSettlingTime);
  Cluster::erase_disk(*set.followers[1]);
  cluster.start_node(*set.followers[1]);
  simulation.run_for(kSettlingTime);
  const auto is_reported = [&cluster] {
    return std::ranges::any_of(cluster.fetch_status().warnings(), [](const std::string& warning) {
      return warning.find("cannot be rebuilt: the copy from") != std::string::npos;
    });
  };
  expect_true(is_reported(), "the status omits the failed rebuild");
  hide_keys(set.leader, "");
  set.test_bed.verify_convergence();
  expect_true(!is_reported(), "the status reports a rebuild that has ended");
}

void run_narrow_listing_with_omission(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1, kNeverWideningThreshold), kNoWorkers);
  test_bed.create_file({kRootInodeId, "file"});
  Node& leader = restart_set(test_bed);
  hide_keys(leader, make_key(Table::kNarrowEntry));
  const Operation& listing = test_bed.run_operation({.type = kList, .inode_id = kRootInodeId});
  expect_true(listing.code == ErrorCode::kIo, "expected an I/O error: {}", listing.describe());
}

void run_paged_listing_with_omission(Simulation& simulation) {
  ClusterOptions options = generate_options(simulation, 1, kNeverWideningThreshold);
  options.storage.memory_bytes = 8 * kMiB;
  options.storage.index_flush_log_bytes = 4 * kMiB;
  TestBed test_bed(simulation, options, kNoWorkers);
  const InodeId directory_id = test_bed.create_unrecorded_directory();
  run_in_bulk(test_bed, kEntryPageSize + 2, [&](std::size_t index) -> Task<Status> {
    const Location location{directory_id, std::to_string(index)};
    co_return to_status(co_await test_bed.get_client().create(location, {}));
  });
  pb::EntryName hidden_name;
  hidden_name.set_directory_id(directory_id);
  hidden_name.set_name("1000");
  hide_keys(restart_set(test_bed), make_entry_key(hidden_name));
  const std::unique_ptr<DirectoryStream> stream = test_bed.get_client().open_directory(directory_id);
  Result<std::vector<DirectoryEntry>> page = simulation.run_task(stream->read_page());
  while (page && !page->empty()) page = simulation.run_task(stream->read_page());
  expect_code(page, ErrorCode::kIo, "the listing");
}

constexpr int kBulkFileCount = 16;

void create_bulk_files(TestBed& test_bed) {
  for (int index = 0; index < kBulkFileCount; ++index)
    test_bed.create_file({kRootInodeId, std::to_string(index)}, S_IFREG,
                         std::string(storage::kMinBulkBytes, 'x'));
}

// The scrub of verify_convergence repairs the blobs that a replica has destroyed.
void expect_no_destroyed_blob(TestBed& test_bed, const Node& node) {
  test_bed.verify_convergence();
  const std::uint64_t repaired_count = node.get_replica_status().diagnostics().scrub().repaired_count();
  expect_true(repaired_count == 0, "{} freed live blobs: repaired_count={}", node.name, repaired_count);
}

std::vector<std::string> list_extent_keys(Node& node) {
  const std::string prefix(storage::kExtentKeyPrefix);
  std::vector<std::string> keys;
  const auto add_key = [&keys](std::string_view key, std::string_view /*value*/) {
    keys.emplace_back(key);
    return true;
  };
  for (auto& [name, index] : node.machine.get_disk_image().get_indexes())
    expect_value(index->scan(prefix, get_prefix_end(prefix), add_key), "scanning the extents");
  return keys;
}

void run_hole_punching_with_omission(Simulation& simulation) {
  TestBed test_bed(simulation, generate_segment_options(simulation), kNoWorkers);
  create_bulk_files(test_bed);
  Node& node = restart_set(test_bed);
  hide_keys(node, list_extent_keys(node).at(1));
  for (int index = 0; index < kBulkFileCount; index += 2)
    test_bed.expect_success({.type = kUnlink, .location = {kRootInodeId, std::to_string(index)}});
  simulation.run_for(10min);
  const bool has_warning = wait_for_warning(test_bed, "its index contradicts itself");
  hide_keys(node, "");
  expect_no_destroyed_blob(test_bed, node);
  expect_true(has_warning, "the status did not show the failed verification");
  expect_true(!wait_for_warning(test_bed, "its index contradicts itself"), "the warning outlasted its cause");
}

void run_startup_with_omitted_usage(Simulation& simulation) {
  TestBed test_bed(simulation, generate_segment_options(simulation), kNoWorkers);
  create_bulk_files(test_bed);
  Node& node = restart_set(test_bed);
  node.is_damaged = true;
  restart_set(test_bed, [&] { hide_keys(node, std::string(storage::kUsageKeyPrefix)); });
  expect_no_destroyed_blob(test_bed, node);
}

const DirectedScenarios kScenarios{{"move-with-persistent-omission", run_move_with_persistent_omission},
                                   {"move-with-transient-omission", run_move_with_transient_omission},
                                   {"move-after-rebuild-with-omission", run_move_after_rebuild_with_omission},
                                   {"rebuild-with-omission", run_rebuild_with_omission},
                                   {"only-source-with-omission", run_rebuild_from_only_source_with_omission},
                                   {"narrow-listing-with-omission", run_narrow_listing_with_omission},
                                   {"paged-listing-with-omission", run_paged_listing_with_omission},
                                   {"widening-with-omission", run_widening_with_omission},
                                   {"rmdir-with-omission", run_directory_removal_with_omission},
                                   {"chunk-sweep-with-omission", run_chunk_sweep_with_hidden_inode},
                                   {"transaction-recovery-with-omission", run_recovery_with_omitted_decision},
                                   {"hole-punching-with-omission", run_hole_punching_with_omission},
                                   {"startup-with-omission", run_startup_with_omitted_usage}};

}  // namespace

void run_wide_listing_with_omission(Simulation& simulation) {
  TestBed test_bed(simulation, generate_options(simulation, 1, /*widening_threshold=*/0), kNoWorkers);
  expect_value(simulation.run_task(test_bed.get_client().create({kRootInodeId, "file"}, {})), "create");
  hide_keys(restart_set(test_bed), make_key(Table::kWideEntry));
  const std::unique_ptr<DirectoryStream> stream = test_bed.get_client().open_directory(kRootInodeId);
  const Result<std::vector<DirectoryEntry>> page = simulation.run_task(stream->read_page());
  expect_true(!page || !page->empty(), "the listing of a wide directory lacks its entry");
}

}  // namespace shoal::simulation
