#include "simulation/fault_injector.h"

#include <fmt/ranges.h>

#include "base/runtime/async.h"
#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

using enum FaultType;
using Request = pb::SetRequest;

constexpr std::array kFaultNames = {"crash",
                                    "power loss",
                                    "interrupted disk job",
                                    "set outage",
                                    "total power loss",
                                    "configuration store outage",
                                    "planned stop",
                                    "pause",
                                    "isolation",
                                    "one-way partition",
                                    "unreliable network",
                                    "clock jump",
                                    "saturated core",
                                    "slow disk",
                                    "failed sync",
                                    "full disk",
                                    "uneven space",
                                    "wiped disk",
                                    "restored copy",
                                    "restored snapshot",
                                    "bit flips",
                                    "corrupt index",
                                    "unreadable segment",
                                    "destroyed server",
                                    "killed client",
                                    "paused client",
                                    "growth",
                                    "drain",
                                    "replacement",
                                    "configuration server change",
                                    "concurrent changes"};
static_assert(kFaultNames.size() == fmt::underlying(kConcurrentChanges) + 1);

constexpr std::size_t kMaxGrowthCount = 2;
constexpr std::size_t kMaxConfigNodeCount = 6;
constexpr std::size_t kMaxTriggeredEventCount = 12;

bool loses_durable_data(FaultType fault) { return fault >= kWipedDisk && fault <= kDestroyedServer; }

}  // namespace

FaultPlan FaultPlan::generate(simulator::Random& random) {
  FaultPlan plan;
  const double probability = random.choose_value({0.08, 0.2, 0.5});
  for (std::size_t index = 0; index < kFaultNames.size(); ++index) {
    const auto fault = static_cast<FaultType>(index);
    if (!random.generate_bool(fault == kGrowth || fault == kDrain ? 0.5 : probability)) continue;
    plan.faults.insert(plan.faults.end(), random.generate_between(1, 4), fault);
  }
  const auto& operations = *Request::descriptor()->FindOneofByName("operation");
  for (int index = 0; index < operations.field_count(); ++index) {
    if (random.generate_bool(0.25))
      plan.disturbed_operations.insert(Request::OperationCase(operations.field(index)->number()));
  }
  plan.disturbance_probability = random.choose_value({0.0, 0.03, 0.3});
  return plan;
}

FaultInjector::FaultInjector(TestBed& test_bed, FaultPlan plan)
    : simulation_(test_bed.get_simulation()),
      random_(simulation_.get_random()),
      network_(simulation_.get_network()),
      cluster_(test_bed.get_cluster()),
      driver_(test_bed.get_driver()),
      plan_(std::move(plan)),
      logger_(simulation_.create_logger("fault")),
      traffic_(simulation_, [this](const SetPacket& packet) { return disturb_packet(packet); }) {}

void FaultInjector::inject_random_fault() {
  if (plan_.faults.empty()) return;
  const FaultType fault = random_.choose_element(plan_.faults);
  logger_.info("{}", kFaultNames.at(fmt::underlying(fault)));
  inject_fault(fault);
}

void FaultInjector::inject_fault(FaultType fault) {
  switch (fault) {
    case kSetOutage:
      return end_processes(cluster_.list_members(choose_node().get_replica_status().group_id()),
                           random_.generate_bool());
    case kTotalPowerLoss:
      return end_processes(cluster_.list_nodes(), true);
    case kConfigStoreOutage:
      return end_processes(cluster_.list_config_nodes(), random_.generate_bool());
    case kOneWayPartition:
      return partition_network();
    case kUnreliableNetwork:
      return degrade_network();
    case kClockJump:
      return shift_wall_clock(choose_machine());
    case kKilledClient:
      return driver_.restart_worker(random_.choose_element(driver_.get_workers()));
    case kPausedClient:
      return pause_process(random_.choose_element(driver_.get_workers()).machine);
    case kIsolation:
      return isolate_machine(choose_machine());
    case kGrowth:
    case kDrain:
    case kReplacement:
    case kConfigServerChange:
    case kConcurrentChanges:
      return cluster_.spawn_admin_task(run_configuration_change(fault));
    default:
      Node& node = choose_node();
      return loses_durable_data(fault) ? inject_disk_damage(fault, node) : inject_node_fault(fault, node);
  }
}

