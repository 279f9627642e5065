// Snapshots are consistent cuts, never change, expire on time and leave no history behind.
#include "client/snapshots/snapshot_catalogs.h"
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/fault_injector.h"
#include "simulation/operation_executor.h"
#include "simulation/scenario.h"
#include "simulation/set_loss.h"
#include "simulation/snapshot_workload.h"

namespace shoal::simulation {
namespace {

using Mix = TreeWriter::Mix;
using Policy = pb::ChangeSnapshots::Policy;

// Sets whose wall clocks differ by less keep that difference in their logical clocks.
constexpr Duration kMaxClockSkew = 480ms;

Policy make_undo_policy(Duration window) {
  Policy policy;
  policy.set_undo_window(window.count());
  return policy;
}

void set_wall_clock_offset(const NodeList& nodes, Duration offset) {
  for (Node* node : nodes) node->machine.get_process().get_loop().set_wall_clock_offset(offset);
}

// One project, by the seed that of the files outside every project, with a tree for each writer.
class SnapshotTestBed {
 public:
  SnapshotTestBed(Simulation& scenario_simulation, const ClusterOptions& options,
                  const WorkloadOptions& workload = kNoWorkers)
      : simulation(scenario_simulation),
        test_bed(simulation, options, workload),
        project_location_{test_bed.create_unrecorded_directory(), "project"},
        admin_machine_(simulation.add_machine("snapshot-administrator", Role::kAdministrator)),
        admin(connect_client(admin_machine_)),
        reader_machine_(simulation.add_machine("snapshot-reader", Role::kReadOnlyClient)),
        reader_(connect_client(reader_machine_)) {
    NewFile directory{.mode = S_IFDIR | 0755};
    if (simulation.get_seed() % 2 == 0) directory.project.emplace();
    const Attributes root = expect_success(admin.create(project_location_, directory), "create");
    directory_id = root.inode_id;
    project_id = root.project_id;
  }

  template <typename T>
  T expect_success(Task<Result<T>> task, std::string_view action) {
    return expect_value(simulation.run_task(std::move(task)), action);
  }

  TreeWriter& add_writer(Mix mix) {
    const std::string name = fmt::format("writer{}", writers_.size());
    const InodeId root_id =
        expect_success(admin.create({directory_id, name}, {.mode = S_IFDIR | 0755}), "mkdir").inode_id;
    const ClientConnection connection = test_bed.connect_client(name, 10min);
    writer_processes_.push_back(&connection.machine.get_process());
    return writers_.emplace_back(connection.client, simulation.get_random(), root_id, mix);
  }

  void make_changes(int change_count) {
    for (TreeWriter& writer : writers_) {
      for (int index = 0; index < change_count; ++index) simulation.run_task(writer.make_random_change());
    }
  }

  // The writers are busiest at the ends of epochs, and a reader reads each epoch as soon as it has ended.
  void start_workload(bool has_undo_window) {
    for (std::size_t index = 0; index < writers_.size(); ++index)
      writer_processes_[index]->spawn(run_writer(writers_[index], writer_processes_[index]->get_loop()));
    admin_machine_.get_process().spawn(run_administrator());
    if (!has_undo_window) return;
    set_policy(make_undo_policy(simulation.get_random().choose_value({20s, 3600s})));
    reader_machine_.get_process().spawn(run_window_reader());
  }

  void stop_workload() {
    is_stopping_ = true;
    expect_true(simulation.run_until([this] { return task_count_ == 0; }, 20min), "the workload did not end");
  }

  void set_policy(const Policy& policy) {
    expect_success(set_snapshot_policy(admin.get_router(), project_id, policy), "set_snapshot_policy");
  }
  pb::SnapshotCatalog fetch_catalog() {
    return expect_success(fetch_snapshot_catalog(admin.get_router(), project_id), "fetch_snapshot_catalog");
  }
  std::uint64_t fetch_size() {
    return expect_success(fetch_history_size(admin.get_router(), project_id), "fetch_history_size");
  }

