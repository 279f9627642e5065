// Confirmations of disks that were restored from a snapshot, and the recoveries that they start.
#include "client/locks/file_locks.h"
#include "protocol/file_lock_rules.h"
#include "protocol/inode_number.h"
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"
#include "state/namespace/keys.h"

namespace shoal::simulation {
namespace {

constexpr SetId kRestoredSetId = 2;
constexpr std::size_t kLargeFileSize = 12 * kChunkSize;

// The history does not cover its calls, since a confirmation undoes some.
class ConfirmationTestBed {
 public:
  explicit ConfirmationTestBed(Simulation& simulation, std::size_t set_count = 2)
      : test_bed(simulation, make_options(set_count), kNoWorkers), simulation_(simulation) {}

  template <typename T>
  void expect_success(Task<T> task, std::string_view action) {
    const Status status = to_status(simulation_.run_task(std::move(task)));
    if (!status) fail_scenario("{} failed: {}", action, status.error().to_string());
  }

  ClientConnection connect_client() {
    return test_bed.connect_client(fmt::format("confirmation-client{}", ++name_count_));
  }

  InodeId create_directory(SetId set_id) {
    while (true) {
      const Location location{kRootInodeId, fmt::format("directory{}", ++name_count_)};
      const InodeId directory_id =
          expect_value(simulation_.run_task(get_client().create(location, {.mode = S_IFDIR | 0755})), "mkdir")
              .inode_id;
      if (test_bed.find_owner(get_slot(directory_id)) == set_id) return directory_id;
    }
  }

  Location create_file(SetId set_id) {
    const Location location{create_directory(set_id), "file"};
    expect_success(get_client().create(location, {.content = Bytes(std::string("content"))}), "a creation");
    return location;
  }

  std::unique_ptr<OpenFile> open_file(Client& client, const Location& location) {
    return client.open_file(expect_value(simulation_.run_task(client.lookup(location)), "lookup").inode_id);
  }

  void write_large_file(const Location& location, char byte) {
    const std::unique_ptr<OpenFile> file = open_file(get_client(), location);
    expect_success(file->write(0, Bytes(std::string(kLargeFileSize, byte))), "a write");
  }

  // Of two members of the restored set.
  void take_snapshots() {
    members_ = cluster.list_members(kRestoredSetId);
    for (Node* node : {members_[0], members_[1]}) images_[node] = node->machine.get_disk_image().clone();
  }

  // Adds the restored set, and takes the snapshots before it has had a leader.
  void add_set_with_empty_snapshots() {
    expect_success(cluster.add_servers(0, 3), "adding spares");
    NodeList spares = cluster.list_members(kNoSet);
    std::erase_if(spares, [](const Node* node) { return node->is_config_server; });
    for (const Node* source : spares) {
      for (const Node* destination : spares)
        simulation_.get_network().block_link(source->get_address(), destination->get_address());
    }
    expect_success(cluster.add_set_from_spares(), "adding a set");
    simulation_.run_for(2s);
    take_snapshots();
    simulation_.get_network().heal();
  }

  // The restored set and the store lose power, and with `reboots_all` every other server too.
  void confirm_snapshots(bool reboots_all = true) {
    for (Node* node : cluster.list_nodes()) {
      if (reboots_all || node->is_config_server || std::ranges::count(members_, node) != 0)
        node->machine.lose_power();
    }
    for (auto& [node, image] : images_) {
      node->machine.get_disk_image() = std::move(image);
      node->machine.lose_power();
    }
    for (Node* node : cluster.list_nodes()) {
      if (node != members_[2]) cluster.start_node(*node);
    }
    simulation_.run_for(2s);
    simulation_.run_task(cluster.confirm_disks());
    expect_true(
        simulation_.run_until([this] { return cluster.find_leader(kRestoredSetId) != nullptr; }, 1min),
        "the confirmed members have elected no leader");
    simulation_.run_for(2s);
    Cluster::erase_disk(*members_[2]);
    cluster.start_node(*members_[2]);
  }

  // Returns true if a recovery has run.
  bool wait_until_healthy() { return cluster.wait_until_healthy().volume().incarnation().id() != 0; }