void FaultInjector::inject_node_fault(FaultType fault, Node& node) {
  if (!node.machine.is_running()) return;
  logger_.info("  on {}", node.name);
  simulator::DiskConditions& disk = node.machine.get_disk_conditions();
  switch (fault) {
    case kInterruptedDiskJob:
      return node.machine.interrupt_disk_job(
          random_.generate_below(30), [this, &node] { end_process(node, random_.generate_bool(0.8)); });
    case kPlannedStop:
      return stop_process(node);
    case kPause:
      return pause_process(node.machine);
    case kSaturatedCore:
      node.is_saturated = true;
      return schedule_recovery([&node] { node.is_saturated = false; });
    case kSlowDisk:
      disk.is_index_cold = true;
      disk.stall_probability = random_.choose_value({0.02, 0.5});
      return schedule_recovery([&disk] { disk.stall_probability = 0; });
    case kFailedSync:
      node.may_fail_writes = disk.fail_next_sync = true;
      return schedule_recovery([&disk] { disk.fail_next_sync = false; });
    case kFullDisk:
      return fill_disk(node);
    case kUnevenSpace:
      return occupy_disks_of_set(node);
    default:
      return end_process(node, fault == kPowerLoss);
  }
}

void FaultInjector::inject_disk_damage(FaultType fault, Node& node) {
  if ((!node.is_config_server && !node.machine.is_running()) || !claim_damage(node)) return;
  logger_.info("  on {}", node.name);
  simulator::DiskImage& image = node.machine.get_disk_image();
  if (fault == kRestoredCopy || fault == kRestoredSnapshot)
    return roll_back_disk(node, fault == kRestoredSnapshot);
  if (fault == kWipedDisk) {
    Cluster::erase_disk(node);
    end_process(node, false);
  } else if (fault == kBitFlips) {
    node.is_damaged = true;
    for (auto count = random_.generate_between(1, 10); count > 0; --count)
      logger_.info("  {}", image.flip_random_bit(random_));
  } else if (fault == kCorruptIndex) {
    node.is_damaged = true;
    for (auto& [name, index] : image.get_indexes()) index->corrupt();
  } else if (fault == kUnreadableSegment) {
    make_segment_unreadable(node);
  } else if (!node.is_config_server) {
    Cluster::destroy_node(node);
    ++destroyed_count_;
  }
}

bool FaultInjector::claim_damage(Node& node) {
  const SetId set_id = node.get_set_id();
  if (!node.is_config_server && set_id == kNoSet) return false;
  return damaged_nodes_.emplace(set_id, &node).first->second == &node;
}

void FaultInjector::roll_back_disk(Node& node, bool keeps_identity) {
  if (random_.generate_bool()) return roll_back_beside_lagging_member(node, keeps_identity);
  saved_disks_.contains(node.name) ? restore_disk(node, keeps_identity) : save_disk(node);
}

// The node commits with one peer, forgets that, and then reaches only the other peer.
void FaultInjector::roll_back_beside_lagging_member(Node& node, bool keeps_identity) {
  NodeList peers = node.is_config_server ? cluster_.list_config_nodes()
                                         : cluster_.list_members(node.get_replica_status().group_id());
  std::erase(peers, &node);
  if (peers.empty()) return;
  if (random_.generate_bool()) std::ranges::reverse(peers);
  save_disk(node);
  schedule_recovery([this, &node, keeps_identity, peers] {
    network_.isolate(peers.front()->get_address());
    schedule_recovery([this, &node, keeps_identity, peers] {
      network_.reconnect(peers.front()->get_address());
      if (!is_active_) return;
      isolate_machine(peers.back()->machine);
      restore_disk(node, keeps_identity);
    });
  });
}

