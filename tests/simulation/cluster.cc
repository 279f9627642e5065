#include "simulation/cluster.h"

#include "base/runtime/async.h"
#include "rpc/address.h"
#include "simulation/failure.h"
#include "tools/admin/config_server_change.h"
#include "tools/fsck/fsck.h"
#include "tools/fsck/volume_repair.h"

namespace shoal::simulation {
namespace {

constexpr std::size_t kReplicaCount = 3;
constexpr Duration kAdminTimeout = 3min;
constexpr Duration kConvergenceTimeout = 4min;

bool is_healthy(const pb::ClusterStatus& status) {
  return status.is_serving() && status.is_balanced() &&
         std::ranges::all_of(status.sets(),
                             [](const auto& set) { return set.health() == pb::SetStatus::HEALTHY; });
}

std::string describe_problems(const pb::ClusterStatus& status) {
  std::string text = fmt::format("remaining_slot_count={}", status.remaining_slot_count());
  for (const pb::MoveProgress& move : status.moves()) text += "\n  move: " + move.ShortDebugString();
  for (const pb::SetStatus& set : status.sets()) {
    if (set.health() != pb::SetStatus::HEALTHY || set.is_draining())
      text += "\n  set: " + set.ShortDebugString();
  }
  return text;
}

std::function<LoopUsage()> make_usage_sampler(const Node& node, EventLoop& loop) {
  return [&node, &loop, usage = LoopUsage(), sample_time = loop.now()]() mutable {
    (node.is_busy || node.is_saturated ? usage.cpu_time : usage.wait_time) += loop.now() - sample_time;
    sample_time = loop.now();
    usage.probe_time = node.is_saturated ? 20us : 10us;
    return usage;
  };
}

Task<> stop_server(Node& node, Callback on_stopped) {
  co_await (node.is_config_server ? node.config_server->prepare_to_stop()
                                  : node.storage_server->prepare_to_stop());
  node.record_set_id();
  node.machine.exit_process();
  on_stopped();
}

}  // namespace

ClusterOptions ClusterOptions::generate(simulator::Random& random) {
  ClusterOptions options;
  options.set_count = random.choose_value({1, 2, 2, 3, 3, 4});
  options.spare_count = random.generate_below(2);
  options.widening_threshold = random.choose_value({0U, 0U, 1U, 2U, 4U, kNeverWideningThreshold});
  options.has_clock_drift = random.generate_bool();
  options.storage.memory_bytes = random.choose_value({256 * kKiB, 8 * kMiB});
  options.storage.min_segment_bytes = random.choose_value({32 * kKiB, 256 * kKiB});
  options.storage.max_segment_bytes = options.storage.min_segment_bytes * random.choose_value({1, 4});
  // Most writes have a few bytes, and would otherwise never stay in the log.
  options.storage.max_inline_blob_bytes = random.choose_value({0, 12, 512});
  options.storage.index_flush_log_bytes = random.choose_value({16 * kKiB, 256 * kKiB, 4 * kMiB});
  options.storage.max_retained_log_bytes = random.choose_value({32 * kKiB, 512 * kKiB, 64 * kMiB});
  options.storage.reclaim_interval = random.choose_value({200ms, 1000ms});
  options.storage.scrub_interval = random.choose_value({10s, 3600s});
  options.controller.replacement_delay = random.choose_value({6s, 20s});
  options.replica.max_discard_delay = options.controller.replacement_delay;
  options.controller.leveling_delay = random.choose_value({500ms, 30000ms});
  options.controller.high_water_mark_interval = random.choose_value({1s, 10s});
  return options;
}

pb::NodeStatus Node::get_status() const {
  if (!machine.is_running()) return {};
  return is_config_server ? config_server->get_status() : storage_server->get_status();
}

pb::ReplicaStatus Node::get_replica_status() const {
  return is_config_server ? pb::ReplicaStatus() : get_status().replica();
}

SetId Node::get_set_id() const {
  return machine.is_running() ? get_replica_status().group_id() : recorded_set_id;
}

Cluster::Cluster(Simulation& simulation, ClusterOptions options)
    : simulation_(simulation),
      options_(std::move(options)),
      admin_process_(simulation.add_machine("admin", Role::kAdministrator).start_process()) {
  for (std::size_t index = 1; index <= kReplicaCount; ++index) {
    config_addresses_.push_back(add_node(fmt::format("config{}", index), true).get_address());
  }
  admin_ =
      &admin_process_.emplace<AdminClient>(admin_process_.get_transport(), config_addresses_, kAdminTimeout);
  start_all_nodes();
  pb::ConfigRequest request;
  pb::CreateVolume& create = *request.mutable_create_volume();
  *create.mutable_servers() = start_new_servers(options_.set_count, options_.spare_count);
  create.mutable_options()->set_widening_threshold(options_.widening_threshold);
  simulation_.run_task(wait_for_registration(create.servers()));
  if (options_.has_late_member) list_storage_nodes().front()->machine.lose_power();
  expect_value(simulation_.run_task(admin_->call(request)), "creating the volume");
  if (!options_.has_late_member) wait_until_healthy();
}

Node& Cluster::add_node(std::string name, bool is_config_server) {
  Machine& machine = simulation_.add_machine(
      is_config_server || options_.host_count == 0
          ? name + ":1"
          : fmt::format("host{}:{}", nodes_.size() % options_.host_count, nodes_.size()));
  machine.get_disk_conditions().capacity_bytes = options_.disk_capacity_bytes;
  constexpr int kMaxDrift = simulator::kMaxClockDriftPpm;
  if (options_.has_clock_drift)
    machine.set_clock_drift(simulation_.get_random().choose_value({-kMaxDrift, 0, kMaxDrift}));
  return nodes_.emplace_back(
      Node{.machine = machine, .name = std::move(name), .is_config_server = is_config_server});
}

pb::AddServers Cluster::start_new_servers(std::size_t set_count, std::size_t spare_count) {
  pb::AddServers servers;
  servers.set_min_spare_count(spare_count);
  for (std::size_t index = 0; index < set_count * kReplicaCount + spare_count; ++index) {
    Node& node = add_node(fmt::format("server{}", ++storage_node_count_), false);
    start_node(node);
    servers.add_server_names(node.name);
  }
  return servers;
}

NodeList Cluster::select_nodes(absl::FunctionRef<bool(const Node&)> predicate) {
  NodeList nodes;
  for (Node& node : nodes_) {
    if (!node.is_destroyed && predicate(node)) nodes.push_back(&node);
  }
  return nodes;
}

NodeList Cluster::list_nodes() {
  return select_nodes([](const Node&) { return true; });
}
NodeList Cluster::list_storage_nodes() {
  return select_nodes([](const Node& node) { return !node.is_config_server; });
}
NodeList Cluster::list_config_nodes() {
  return select_nodes([](const Node& node) { return node.is_config_server; });
}

NodeList Cluster::list_members(SetId set_id) {
  return select_nodes([set_id](const Node& node) { return node.get_replica_status().group_id() == set_id; });
}

Node* Cluster::find_leader(SetId set_id) {
  NodeList leaders = list_members(set_id);
  std::erase_if(leaders, [](const Node* node) {
    return node->get_replica_status().role() != pb::ReplicaStatus::LEADER;
  });
  if (leaders.empty()) return nullptr;
  return std::ranges::max(leaders, {}, [](const Node* node) { return node->get_replica_status().term(); });
}

Node* Cluster::find_node(const Address& address) {
  const NodeList nodes = select_nodes([&address](const Node& node) { return node.get_address() == address; });
  return nodes.empty() ? nullptr : nodes.front();
}

void Cluster::start_node(Node& node) {
  if (node.machine.is_running() || node.is_destroyed) return;
  node.machine.start_process();
  const Status status = open_server(node);
  if (status) return;
  handle_fatal_error(node, status.error());
  node.machine.crash();
  if (status.code() == ErrorCode::kCorruption && node.is_damaged) erase_disk(node);
}

Status Cluster::open_server(Node& node) {
  simulator::Process& process = node.machine.get_process();
  process.get_transport().set_admission_budget(options_.storage.memory_bytes / 2);
  const auto open = [&]<typename Server>(Server*& server, auto options) -> Status {
    options.address = node.get_address();
    options.config_addresses = node.config_addresses.empty() ? config_addresses_ : node.config_addresses;
    options.storage = options_.storage;
    options.replica = options_.replica;
    options.replica.host_memory = node.machine.get_host_memory();
    options.replica.sample_loop_usage = make_usage_sampler(node, process.get_loop());
    options.on_fatal_error = [this, &node](const Error& error) {
      node.record_set_id();
      handle_fatal_error(node, error);
    };
    SHOAL_ASSIGN(auto opened,
                 Server::open(process.get_loop(), process.get_disk(), process.get_index_factory(),
                              process.get_transport(), std::move(options)));
    server = &process.adopt(std::move(opened));
    return {};
  };
  if (node.is_config_server) {
    ConfigServerOptions options{.controller = options_.controller};
    options.controller.repair_volume = fsck::repair_volume;
    return open(node.config_server, std::move(options));
  }
  return open(
      node.storage_server,
      StorageServerOptions{.name = node.name, .failure_domain = parse_address(node.get_address())->host});
}

void Cluster::handle_fatal_error(Node& node, const Error& error) {
  if (error.code == ErrorCode::kConflict && node.is_misconfigured) {
    node.refusal = error.message;
    return node.machine.exit_process();
  }
  const bool is_expected = node.is_damaged || (node.may_fail_writes && error.code != ErrorCode::kCorruption);
  expect_true(is_expected, "{} failed without a disk fault: {}", node.name, error.to_string());
  node.machine.get_process().get_loop().get_logger().warn("exits: {}", error.to_string());
  node.machine.exit_process();
  simulation_.schedule(simulation_.get_random().generate_duration(10ms, 1s),
                       [this, &node] { start_node(node); });
}

void Cluster::start_all_nodes() {
  for (Node& node : nodes_) start_node(node);
}

void Cluster::stop_node(Node& node, Callback on_stopped) {
  node.machine.get_process().spawn(stop_server(node, std::move(on_stopped)));
}

void Cluster::destroy_node(Node& node) {
  node.machine.lose_power();
  node.is_destroyed = true;
}

void Cluster::erase_disk(Node& node) {
  node.machine.crash();
  node.machine.get_disk_image() = {};
}

Client& Cluster::start_client(Machine& machine, Duration request_timeout) {
  RouterOptions options{.request_timeout = request_timeout, .min_replica_read_bytes = 2};
  for (const Node* node : list_storage_nodes()) options.seed_addresses.push_back(node->get_address());
  simulator::Process& process = machine.start_process();
  auto& client = process.emplace<Client>(process.get_transport(), std::move(options));
  if (options_.has_short_leases) client.enable_short_leases();
  return client;
}

Task<> Cluster::wait_for_registration(const pb::AddServers& servers) {
  while (true) {
    const pb::ClusterStatus status = expect_value(co_await admin_->get_status(), "get_status");
    const auto is_requested = [&servers](const pb::ServerStatus& server) {
      return server.is_alive() && std::ranges::count(servers.server_names(), server.server().name()) > 0;
    };
    if (std::ranges::count_if(status.servers(), is_requested) == servers.server_names_size()) co_return;
    co_await sleep_for(admin_process_.get_loop(), 50ms);
  }
}

Task<Status> Cluster::add_servers(std::size_t set_count, std::size_t spare_count) {
  pb::ConfigRequest request;
  *request.mutable_add_servers() = start_new_servers(set_count, spare_count);
  co_await wait_for_registration(request.add_servers());
  co_return to_status(co_await admin_->call(std::move(request)));
}

Task<Status> Cluster::add_set_from_spares() {
  pb::ConfigRequest request;
  while (request.add_servers().server_names_size() < static_cast<int>(kReplicaCount)) {
    SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await admin_->get_status());
    if (status.servers_size() == status.sets_size() * static_cast<int>(kReplicaCount))
      co_return co_await add_servers(1, 0);
    request.clear_add_servers();
    for (const pb::ServerStatus& server : status.servers()) {
      if (server.state() != pb::ServerStatus::SPARE || !server.is_alive()) continue;
      request.mutable_add_servers()->add_server_names(server.server().name());
    }
    co_await sleep_for(admin_process_.get_loop(), 100ms);
  }
  co_return to_status(co_await admin_->call(std::move(request)));
}