  void expect_recovery() { expect_true(wait_until_healthy(), "the loss has started no recovery"); }

  Client& get_client() { return test_bed.get_client(); }

  TestBed test_bed;
  Cluster& cluster = test_bed.get_cluster();

 private:
  static ClusterOptions make_options(std::size_t set_count) {
    ClusterOptions options{.set_count = set_count, .widening_threshold = 16};
    options.controller.high_water_mark_interval = 24h;  // A mark would refute the snapshots.
    return options;
  }

  Simulation& simulation_;
  NodeList members_;
  std::map<Node*, simulator::DiskImage> images_;
  int name_count_ = 0;
};

// With kDropsDecision the restored set has the new name, and otherwise the old one.
template <bool kDropsDecision>
void run_dropped_transaction(Simulation& simulation) {
  ConfirmationTestBed bed(simulation);
  const Location source = bed.create_file(kDropsDecision ? 1 : kRestoredSetId);
  const Location destination{bed.create_directory(kDropsDecision ? kRestoredSetId : 1), "file"};
  simulation.run_for(5s);
  bed.take_snapshots();
  bed.expect_success(bed.connect_client().client.rename(source, destination), "a rename");
  simulation.run_for(simulation.get_random().choose_value<Duration>({300ms, 10s}));
  bed.confirm_snapshots();
  bed.expect_recovery();
  bed.cluster.expect_clean_fsck();
}

// A backup from before the confirmation lacks its election, whose evidence the sets still have.
void run_restore_after_dropped_intent(Simulation& simulation) {
  ConfirmationTestBed bed(simulation);
  const Location source = bed.create_file(kRestoredSetId);
  const Location destination{bed.create_directory(1), "file"};
  pb::ConfigRequest restore;
  restore.set_restore_backup(
      expect_value(simulation.run_task(bed.cluster.get_admin().export_backup()), "a backup"));
  simulation.run_for(5s);
  bed.take_snapshots();
  bed.expect_success(bed.get_client().rename(source, destination), "a rename");
  bed.confirm_snapshots();
  bed.expect_recovery();
  Client& client = bed.connect_client().client;
  bed.expect_success(client.lookup(destination), "a lookup");
  for (Node* node : bed.cluster.list_config_nodes()) Cluster::erase_disk(*node);
  bed.cluster.start_all_nodes();
  bed.expect_success(bed.cluster.get_admin().call(restore), "restoring the store");
  bed.cluster.wait_until_healthy();
  simulation.run_for(10s);
  bed.expect_success(client.unlink(destination), "a removal after the restore");
}

template <SetId kInodeSetId>
void run_dropped_striped_write(Simulation& simulation) {
  ConfirmationTestBed bed(simulation);
  const Location location = bed.create_file(kInodeSetId);
  bed.write_large_file(location, 'o');
  simulation.run_for(5s);
  bed.take_snapshots();
  bed.write_large_file(location, 'n');
  bed.confirm_snapshots();
  bed.expect_recovery();
  const std::unique_ptr<OpenFile> file = bed.open_file(bed.connect_client().client, location);
  expect_code(simulation.run_task(file->read(0, kLargeFileSize)), ErrorCode::kIo, "a read of mixed content");
}

// The drained set has been removed with all its evidence, unless the store never learns of the handoff.
template <SetId kDrainedSetId, bool kIsRecorded>
void run_dropped_move(Simulation& simulation) {
  ConfirmationTestBed bed(simulation);
  const Location location = bed.create_file(kDrainedSetId);
  simulation.run_for(5s);
  bed.take_snapshots();
  {
    PacketGate handoffs(simulation, [](const SetPacket& packet) {
      return packet.is_request(pb::SetRequest::kImportBatch) && packet.request.import_batch().has_handoff();
    });
    bed.expect_success(bed.cluster.drain_set(kDrainedSetId), "draining a set");
    handoffs.expect_packet();
    if (!kIsRecorded) {
      for (Node* node : bed.cluster.list_config_nodes()) node->machine.crash();
    }
    handoffs.release();
  }
  simulation.run_for(kIsRecorded ? 1min : 1s);
  bed.confirm_snapshots();
  bed.expect_recovery();
  // A destination that has dropped a move has lost its files.
  if (kDrainedSetId != kRestoredSetId) return;
  const std::unique_ptr<OpenFile> file = bed.open_file(bed.connect_client().client, location);
  expect_true(expect_value(simulation.run_task(file->read(0, 100)), "a read").view() == "content",
              "the moved file has other content");
  bed.cluster.expect_clean_fsck();
}

// Every set answers the check, but the confirmed one cannot deliver its handoff.
void run_check_with_undelivered_handoff(Simulation& simulation) {
  ConfirmationTestBed bed(simulation);
  const Location location = bed.create_file(kRestoredSetId);
  PacketGate handoffs(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kImportBatch) && packet.request.import_batch().has_handoff();
  });
  bed.expect_success(bed.cluster.drain_set(kRestoredSetId), "draining a set");
  handoffs.expect_packet();
  simulation.run_for(1s);
  bed.take_snapshots();
  bed.confirm_snapshots();
  simulation.run_for(1min);
  handoffs.open();
  expect_true(bed.wait_until_healthy(), "the check has waited for the handoff without a timeout");
  bed.expect_success(bed.connect_client().client.lookup(location), "a lookup of the moved file");
  bed.cluster.expect_clean_fsck();
}