// The disk may move to another host afterwards.
void FaultInjector::save_disk(Node& node) {
  SavedDisk& saved = saved_disks_[node.name] = {.image = node.machine.get_disk_image().clone()};
  if (!random_.generate_bool(0.3)) return;
  saved.former_host_memory = node.machine.get_host_memory();
  end_process(node, /*loses_power=*/true);
}

// The host has kept running, has rebooted, or is the one that the disk left.
void FaultInjector::restore_disk(Node& node, bool keeps_identity) {
  // The node may have joined another set since save_disk. A spare has no data to lose.
  if (node.get_set_id() != kNoSet && !claim_damage(node)) return;
  logger_.info("{} gets its saved disk", node.name);
  SavedDisk& saved = saved_disks_.at(node.name);
  node.machine.crash();
  simulator::DiskImage& image = node.machine.get_disk_image() = saved.image.clone();
  image.crash_process(random_);
  if (!keeps_identity) image.renew_identities(random_);
  if (const auto memory = std::exchange(saved.former_host_memory, std::nullopt))
    node.machine.get_host_memory() = *memory;
  end_process(node, random_.generate_bool(0.4));
}

void FaultInjector::make_segment_unreadable(Node& node) {
  node.is_damaged = true;
  for (const auto& [path, file] : node.machine.get_disk_image().get_entries()) {
    if (path.starts_with("segments/") && random_.generate_bool()) file->is_unreadable = true;
  }
}

// A group that has lost a member waits after a reboot of another. A server that is about to restart must not
// be taken for lost, since a disk beside it may have been rolled back.
Task<Status> FaultInjector::confirm_disks_periodically() {
  while (true) {
    co_await sleep_for(cluster_.get_admin().get_transport().get_loop(), 5s);
    if (!std::ranges::all_of(cluster_.list_nodes(),
                             [](const Node* node) { return node->machine.is_running(); }))
      continue;
    for (const WaitingGroup& group : co_await cluster_.confirm_disks())
      has_confirmed_disk_ |= !group.confirmed_names.empty();
  }
}

void FaultInjector::fill_disk(Node& node) {
  simulator::DiskConditions& disk = node.machine.get_disk_conditions();
  const std::uint64_t used_bytes = node.machine.get_disk_image().get_used_bytes();
  disk.capacity_bytes = used_bytes + random_.generate_below(used_bytes / 4 + 1);
  node.may_fail_writes = true;
  driver_.allow_error(ErrorCode::kNoSpace);
  schedule_recovery([&disk] { disk.capacity_bytes = simulator::DiskConditions().capacity_bytes; });
}

void FaultInjector::occupy_disks_of_set(const Node& node) {
  for (Node* member : cluster_.list_members(node.get_replica_status().group_id())) {
    simulator::DiskConditions& disk = member->machine.get_disk_conditions();
    disk.foreign_percent = 90;
    recoveries_.emplace(++last_recovery_id_, [&disk] { disk.foreign_percent = 0; });
  }
}

Task<Status> FaultInjector::run_configuration_change(FaultType fault) {
  ++running_change_count_;
  const Status status = co_await change_configuration(fault);
  logger_.info("{}: {}", kFaultNames.at(fmt::underlying(fault)),
               status ? "done" : status.error().to_string());
  --running_change_count_;
  co_return status;
}

// The store may refuse any of these changes.
Task<Status> FaultInjector::change_configuration(FaultType fault) {
  if (fault == kGrowth) {
    if (growth_count_++ >= kMaxGrowthCount) co_return {};
    co_return co_await cluster_.add_servers(1, random_.generate_below(2));
  }
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await cluster_.get_admin().get_status());
  if (fault == kConfigServerChange) co_return co_await change_config_servers(status);
  if (fault == kConcurrentChanges) {
    const std::size_t winner_count = co_await cluster_.race_changes(status.config_version());
    expect_true(winner_count <= 1, "{} changes replaced version {}", winner_count, status.config_version());
    co_return {};
  }
  const pb::SetStatus& set = random_.choose_element(status.sets());
  if (fault == kDrain) co_return co_await cluster_.drain_set(set.id(), set.is_draining());
  pb::ConfigRequest request;
  request.mutable_replace_server()->set_server_name(random_.choose_element(set.members()).member().name());
  co_return to_status(co_await cluster_.get_admin().call(std::move(request)));
}