Node& Cluster::start_config_node() {
  Node& node = add_node(fmt::format("config{}", kReplicaCount + ++added_config_node_count_), true);
  node.config_addresses = config_addresses_;
  node.config_addresses.push_back(node.get_address());
  start_node(node);
  return node;
}

Task<Status> Cluster::change_config_node(const Node* removed_node, const Node* added_node) {
  ConfigServerChange change;
  if (removed_node != nullptr) change.removed_address = removed_node->get_address();
  if (added_node != nullptr) change.added_address = added_node->get_address();
  co_return to_status(co_await change_config_servers(*admin_, std::move(change)));
}

Task<Status> Cluster::drain_set(SetId set_id, bool cancel) {
  pb::ConfigRequest request;
  request.mutable_drain_set()->set_set_id(set_id);
  request.mutable_drain_set()->set_cancel(cancel);
  co_return to_status(co_await admin_->call(std::move(request)));
}

Task<std::size_t> Cluster::race_changes(std::uint64_t version) {
  std::vector<Task<Result<pb::ConfigResponse>>> calls;
  for (int index = 0; index < 3; ++index) {
    pb::ConfigRequest request;
    request.set_expected_version(version);
    request.mutable_update_rebalance()->set_max_bytes_per_second(
        kGiB + simulation_.get_random().generate_below(kGiB));
    calls.push_back(admin_->call(std::move(request)));
  }
  const auto responses = co_await await_all(admin_process_.get_loop(), std::move(calls));
  co_return std::ranges::count(responses, ErrorCode::kOk, &Result<pb::ConfigResponse>::code);
}