  Task<SnapshotEpoch> take_snapshot(std::string name) {
    std::vector<std::size_t> min_counts;
    min_counts.reserve(writers_.size());
    for (const TreeWriter& writer : writers_) min_counts.push_back(writer.get_finished_count());
    const bool had_confirmed_disk = has_confirmed_disk();
    Result<pb::Snapshot> snapshot = co_await create_snapshot(admin.get_router(), project_id, name);
    // A confirmation invalidates the snapshots that its set had not completed.
    if (snapshot.code() == ErrorCode::kStaleHandle && has_confirmed_disk() && !had_confirmed_disk) {
      co_await drop_snapshot(name);
      co_return co_await take_snapshot(std::move(name));
    }
    const SnapshotEpoch epoch = expect_value(std::move(snapshot), "create_snapshot").epoch();
    for (std::size_t index = 0; index < writers_.size(); ++index)
      change_bounds_[{epoch, index}] = {min_counts[index], writers_[index].get_descriptions().size()};
    kept_epochs_[name] = epoch;
    co_return epoch;
  }

  Task<> drop_snapshot(std::string name) {
    kept_epochs_.erase(name);
    expect_value(co_await remove_snapshot(admin.get_router(), project_id, name), "remove_snapshot");
  }

  // Returns false if the epoch has expired.
  Task<bool> verify_epoch(SnapshotEpoch epoch) {
    const SnapshotReader reader(reader_.get_router(), {project_id, epoch});
    const Status readable = co_await reader.wait_until_readable({});
    for (std::size_t index = 0; index < writers_.size(); ++index) {
      Result<std::string> tree = ErrorCode::kStaleHandle;
      if (readable.code() != ErrorCode::kStaleHandle)
        tree = co_await describe_snapshot_tree(reader, writers_[index].get_root_id());
      const bool is_kept =
          std::ranges::any_of(kept_epochs_, [&](const auto& kept) { return kept.second == epoch; });
      if (tree.code() == ErrorCode::kStaleHandle && !is_kept) co_return false;
      verify_tree(epoch, index, expect_value(std::move(tree), "reading a snapshot"));
    }
    co_return true;
  }

  // Checks all snapshots again, removes them, and checks that every set stops keeping history.
  void finish_scenario() {
    for (const auto& [name, epoch] : kept_epochs_) simulation.run_task(verify_epoch(epoch));
    test_bed.get_cluster().wait_until_healthy();
    remove_entries(directory_id);
    simulation.run_for(kOrphanGracePeriod + 10s);
    for (const auto& [key, tree] : std::map(first_trees_)) {
      if (key.second == 0) simulation.run_task(verify_epoch(key.first));
    }
    test_bed.get_cluster().expect_clean_fsck();
    if (project_id != 0 && !kept_epochs_.empty()) {
      expect_code(simulation.run_task(admin.remove_project(project_location_, project_id)), ErrorCode::kBusy,
                  "removing a project with a snapshot");
    }
    Policy policy = make_undo_policy(0s);
    policy.set_replaces_schedules(true);
    set_policy(policy);
    for (const pb::SnapshotCatalog catalog = fetch_catalog();
         const pb::Snapshot& snapshot : catalog.snapshots())
      simulation.run_task(drop_snapshot(snapshot.name()));
    simulation.run_for(20s);
    expect_true(fetch_size() == 0, "history remains after the removal of all snapshots: size={}",
                fetch_size());
    if (project_id != 0)
      expect_success(admin.remove_project(project_location_, project_id), "remove_project");
    simulation.run_for(30s);
    expect_no_retention();
    test_bed.verify_convergence();
  }

  Simulation& simulation;
  TestBed test_bed;

 private:
  Location project_location_;
  Machine& admin_machine_;

 public:
  Client& admin;
  InodeId directory_id = 0;
  InodeId project_id = 0;
  const FaultInjector* fault_injector = nullptr;

 private:
  using TreeKey = std::pair<SnapshotEpoch, std::size_t>;  // With the writer's index.

  [[nodiscard]] bool has_confirmed_disk() const {
    return fault_injector != nullptr && fault_injector->has_confirmed_disk();
  }

  Client& connect_client(Machine& machine) {
    Client& client = test_bed.get_cluster().start_client(machine, 10min);
    expect_success(client.connect(1min), "connect");
    return client;
  }

  void verify_tree(SnapshotEpoch epoch, std::size_t index, const std::string& tree) {
    const std::string& first_tree = first_trees_.try_emplace({epoch, index}, tree).first->second;
    expect_true(tree == first_tree, "a snapshot has changed from {} to {}", first_tree, tree);
    const std::vector<std::string>& descriptions = writers_[index].get_descriptions();
    const auto [begin, end] = change_bounds_.try_emplace({epoch, index}, 0, SIZE_MAX).first->second;
    const auto permitted = std::span(descriptions).first(std::min(end, descriptions.size())).subspan(begin);
    expect_true(std::ranges::count(permitted, tree) != 0,
                "a snapshot shows no permitted state of its tree: epoch={} tree={} first_permitted={}", epoch,
                tree, permitted.front());
  }