// The commit of a rename arrives after the check, and depends on an intent that the confirmation has dropped.
void run_late_commit_of_dropped_intent(Simulation& simulation) {
  ConfirmationTestBed bed(simulation);
  const Location source = bed.create_file(kRestoredSetId);
  const Location destination{bed.create_directory(1), "file"};
  const ClientConnection renamer = bed.connect_client();
  simulation.run_for(5s);
  bed.take_snapshots();
  PacketGate commits(simulation,
                     [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kExecute); });
  std::optional<Status> result;
  const auto rename = [&]() -> Task<> { result = co_await renamer.client.rename(source, destination); };
  renamer.machine.get_process().spawn(rename());
  commits.expect_packet();
  bed.confirm_snapshots();
  expect_true(!bed.wait_until_healthy(), "a recovery has started, although no set depends on the intent");
  commits.release();
  expect_true(simulation.run_until([&] { return result.has_value(); }, 1min), "the rename did not return");
  expect_code(*result, ErrorCode::kEvicted, "the rename");
  bed.expect_success(bed.get_client().rename(source, destination), "a rename by another client");
  bed.cluster.expect_clean_fsck();
}

// Only the client that has seen the dropped change is evicted.
void run_dropped_local_change(Simulation& simulation) {
  ConfirmationTestBed bed(simulation);
  const Location location{bed.create_directory(kRestoredSetId), "file"};
  Client& writer = bed.connect_client().client;
  simulation.run_for(5s);
  bed.take_snapshots();
  bed.expect_success(writer.create(location, {}), "a creation");
  bed.confirm_snapshots();
  expect_true(!bed.wait_until_healthy(), "a recovery has started, although no set depends on the creation");
  expect_code(simulation.run_task(writer.lookup(location)), ErrorCode::kEvicted, "a lookup by the writer");
  bed.expect_success(bed.get_client().create(location, {}), "another client's creation");
}

// The added set has logged its initialization, but the store records that only after the confirmation.
void run_confirmation_of_new_set(Simulation& simulation) {
  ConfirmationTestBed bed(simulation, 1);
  const Location location = bed.create_file(1);
  {
    PacketGate replies(
        simulation, [](const SetPacket& packet) { return packet.is_reply(pb::SetRequest::kInitializeSet); });
    bed.expect_success(bed.cluster.add_servers(1, 0), "adding a set");
    replies.expect_packet();
    simulation.run_for(1s);
    bed.take_snapshots();
    bed.confirm_snapshots();
    replies.release();
  }
  expect_true(!bed.wait_until_healthy(), "a recovery has started for a set without slots");
  bed.expect_success(bed.get_client().lookup(location), "a lookup by an earlier client");
  bed.create_file(kRestoredSetId);
  bed.cluster.expect_clean_fsck();
}

