#include "simulation/test_bed.h"

#include "client/cache/content_cache.h"
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/linearizability_checker.h"
#include "simulation/operation_executor.h"
#include "simulation/sparse_file_check.h"
#include "tools/fsck/loss_acceptance.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

constexpr std::string_view kUnrecordedPrefix = "unrecorded";
constexpr Duration kSpaceTimeout = 3min;
// A configuration server or an empty set stores less than this.
constexpr std::uint64_t kMaxResidualSegmentCount = 8;

}  // namespace

ClusterOptions generate_cluster_options(Simulation& simulation, std::size_t set_count,
                                        std::uint32_t widening_threshold) {
  ClusterOptions options = ClusterOptions::generate(simulation.get_random());
  options.set_count = set_count;
  options.widening_threshold = widening_threshold;
  return options;
}

TestBed::TestBed(Simulation& simulation, const ClusterOptions& cluster_options,
                 const WorkloadOptions& workload_options)
    : simulation_(simulation),
      cluster_(simulation, cluster_options),
      connection_(connect_own_client("client0")),
      publish_workload_(simulation.get_random(), create_unrecorded_directory()),
      lock_workload_(simulation.get_random(),
                     workload_options.lock_client_count == 0 ? 0 : create_unrecorded_file()),
      driver_(simulation, cluster_, history_, publish_workload_, lock_workload_, workload_options) {}

TestBed::~TestBed() { simulation_.end_all_processes(); }

ClientConnection TestBed::connect_client(const std::string& name, Duration request_timeout) {
  Machine& machine = simulation_.add_machine(name, Role::kClient);
  Client& client = cluster_.start_client(machine, request_timeout);
  expect_value(simulation_.run_task(client.connect(1min)), "connect");
  return {
      client, machine,
      machine.get_process().emplace<OperationExecutor>(client, --last_client_index_, history_, simulation_)};
}

std::unique_ptr<ClientConnection> TestBed::connect_own_client(const std::string& name) {
  auto connection = std::make_unique<ClientConnection>(connect_client(name));
  connection->client.get_content_cache().set_capacity(0);
  return connection;
}

const Operation& TestBed::start_operation(const ClientConnection& connection, Operation operation) {
  connection.machine.get_process().spawn(connection.executor.execute(std::move(operation)));
  return history_.get_operations().back();
}

const Operation& TestBed::wait_for_return(const Operation& operation) {
  if (!simulation_.run_until([&operation] { return !operation.is_indeterminate(); }, kOperationTimeout)) {
    fail_scenario("an operation did not return: {}", operation.describe());
  }
  return operation;  // NOLINT(bugprone-return-const-ref-from-parameter): the history owns it.
}

const Operation& TestBed::run_operation(Operation operation) {
  return wait_for_return(start_operation(*connection_, std::move(operation)));
}

const Operation& TestBed::expect_success(Operation operation) {
  const Operation& record = run_operation(std::move(operation));
  if (record.code != ErrorCode::kOk) {
    expect_linearizable();
    fail_scenario("an operation failed: {}", record.describe());
  }
  return record;
}

InodeId TestBed::create_file(Location location, std::uint32_t file_type, std::string content) {
  return expect_success({.type = kCreate,
                         .location = std::move(location),
                         .file_type = file_type,
                         .content = std::move(content)})
      .attributes.inode_id;
}

InodeId TestBed::create_unrecorded_directory() {
  return create_file({kRootInodeId, fmt::format("{}{}", kUnrecordedPrefix, ++name_count_)}, S_IFDIR);
}

InodeId TestBed::create_unrecorded_file() {
  const Location location{create_unrecorded_directory(), "file"};
  return expect_value(simulation_.run_task(get_client().create(location, {})), "create").inode_id;
}

std::pair<Location, InodeId> TestBed::create_directory_on_set(SetId set_id) {
  for (int index = 0;; ++index) {
    const Location location{kRootInodeId, fmt::format("directory{}", index)};
    const InodeId directory_id = create_file(location, S_IFDIR);
    if (find_owner(get_slot(directory_id)) == set_id) return {location, directory_id};
  }
}

void TestBed::run_burst(std::uint64_t operation_count) {
  driver_.start_burst(operation_count);
  driver_.wait_until_idle();
}

SetId TestBed::find_owner(Slot slot) {
  const VolumeLayout layout =
      expect_value(simulation_.run_task(cluster_.get_admin().fetch_layout()), "fetch_layout");
  return layout.get_slot_map().find_owner(slot).set_id;
}

Location TestBed::find_name_on_set(InodeId directory_id, SetId set_id) {
  while (true) {
    std::string name = fmt::format("name{}", ++name_count_);
    if (find_owner(get_slot(hash_name(directory_id, name))) == set_id) return {directory_id, std::move(name)};
  }
}