  Task<> run_writer(TreeWriter& writer, EventLoop& loop) {
    for (++task_count_; !is_stopping_;) {
      co_await writer.make_random_change();
      const Duration phase = (Duration(loop.get_wall_time_ns()) + 700ms) % kSnapshotEpochLength;
      const Duration max_pause =
          phase < 800ms ? 60ms : std::min<Duration>(1s, kSnapshotEpochLength - phase + 20ms);
      co_await sleep_for(loop, simulation.get_random().generate_duration(0ms, max_pause));
    }
    --task_count_;
  }

  Task<> run_administrator() {
    simulator::Random& random = simulation.get_random();
    ++task_count_;
    for (int index = 0; !is_stopping_; ++index) {
      co_await sleep_for(admin.get_router().get_loop(), random.generate_duration(0s, 15s));
      co_await verify_epoch(co_await take_snapshot(fmt::format("snapshot{}", index)));
      const auto [name, epoch] = random.choose_element(kept_epochs_);
      if (random.generate_bool(0.4)) co_await drop_snapshot(name);
      co_await verify_epoch(epoch);
    }
    --task_count_;
  }

  Task<> run_window_reader() {
    for (++task_count_; !is_stopping_;) {
      const SnapshotEpoch epoch =
          get_snapshot_epoch(std::max(admin.get_router().get_clock(), reader_.get_router().get_clock()));
      co_await verify_epoch(epoch);
    }
    --task_count_;
  }

  void remove_entries(InodeId parent_id) {
    for (const auto& [name, inode_id] : expect_success(list_directory(admin, parent_id), "listing")) {
      const bool is_directory = S_ISDIR(expect_success(admin.get_attributes(inode_id), "stat").mode);
      if (is_directory) remove_entries(inode_id);
      expect_success(
          is_directory ? admin.remove_directory({parent_id, name}) : admin.unlink({parent_id, name}),
          "remove");
    }
  }

  void expect_no_retention() {
    pb::SetRequest request;
    request.mutable_describe_set();
    for (const SetId set_id : admin.get_router().get_layout().list_current_sets()) {
      const SetReply reply = simulation.run_task(admin.get_router().call_set(set_id, request));
      expect_true(reply.response.description().history_project_ids().empty(), "set {} still keeps history",
                  set_id);
    }
  }

  Machine& reader_machine_;
  Client& reader_;
  std::deque<TreeWriter> writers_;
  std::vector<simulator::Process*> writer_processes_;
  std::map<std::string, SnapshotEpoch> kept_epochs_;
  std::map<TreeKey, std::string> first_trees_;
  std::map<TreeKey, std::pair<std::size_t, std::size_t>> change_bounds_;  // Half-open, in the descriptions.
  int task_count_ = 0;
  bool is_stopping_ = false;
};

ClusterOptions generate_options(Simulation& simulation) {
  simulator::Random& random = simulation.get_random();
  return generate_cluster_options(simulation, random.generate_between(2, 3),
                                  random.choose_value({0U, 4U, kNeverWideningThreshold}));
}

// Set 1 has the fastest clock, and resolutions arrive late.
template <Mix WriterMix>
void run_skewed_clocks(Simulation& simulation) {
  SnapshotTestBed bed(simulation, generate_options(simulation));
  set_wall_clock_offset(bed.test_bed.get_cluster().list_members(1), kMaxClockSkew);
  bed.add_writer(WriterMix);
  {
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      return packet.is_request(pb::SetRequest::kResolve)
                 ? simulation.get_random().generate_duration(0s, 900ms)
                 : 0s;
    });
    bed.start_workload(/*has_undo_window=*/simulation.get_seed() % 3 != 0);
    simulation.run_for(1min);
    bed.stop_workload();
  }
  bed.finish_scenario();
}