// The added set has had no leader before the confirmation.
void run_confirmation_of_empty_log(Simulation& simulation) {
  ConfirmationTestBed bed(simulation, 1);
  const Location location = bed.create_file(1);
  bed.add_set_with_empty_snapshots();
  bed.confirm_snapshots();
  expect_true(!bed.wait_until_healthy(), "a recovery has started for a set without slots");
  bed.expect_success(bed.get_client().lookup(location), "a lookup by an earlier client");
  bed.create_file(kRestoredSetId);
  bed.cluster.expect_clean_fsck();
}

// The elected log is empty because it was lost. The only other set has been removed with all its evidence.
void drop_whole_log(ConfirmationTestBed& bed) {
  bed.add_set_with_empty_snapshots();
  bed.expect_success(bed.cluster.drain_set(1), "draining a set");
  bed.cluster.wait_until_healthy();
  bed.confirm_snapshots();
}

void run_dropped_whole_log(Simulation& simulation) {
  ConfirmationTestBed bed(simulation, 1);
  drop_whole_log(bed);
  simulation.run_for(10s);
  expect_true(bed.cluster.fetch_status().volume().incarnation().id() != 0,
              "the loss has started no recovery");
  // A revival without a survivor repeats the initialization, without which that recovery cannot end.
  for (Node* node : bed.cluster.list_members(kRestoredSetId)) Cluster::erase_disk(*node);
  bed.cluster.start_all_nodes();
  simulation.run_for(30s);
  pb::ConfigRequest request;
  request.mutable_revive_set()->set_set_id(kRestoredSetId);
  request.mutable_revive_set()->set_accepts_data_loss(true);
  bed.expect_success(bed.cluster.get_admin().call(request), "reviving the set");
  bed.expect_recovery();
  bed.cluster.expect_clean_fsck();
}

// The timeout of a refused check must not include a period in which its set has no leader.
void run_check_after_outage_of_new_set(Simulation& simulation) {
  ConfirmationTestBed bed(simulation, 1);
  bed.add_set_with_empty_snapshots();
  PacketGate requests(
      simulation, [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kInitializeSet); });
  bed.confirm_snapshots();
  requests.expect_packet();
  simulation.run_for(1s);
  const NodeList members = bed.cluster.list_members(kRestoredSetId);
  for (Node* node : members) simulation.get_network().isolate(node->get_address());
  simulation.run_for(30s);
  for (Node* node : members) simulation.get_network().reconnect(node->get_address());
  simulation.run_for(8s);
  requests.release();
  expect_true(!bed.wait_until_healthy(), "a recovery has started for a set without slots");
}

// The store fails over, or the set is drained, while the check waits for the set's initialization.
template <bool kIsDrained>
void run_interrupted_check_of_new_set(Simulation& simulation) {
  ConfirmationTestBed bed(simulation, 1);
  bed.add_set_with_empty_snapshots();
  PacketGate requests(
      simulation, [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kInitializeSet); });
  bed.confirm_snapshots();
  requests.expect_packet();
  if (kIsDrained) {
    bed.expect_success(bed.cluster.drain_set(kRestoredSetId), "draining a set");
  } else {
    for (Node* node : bed.cluster.list_config_nodes()) node->machine.crash();
    bed.cluster.start_all_nodes();
  }
  simulation.run_for(3s);
  requests.release();
  expect_true(!bed.wait_until_healthy(), "a recovery has started for a set without slots");
  bed.cluster.expect_clean_fsck();
}

// The confirmed set refuses the renewals of a lock while its check waits for another set.
void run_lock_during_delayed_check(Simulation& simulation) {
  ConfirmationTestBed bed(simulation);
  const Location location = bed.create_file(kRestoredSetId);
  const InodeId inode_id =
      expect_value(simulation.run_task(bed.get_client().lookup(location)), "lookup").inode_id;
  pb::FileLock lock;
  lock.set_end(kMaxFileSize);
  lock.set_is_exclusive(true);
  const std::unique_ptr<FileLocks> locks = bed.connect_client().client.open_locks(inode_id);
  bed.expect_success(locks->try_lock(lock), "the first lock");
  simulation.run_for(1s);
  const NodeList silent_nodes = bed.cluster.list_members(1);
  for (Node* node : silent_nodes) simulation.get_network().isolate(node->get_address());
  bed.take_snapshots();
  bed.confirm_snapshots();
  simulation.run_for(2 * kFileLockTimeout);
  for (Node* node : silent_nodes) simulation.get_network().reconnect(node->get_address());
  expect_true(!bed.wait_until_healthy(), "a recovery has started without a loss");
  simulation.run_for(kFileLockTimeout);
  expect_code(simulation.run_task(bed.get_client().open_locks(inode_id)->try_lock(lock)),
              ErrorCode::kWouldBlock, "another client's lock");
  bed.expect_success(locks->confirm_locks(), "confirming the first lock");
}