Task<std::vector<WaitingGroup>> Cluster::confirm_disks() {
  std::vector<Address> addresses;
  for (const Node* node : list_nodes()) addresses.push_back(node->get_address());
  // Unlike a new command, this process may hold connections from before a power loss. A call replaces them.
  co_await fetch_node_statuses(admin_->get_transport(), addresses, 10s);
  const ConfirmationOptions options{.accepts_data_loss = [](std::uint64_t /*group_id*/) { return true; }};
  co_return co_await confirm_waiting_disks(admin_->get_transport(), std::move(addresses), options);
}

bool Cluster::has_revived_set() {
  const auto is_revived = [](const Node* node) { return node->get_replica_status().revival_version() != 0; };
  return std::ranges::any_of(list_storage_nodes(), is_revived);
}

void Cluster::expect_recovery_cause() {
  expect_true(has_revived_set() || allows_recovery, "a recovery has started without a revival");
}

void Cluster::expect_no_divergence() {
  if (options_.allows_divergence) return;
  for (const Node* node : list_nodes()) {
    const pb::ReplicaStatus replica = node->get_status().replica();
    expect_true(replica.divergence().empty(), "divergence: {}: {}", node->name, replica.divergence());
    expect_true(replica.checksum_mismatch_count() == 0, "divergence: {} found unequal write checksums",
                node->name);
  }
}