void run_snapshots_under_faults(Simulation& simulation) {
  using enum FaultType;
  simulator::Random& random = simulation.get_random();
  SnapshotTestBed bed(simulation, generate_options(simulation), {1, 0});
  for (const Mix mix : {Mix::kAll, Mix::kNames, Mix::kContent}) bed.add_writer(mix);
  bed.make_changes(10);
  FaultPlan plan = FaultPlan::generate(random);
  plan.faults = {kCrash,     kPowerLoss, kSetOutage,   kPlannedStop, kPause,  kIsolation, kUnreliableNetwork,
                 kClockJump, kWipedDisk, kReplacement, kGrowth,      kGrowth, kDrain};
  FaultInjector injector(bed.test_bed, std::move(plan));
  bed.fault_injector = &injector;
  bed.start_workload(/*has_undo_window=*/random.generate_bool());
  for (int round_index = 0; round_index < 12; ++round_index) {
    injector.inject_random_fault();
    simulation.run_for(random.generate_duration(0s, 10s));
  }
  injector.end_all_faults();
  bed.stop_workload();
  bed.finish_scenario();
}

// One set collects a removed snapshot, and then moves its slots to a set that has not heard of the removal.
void run_read_of_collected_snapshot(Simulation& simulation) {
  SnapshotTestBed bed(simulation, generate_cluster_options(simulation, 2));
  Cluster& cluster = bed.test_bed.get_cluster();
  bed.add_writer(Mix::kAll);
  bed.make_changes(40);
  const SnapshotEpoch epoch = simulation.run_task(bed.take_snapshot("removed"));
  simulation.run_task(bed.verify_epoch(epoch));
  bed.make_changes(40);
  {
    std::set<Address> addresses;
    for (const Node* node : cluster.list_members(2)) addresses.insert(node->get_address());
    const PacketGate gate(simulation, [&](const SetPacket& packet) {
      return packet.is_request(pb::SetRequest::kGetRetentions) &&
             addresses.contains(packet.packet.get_source());
    });
    simulation.run_task(bed.drop_snapshot("removed"));
    simulation.run_for(15s);
    bed.expect_success(cluster.drain_set(1), "drain_set");
    cluster.wait_until_healthy();
    expect_true(!simulation.run_task(bed.verify_epoch(epoch)), "a collected snapshot is readable");
  }
  bed.finish_scenario();
}

// A jump of all wall clocks neither shortens the undo window nor expires more than one scheduled snapshot.
void run_snapshot_policy(Simulation& simulation) {
  SnapshotTestBed bed(simulation, generate_options(simulation));
  Cluster& cluster = bed.test_bed.get_cluster();
  TreeWriter& writer = bed.add_writer(Mix::kAll);
  Policy policy = make_undo_policy(2min);
  policy.set_replaces_schedules(true);
  policy.add_schedules()->set_period_s(60);
  policy.mutable_schedules(0)->set_kept_count(3);
  bed.set_policy(policy);
  bed.make_changes(20);
  simulation.run_for(4min);
  const int snapshot_count = bed.fetch_catalog().snapshots_size();
  expect_true(snapshot_count == 3 || snapshot_count == 4, "the schedule has {} snapshots", snapshot_count);

  Router& router = bed.admin.get_router();
  const SnapshotSelector selector{
      .compute_time = [time = router.estimate_server_time()](Duration) { return time; }};
  const std::string expected_tree = writer.get_descriptions().back();
  const auto read_tree = [&]() -> Task<Result<std::string>> {
    SHOAL_CO_ASSIGN(const SnapshotReader reader, co_await open_snapshot(router, bed.project_id, selector));
    co_return co_await describe_snapshot_tree(reader, writer.get_root_id());
  };
  const std::string latest_name = bed.fetch_catalog().snapshots().rbegin()->name();
  bed.make_changes(20);
  set_wall_clock_offset(cluster.list_nodes(), 100 * 24h);
  simulation.run_for(30s);
  expect_true(find_snapshot(bed.fetch_catalog(), latest_name) != nullptr, "the jump has expired {}",
              latest_name);
  cluster.find_leader(router.find_owner(get_slot(bed.project_id)))->machine.crash();
  simulation.run_for(80s);
  const std::string tree = bed.expect_success(read_tree(), "reading within the undo window");
  expect_true(tree == expected_tree, "the undo window shows {} instead of {}", tree, expected_tree);
  simulation.run_for(1min);
  expect_code(simulation.run_task(read_tree()), ErrorCode::kOutOfRange, "reading before the undo window");
  cluster.start_all_nodes();
  bed.finish_scenario();
}