// Adds, removes or moves one. Removed servers keep running, and are added again.
Task<Status> FaultInjector::change_config_servers(const pb::ClusterStatus& status) {
  const auto& members = status.config_replica().members();
  const Node* member = cluster_.find_node(random_.choose_element(members).member().address());
  if (members.size() > 3 && random_.generate_bool()) return cluster_.change_config_node(member, nullptr);
  const NodeList nodes = cluster_.list_config_nodes();
  const Node* added_node =
      nodes.size() < kMaxConfigNodeCount ? &cluster_.start_config_node() : random_.choose_element(nodes);
  return cluster_.change_config_node(random_.generate_bool(0.75) ? member : nullptr, added_node);
}

std::optional<Duration> FaultInjector::disturb_packet(const SetPacket& packet) {
  if (!is_active_) return 0s;
  // Moves are short, so they would rarely meet a burst by chance.
  if (packet.is_request(Request::kImportBatch) && triggered_burst_count_++ < kMaxTriggeredEventCount)
    driver_.start_burst(4);
  if (!plan_.disturbed_operations.contains(packet.request.operation_case()) ||
      !random_.generate_bool(plan_.disturbance_probability)) {
    return 0s;
  }
  const Duration delay = random_.generate_duration(0ms, random_.choose_value({5ms, 5ms, 50ms, 3000ms}));
  if (packet.request.has_set_file_locks()) driver_.allow_error(ErrorCode::kLockExpired);
  const std::uint64_t choice = random_.generate_below(20);
  if (choice == 0) return std::nullopt;
  if (choice > 3) return delay;
  if (choice > 1) {
    simulation_.schedule(delay, [this, copy = packet.packet] { traffic_.send_packet(copy); });
  } else if (triggered_crash_count_++ < kMaxTriggeredEventCount) {
    Node* node = cluster_.find_node(random_.generate_bool() ? packet.packet.get_source()
                                                            : packet.packet.get_destination());
    if (node != nullptr)
      simulation_.schedule(delay % 3ms, [this, node] { end_process(*node, random_.generate_bool()); });
  }
  return 0s;
}

// Prefers leaders.
Node& FaultInjector::choose_node() {
  const NodeList nodes = cluster_.list_nodes();
  Node& node = *random_.choose_element(nodes);
  Node* leader =
      random_.generate_bool(0.4) ? cluster_.find_leader(node.get_replica_status().group_id()) : nullptr;
  return leader != nullptr ? *leader : node;
}

Machine& FaultInjector::choose_machine() {
  return random_.generate_bool(0.2) ? random_.choose_element(driver_.get_workers()).machine
                                    : choose_node().machine;
}

void FaultInjector::end_process(Node& node, bool loses_power) {
  logger_.info("{} {}", node.name, loses_power ? "loses power" : "crashes");
  node.record_set_id();
  loses_power ? node.machine.lose_power() : node.machine.crash();
  schedule_recovery([this, &node] { restart_node(node); });
}

void FaultInjector::end_processes(const NodeList& nodes, bool loses_power) {
  for (Node* node : nodes) end_process(*node, loses_power);
}

void FaultInjector::stop_process(Node& node) {
  cluster_.stop_node(node, [this, &node] { schedule_recovery([this, &node] { restart_node(node); }); });
}

void FaultInjector::restart_node(Node& node) {
  logger_.info("{} starts", node.name);
  cluster_.start_node(node);
}

void FaultInjector::allow_fencing_of(const Machine& machine) {
  if (cluster_.find_node(machine.get_address()) != nullptr) return;
  driver_.allow_error(ErrorCode::kLockExpired);
}