pb::ClusterStatus Cluster::fetch_status() {
  return expect_value(simulation_.run_task(admin_->get_status()), "get_status");
}

// The status lags behind failures.
bool Cluster::are_members_running(const pb::ClusterStatus& status) {
  return std::ranges::all_of(status.sets(), [this](const pb::SetStatus& set) {
    return std::ranges::all_of(set.members(), [this](const pb::MemberStatus& member) {
      const Node* node = find_node(member.member().address());
      const pb::ReplicaStatus replica = node != nullptr ? node->get_replica_status() : pb::ReplicaStatus();
      return replica.member_id() == member.member().id() && !replica.is_rejoining();
    });
  });
}

pb::ClusterStatus Cluster::wait_until_healthy() {
  const Duration deadline = simulation_.now() + kConvergenceTimeout;
  while (true) {
    expect_no_divergence();
    pb::ClusterStatus status = fetch_status();
    if (is_healthy(status) && are_members_running(status)) return status;
    if (simulation_.now() > deadline)
      fail_scenario("the cluster did not become healthy: {}", describe_problems(status));
    simulation_.run_for(200ms);
  }
}

void Cluster::expect_clean_fsck() {
  const FsckOptions options{.scrub = true, .require_all_replicas = true, .bucket_count = 1024};
  const FsckReport report = expect_value(simulation_.run_task(run_fsck(*admin_, options), 1h), "fsck");
  if (!report.is_clean())
    fail_scenario("fsck: {}: {}", get_fault_name(report.faults[0].kind), report.faults[0].message);
  expect_no_divergence();
}

}  // namespace shoal::simulation