// The snapshots that a schedule takes while a set is down give ESTALE after its revival, and displace no
// exact one.
void run_schedule_during_outage(Simulation& simulation) {
  constexpr int kKeptCount = 2;
  TestBed test_bed(simulation, generate_cluster_options(simulation, 2), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  int client_count = 0;
  const auto connect_router = [&]() -> Router& {
    Machine& machine =
        simulation.add_machine(fmt::format("administrator{}", ++client_count), Role::kAdministrator);
    Client& client = cluster.start_client(machine, 10min);
    expect_value(simulation.run_task(client.connect(1min)), "connect");
    return client.get_router();
  };
  Router* router = &connect_router();
  const auto fetch_catalog = [&] {
    return expect_value(simulation.run_task(fetch_snapshot_catalog(*router, 0)), "fetch_snapshot_catalog");
  };
  Policy policy;
  policy.set_replaces_schedules(true);
  policy.add_schedules()->set_period_s(60);
  policy.mutable_schedules(0)->set_kept_count(kKeptCount);
  expect_value(simulation.run_task(set_snapshot_policy(*router, 0, policy)), "set_snapshot_policy");
  simulation.run_for(4min + 30s - router->estimate_server_time() % 1min);
  const pb::SnapshotCatalog exact_catalog = fetch_catalog();
  expect_true(exact_catalog.snapshots_size() == kKeptCount, "the schedule has {} snapshots",
              exact_catalog.snapshots_size());

  std::vector<SetLoss> losses;
  losses.emplace_back(test_bed, 3 - router->find_owner(0), SetLoss::Kind::kLeader);
  for (Node* node : std::span(losses[0].members).subspan(1)) node->machine.crash();
  simulation.run_for(6min);
  const pb::SnapshotCatalog outage_catalog = fetch_catalog();
  expect_true(
      outage_catalog.snapshots_size() <= 2 * kKeptCount &&
          outage_catalog.snapshots().rbegin()->time() >= (router->estimate_server_time() - 1min).count(),
      "the snapshots during the outage are {}", outage_catalog.ShortDebugString());

  recover_sets(test_bed, losses);
  router = &connect_router();
  // Each exact snapshot stays until a later exact one replaces it.
  for (int step = 0; step < 24; ++step, simulation.run_for(10s)) {
    const pb::SnapshotCatalog catalog = fetch_catalog();
    const auto exact_count = std::ranges::count_if(catalog.snapshots(), [&](const pb::Snapshot& snapshot) {
      const SnapshotReader reader(*router, {0, snapshot.epoch()});
      return static_cast<bool>(simulation.run_task(reader.wait_until_readable(kAllSlots)));
    });
    expect_true(exact_count >= kKeptCount, "only {} snapshots are exact: {}", exact_count,
                catalog.ShortDebugString());
  }
  const int snapshot_count = fetch_catalog().snapshots_size();
  expect_true(snapshot_count <= kKeptCount + 1, "the schedule still has {} snapshots", snapshot_count);
}

// The clock of the inode's set or of the chunk's set jumps by several epochs just before a truncation. Only
// the trim and its reply tell the other set of that.
template <bool IsInodeSetAhead>
void run_truncation_across_epochs(Simulation& simulation) {
  SnapshotTestBed bed(simulation, generate_cluster_options(simulation, 2));
  bed.set_policy(make_undo_policy(1h));
  Router& router = bed.admin.get_router();
  InodeId inode_id = 0;
  for (int index = 0;
       index == 0 || router.find_owner(get_slot(inode_id)) == router.find_owner(get_chunk_slot(inode_id, 1));
       ++index)
    inode_id = bed.expect_success(bed.admin.create({bed.directory_id, fmt::to_string(index)}, {}), "create")
                   .inode_id;
  const std::string content = "content";
  bed.expect_success(bed.admin.open_file(inode_id)->write(kChunkSize, Bytes(std::string(content))), "write");
  simulation.run_for(2 * kSnapshotEpochLength + 1s - router.estimate_server_time() % kSnapshotEpochLength);
  const SnapshotEpoch first_epoch = get_snapshot_epoch(router.estimate_server_time().count());
  {
    const PacketGate gate(simulation, [](const SetPacket& packet) {
      return packet.is_request(pb::SetRequest::kGetRetentions) ||
             packet.is_request(pb::SetRequest::kReportProjectUsage);
    });
    const SetId set_id =
        router.find_owner(IsInodeSetAhead ? get_slot(inode_id) : get_chunk_slot(inode_id, 1));
    set_wall_clock_offset(bed.test_bed.get_cluster().list_members(set_id), 3 * kSnapshotEpochLength);
    simulation.run_for(1s);
    for (const std::uint64_t size : {kChunkSize, 2 * kChunkSize})
      bed.expect_success(bed.admin.set_attributes(inode_id, {.size = size}), "truncate");
    simulation.run_for(3s);
  }
  for (SnapshotEpoch epoch = first_epoch; epoch <= first_epoch + 3; ++epoch) {
    const SnapshotReader reader(router, {bed.project_id, epoch});
    bed.expect_success(reader.wait_until_readable({}), "waiting for the epoch");
    const SnapshotInode file = bed.expect_success(reader.get_inode(inode_id), "get_inode");
    const Bytes actual = bed.expect_success(reader.read_content(file, kChunkSize, content.size()), "read");
    expect_true((actual.view() == content) == (file.attributes.size == kChunkSize + content.size()),
                "a snapshot has half of a truncation: size={}", file.attributes.size);
  }
  bed.finish_scenario();
}

// A snapshot between an unlink and the freeing of the file keeps nothing of it.
void run_snapshot_after_unlink(Simulation& simulation) {
  SnapshotTestBed bed(simulation, generate_options(simulation));
  simulation.run_task(bed.take_snapshot("before"));
  const Location location{bed.directory_id, "file"};
  std::unique_ptr<OpenFile> file =
      bed.admin.open_file(bed.expect_success(bed.admin.create(location, {}), "create").inode_id);
  bed.expect_success(file->write(0, Bytes(std::string(2 * kChunkSize, 'x'))), "write");
  simulation.run_for(15s);
  bed.expect_success(bed.admin.unlink(location), "unlink");
  simulation.run_task(bed.take_snapshot("after"));
  file.reset();
  simulation.run_for(2 * kOrphanGracePeriod);
  expect_true(bed.fetch_size() < 4 * kKiB, "the history has {} bytes", bed.fetch_size());
  bed.finish_scenario();
}

// Unlinks under a snapshot free nothing, and its removal frees the space of a full volume.
void run_volume_full_of_history(Simulation& simulation) {
  ClusterOptions options = generate_cluster_options(simulation, 1);
  options.disk_capacity_bytes = 16 * kMiB;
  SnapshotTestBed bed(simulation, options);
  const NewFile file{.content = Bytes(std::string(64 * kKiB, 'x'))};
  const auto get_location = [&](int index) { return Location{bed.directory_id, fmt::to_string(index)}; };
  int file_count = 0;
  while (simulation.run_task(bed.admin.create(get_location(file_count), file))) ++file_count;
  simulation.run_task(bed.take_snapshot("full"));
  for (int index = 0; index < file_count; ++index)
    bed.expect_success(bed.admin.unlink(get_location(index)), "unlink");
  simulation.run_for(2 * kOrphanGracePeriod);
  expect_true(bed.fetch_size() >= file_count * file.content.size(), "the history has {} bytes for {} files",
              bed.fetch_size(), file_count);
  simulation.run_task(bed.drop_snapshot("full"));
  simulation.run_for(5s);
  for (int index = 0; index < file_count * 3 / 4; ++index)
    bed.expect_success(bed.admin.create(get_location(index), file), "a create after the snapshot's removal");
  bed.finish_scenario();
}

const DirectedScenarios kScenarios{{"snapshots-of-names", run_skewed_clocks<Mix::kNames>},
                                   {"snapshots-of-all-changes", run_skewed_clocks<Mix::kAll>},
                                   {"snapshots-of-content", run_skewed_clocks<Mix::kContent>},
                                   {"snapshots-of-one-inode", run_skewed_clocks<Mix::kOneInode>},
                                   {"snapshots-under-faults", run_snapshots_under_faults},
                                   {"read-of-collected-snapshot", run_read_of_collected_snapshot},
                                   {"truncation-ahead-of-chunk", run_truncation_across_epochs<true>},
                                   {"truncation-behind-chunk", run_truncation_across_epochs<false>},
                                   {"snapshot-policy", run_snapshot_policy},
                                   {"schedule-during-outage", run_schedule_during_outage},
                                   {"snapshot-after-unlink", run_snapshot_after_unlink},
                                   {"volume-full-of-history", run_volume_full_of_history}};

}  // namespace
}  // namespace shoal::simulation