void TestBed::expect_linearizable() {
  const bool has_wide_directories = cluster_.get_options().widening_threshold < kNeverWideningThreshold;
  expect_value(check_linearizability(history_, has_wide_directories), "the linearizability check");
}

void TestBed::verify_history() {
  read_subtree(kRootInodeId);
  expect_linearizable();
  expect_value(lock_workload_.check_attempts(), "the check of the locks");
  expect_value(simulation_.run_task(publish_workload_.verify_all_files(get_client())),
               "reading the published files");
}

void TestBed::read_subtree(InodeId directory_id) {
  for (const auto& [name, inode_id] : run_operation({.type = kList, .inode_id = directory_id}).entries) {
    if (name.starts_with(kUnrecordedPrefix)) continue;
    const Attributes& attributes =
        run_operation({.type = kLookup, .location = {directory_id, name}}).attributes;
    run_operation({.type = kGetExtendedAttributes, .inode_id = attributes.inode_id});
    if (S_ISDIR(attributes.mode) && attributes.parent_id == directory_id) read_subtree(attributes.inode_id);
    if (!S_ISREG(attributes.mode)) continue;
    for (Operation& read : NamespaceWorkload::list_covering_reads(attributes))
      simulation_.run_task(expect_no_skipped_data(get_client(), run_operation(std::move(read))));
  }
}

void TestBed::wait_for_recovery() {
  const Duration deadline = simulation_.now() + kOperationTimeout;
  pb::ClusterStatus status = cluster_.fetch_status();
  for (; !status.recovery_progress().empty(); status = cluster_.fetch_status()) {
    expect_true(simulation_.now() < deadline, "the recovery did not end: {}", status.recovery_progress());
    simulation_.run_for(200ms);
  }
  const std::uint64_t incarnation_id = status.volume().incarnation().id();
  if (std::exchange(incarnation_id_, incarnation_id) == incarnation_id) return;
  connection_ = connect_own_client(fmt::format("client0-{:x}", incarnation_id));
  driver_.reconnect_workers();
}

void TestBed::accept_losses() {
  const auto check_path = [](const std::string& path, fsck::AcceptanceKind kind) {
    expect_true(kind != fsck::AcceptanceKind::kRemovedName, "the inode of {} is lost", path);
  };
  expect_value(simulation_.run_task(fsck::accept_losses(cluster_.get_admin(), {"/"}, 1min, check_path)),
               "accepting the losses");
}

void TestBed::verify_convergence() {
  driver_.wait_until_idle();

  // Servers measure their free space periodically.
  simulation_.run_for(2 * cluster_.get_options().storage.reclaim_interval);
  if (cluster_.wait_until_healthy().volume().incarnation().id() != incarnation_id_) {
    cluster_.expect_recovery_cause();
    wait_for_recovery();
    if (cluster_.has_revived_set()) accept_losses();
  }
  driver_.forbid_errors();
  run_burst(5);
  verify_history();
  cluster_.expect_clean_fsck();
  remove_subtree(kRootInodeId);
  expect_space_freed();
  cluster_.expect_clean_fsck();
}

void TestBed::remove_subtree(InodeId directory_id) {
  Client& client = get_client();
  for (const auto& [name, inode_id] :
       expect_value(simulation_.run_task(list_directory(client, directory_id)), "listing")) {
    const Location location{directory_id, name};
    Status status = simulation_.run_task(client.unlink(location));
    if (status.code() == ErrorCode::kIsDirectory) {
      remove_subtree(inode_id);
      status = simulation_.run_task(client.remove_directory(location));
    }
    expect_value(status, fmt::format("removing {:x}/{}", directory_id, name));
  }
}

std::string TestBed::describe_unfreed_space() {
  const pb::ClusterStatus status = cluster_.fetch_status();
  for (const pb::SetStatus& set : status.sets()) {
    if (set.stored_bytes() > 0) return fmt::format("set {} stores {} bytes", set.id(), set.stored_bytes());
  }
  const StorageOptions& storage = cluster_.get_options().storage;
  for (Node* node : cluster_.list_storage_nodes()) {
    const std::uint64_t used_bytes = node->machine.get_disk_image().get_used_bytes();
    if (used_bytes >
        kMaxResidualSegmentCount * storage.max_segment_bytes + storage.index_flush_log_bytes + 4 * kMiB) {
      return fmt::format("{} uses {} bytes", node->name, used_bytes);
    }
  }
  return {};
}

void TestBed::expect_space_freed() {
  const Duration deadline = simulation_.now() + kSpaceTimeout;
  for (std::string problem; !(problem = describe_unfreed_space()).empty(); simulation_.run_for(2s)) {
    expect_true(simulation_.now() < deadline, "after every file was deleted, {}", problem);
  }
}

}  // namespace shoal::simulation