// Ignores all results.
Task<> change_names_repeatedly(Client& client, simulator::Random& random, std::vector<InodeId> directory_ids,
                               Duration max_pause) {
  const auto choose_location = [&] {
    return Location{random.choose_element(directory_ids), fmt::to_string(random.generate_below(24))};
  };
  while (true) {
    co_await sleep_for(client.get_router().get_loop(), random.generate_duration(1ms, max_pause));
    const Location location = choose_location();
    const Location other_location = choose_location();
    const std::uint64_t kind = random.generate_below(7);
    const NewFile new_file{.mode = kind == 0 ? S_IFDIR | 0755U : S_IFREG | 0644U};
    if (kind <= 1) static_cast<void>(co_await client.create(location, new_file));
    if (kind == 2) static_cast<void>(co_await client.unlink(location));
    if (kind == 3) static_cast<void>(co_await client.remove_directory(location));
    if (kind == 4 || kind == 5) static_cast<void>(co_await client.rename(location, other_location));
    if (kind != 6) continue;
    const Result<Attributes> attributes = co_await client.lookup(location);
    if (!attributes || !S_ISREG(attributes->mode)) continue;
    const std::unique_ptr<OpenFile> file = client.open_file(attributes->inode_id);
    const Bytes content(std::string("content"));
    static_cast<void>(co_await file->write(random.generate_below(4 * kChunkSize), content));
  }
}

// Whatever the confirmation drops, the volume is consistent unless a recovery has started.
void run_dropped_random_changes(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  ConfirmationTestBed bed(simulation, 3);
  const std::vector directory_ids{bed.create_directory(1), bed.create_directory(2), bed.create_directory(3)};
  std::vector<Machine*> machines;
  for (int index = 0; index < 4; ++index) {
    const ClientConnection connection = bed.connect_client();
    machines.push_back(&connection.machine);
    connection.machine.get_process().spawn(
        change_names_repeatedly(connection.client, random, directory_ids, 20ms));
  }
  simulation.run_for(random.generate_duration(100ms, 2s));
  if (random.generate_bool(0.3))
    bed.cluster.spawn_admin_task(bed.cluster.drain_set(random.choose_value<SetId>({1, 3})));
  simulation.run_for(random.generate_duration(0ms, 500ms));
  bed.take_snapshots();
  simulation.run_for(random.generate_duration(0ms, random.choose_value<Duration>({2ms, 5ms, 20ms})));
  for (Machine* machine : machines) {
    if (random.generate_bool(0.3)) machine->crash();
  }
  bed.confirm_snapshots(random.generate_bool(0.7));
  const bool has_recovered = bed.wait_until_healthy();
  simulation.run_for(3s);
  for (Machine* machine : machines) machine->crash();
  simulation.run_for(1min);
  if (!has_recovered) bed.cluster.expect_clean_fsck();
}