void FaultInjector::pause_process(Machine& machine) {
  if (!machine.is_running()) return;
  simulator::SimulatedEventLoop& loop = machine.get_process().get_loop();
  logger_.info("{} is paused", machine.get_address());
  allow_fencing_of(machine);
  loop.pause();
  schedule_recovery([&loop] { loop.resume(); });
}

void FaultInjector::shift_wall_clock(Machine& machine) {
  if (!machine.is_running()) return;
  const Duration offset =
      random_.generate_duration(0s, random_.choose_value({1s, 60s, 7200s})) * random_.choose_value({-1, 1});
  logger_.info("  on {} by {} ms", machine.get_address(), offset / 1ms);
  simulator::SimulatedEventLoop& loop = machine.get_process().get_loop();
  loop.set_wall_clock_offset(offset);
  schedule_recovery([&loop] { loop.set_wall_clock_offset(0s); });
}

void FaultInjector::isolate_machine(Machine& machine) {
  logger_.info("  of {}", machine.get_address());
  allow_fencing_of(machine);
  network_.isolate(machine.get_address());
  schedule_recovery([this, &machine] { network_.reconnect(machine.get_address()); });
}

void FaultInjector::partition_network() {
  const Address& center = choose_node().get_address();
  const double inbound_probability = random_.choose_value({0.0, 0.5, 1.0});
  const double outbound_probability = random_.choose_value({0.0, 0.5, 1.0});
  std::vector<std::pair<Address, Address>> links;
  for (const Node* node : cluster_.list_nodes()) {
    if (random_.generate_bool(inbound_probability)) links.emplace_back(node->get_address(), center);
    if (random_.generate_bool(outbound_probability)) links.emplace_back(center, node->get_address());
  }
  logger_.info("  blocks {}", links);
  for (const auto& [source, destination] : links) network_.block_link(source, destination);
  schedule_recovery([this, links] {
    for (const auto& [source, destination] : links) network_.unblock_link(source, destination);
  });
}

void FaultInjector::degrade_network() {
  driver_.allow_error(ErrorCode::kLockExpired);
  const auto generate_probability = [this] { return random_.choose_value({0.0, 0.01, 0.2}); };
  network_.get_conditions() = {.max_latency = random_.choose_value({300us, 5000us}),
                               .loss_probability = generate_probability(),
                               .repeat_probability = generate_probability(),
                               .reorder_probability = generate_probability(),
                               .max_reorder_delay = random_.choose_value({5ms, 100ms, 3000ms}),
                               .reset_probability = generate_probability() / 4};
  schedule_recovery([this] { network_.get_conditions() = {}; });
}

void FaultInjector::schedule_recovery(Callback recover) {
  const Duration max_delay = is_active_ ? random_.choose_value({50ms, 1000ms, 3000ms, 15000ms}) : 0ms;
  recoveries_.emplace(++last_recovery_id_, std::move(recover));
  simulation_.schedule(random_.generate_duration(0ms, max_delay), [this, recovery_id = last_recovery_id_] {
    if (auto node = recoveries_.extract(recovery_id)) node.mapped()();
  });
}

void FaultInjector::end_all_faults() {
  logger_.info("all faults end");
  is_active_ = false;
  for (Node* node : cluster_.list_nodes()) {
    if (node->machine.is_running()) node->machine.interrupt_disk_job(0, nullptr);
  }
  for (auto& [recovery_id, recover] : std::exchange(recoveries_, {})) recover();
  if (!damaged_nodes_.empty()) cluster_.spawn_admin_task(confirm_disks_periodically());
  expect_true(simulation_.run_until([this] { return running_change_count_ == 0; }, 4min),
              "a configuration change did not finish without faults");
  if (destroyed_count_ > 0)
    expect_value(simulation_.run_task(cluster_.add_servers(0, destroyed_count_)), "adding spares");
}

}  // namespace shoal::simulation