// Each configuration leader fails before it can finish one scan.
void run_recovery_beside_failovers(Simulation& simulation) {
  constexpr int kPageCountPerLeader = 3;
  ConfirmationTestBed bed(simulation);
  const Location large_file = bed.create_file(1);
  bed.write_large_file(large_file, 'o');
  const Location source = bed.create_file(1);
  const InodeId directory_id = bed.create_directory(kRestoredSetId);
  for (int index = 0; index < 10'000; ++index)
    bed.expect_success(bed.get_client().create({directory_id, fmt::to_string(index)}, {}), "a creation");
  const Location destination{bed.create_directory(kRestoredSetId), "file"};
  const InodeId unnamed_id =
      expect_value(simulation.run_task(bed.get_client().lookup(source)), "lookup").inode_id;
  simulation.run_for(5s);
  bed.take_snapshots();
  bed.write_large_file(large_file, 'n');
  bed.expect_success(bed.get_client().rename(source, destination), "a rename");
  simulation.run_for(10s);
  {
    int page_count = 0;
    const SetTraffic traffic(simulation, [&page_count](const SetPacket& packet) -> Duration {
      const Table table = get_table(packet.request.scan_records().begin());
      if (!packet.is_request(pb::SetRequest::kScanRecords) || table == Table::kIntent ||
          table == Table::kWidening)
        return 0s;
      page_count += static_cast<int>(packet.request.set_id() == 1);
      return 1100ms;
    });
    bed.confirm_snapshots();
    int failover_count = 0;
    for (; simulation.run_until([&] { return page_count >= kPageCountPerLeader; }, 30s); page_count = 0) {
      expect_true(++failover_count < 100, "the recovery does not advance");
      for (Node* node : bed.cluster.list_config_nodes()) node->machine.crash();
      bed.cluster.start_all_nodes();
    }
    expect_true(failover_count >= 10, "the scans were too short: failover_count={}", failover_count);
  }
  bed.expect_recovery();
  Client& client = bed.connect_client().client;
  const std::unique_ptr<OpenFile> file = bed.open_file(client, large_file);
  expect_code(simulation.run_task(file->read(0, kLargeFileSize)), ErrorCode::kIo, "a read of mixed content");
  bed.expect_success(client.unlink(large_file), "removing the suspect file");
  const InodeId found_id =
      expect_value(simulation.run_task(client.lookup({kRootInodeId, "lost+found"})), "lookup").inode_id;
  bed.expect_success(client.lookup({found_id, fmt::to_string(encode_inode_number(unnamed_id))}),
                     "a lookup of the unnamed file");
  simulation.run_for(1min);
  bed.cluster.expect_clean_fsck();
}

const DirectedScenarios kScenarios{
    {"confirmation-drops-intent", run_dropped_transaction<false>},
    {"confirmation-drops-decision", run_dropped_transaction<true>},
    {"confirmation-drops-chunks", run_dropped_striped_write<1>},
    {"confirmation-drops-chunks-and-inode", run_dropped_striped_write<kRestoredSetId>},
    {"confirmation-drops-incoming-move", run_dropped_move<1, true>},
    {"confirmation-drops-incoming-handoff", run_dropped_move<1, false>},
    {"confirmation-drops-outgoing-handoff", run_dropped_move<kRestoredSetId, false>},
    {"confirmation-drops-local-change", run_dropped_local_change},
    {"confirmation-drops-random-changes", run_dropped_random_changes},
    {"confirmation-of-new-set", run_confirmation_of_new_set},
    {"confirmation-of-empty-log", run_confirmation_of_empty_log},
    {"confirmation-drops-whole-log", run_dropped_whole_log},
    {"check-after-outage-of-new-set", run_check_after_outage_of_new_set},
    {"drain-during-check-of-new-set", run_interrupted_check_of_new_set<true>},
    {"failover-during-check-of-new-set", run_interrupted_check_of_new_set<false>},
    {"check-with-undelivered-handoff", run_check_with_undelivered_handoff},
    {"lock-during-delayed-check", run_lock_during_delayed_check},
    {"late-commit-of-dropped-intent", run_late_commit_of_dropped_intent},
    {"restore-after-dropped-intent", run_restore_after_dropped_intent},
    {"recovery-beside-failovers", run_recovery_beside_failovers}};

}  // namespace

void run_recovery_of_dropped_initialization(Simulation& simulation) {
  ConfirmationTestBed bed(simulation, 1);
  drop_whole_log(bed);
  simulation.run_for(5min);
  const pb::ClusterStatus status = bed.cluster.fetch_status();
  expect_true(!status.volume().has_recovery(), "the recovery does not end: {}", status.recovery_progress());
  bed.expect_recovery();
}

}  // namespace shoal::simulation
