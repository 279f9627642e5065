#include "control/config/rebalancer.h"

#include <algorithm>
#include <set>

#include "control/config/space_planner.h"
#include "routing/standby_connections.h"

namespace shoal {
namespace {

// Short, so that a repeated request carries the current pause and rate settings.
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryDelay = 50ms;
// The batches of concurrent moves queue ahead of the destination's own commits.
constexpr int kMaxMoveCountPerDestination = 2;

// A move to such a set cannot finish. False for a set without a leader.
bool is_degraded(const ServerMonitor& monitor, SetId set_id) {
  const pb::Heartbeat* leader = monitor.find_leader(set_id);
  return leader != nullptr &&
         std::ranges::count_if(leader->replica().members(), is_working_voter) < kReplicaCount;
}

void plan_move_completion(const pb::Move& move, pb::ConfigurationChange& change) {
  const SlotSet slots(move.slots());
  for (const Interval& interval : slots.get_intervals()) {
    *change.mutable_layout()->add_assignments() =
        make_assignment(interval, {move.destination().id(), move.epoch(), change.version()});
  }
  change.add_finished_move_source_ids(move.source_set_id());
}

}  // namespace

Rebalancer::Rebalancer(Transport& transport, ConfigStore& store, const ServerMonitor& monitor,
                       const ControllerOptions& options, std::function<void()> on_progress)
    : loop_(transport.get_loop()),
      store_(store),
      configuration_(store.get_configuration()),
      monitor_(monitor),
      on_progress_(std::move(on_progress)),
      router_(transport, routing_layout_, {.request_timeout = kRequestTimeout}),
      survey_(
          loop_, monitor, options.leveling_delay,
          [this](SetId set_id, pb::SetRequest request) { return call_set(set_id, std::move(request)); },
          on_progress_),
      move_monitor_(loop_, configuration_, options.replacement_delay) {}

Task<Status> Rebalancer::run_pass() {
  const std::vector<SetId> finished_set_ids = std::exchange(finished_set_ids_, {});
  const Status status = co_await store_.commit_change([&](pb::ConfigurationChange& change) {
    for (const SetId set_id : finished_set_ids) plan_completion(set_id, change);
    return Status();
  });
  for (const SetId set_id : finished_set_ids) operations_.erase(set_id);
  SHOAL_CO_TRY(status);
  SHOAL_CO_TRY(co_await store_.commit_change([this](pb::ConfigurationChange& change) {
    plan_next_moves(change);
    return Status();
  }));
  start_operations();
  co_return {};
}

void Rebalancer::plan_completion(SetId set_id, pb::ConfigurationChange& change) const {
  const Operation& operation = operations_.at(set_id);
  if (!is_due(set_id, operation)) return;
  switch (operation.kind) {
    case OperationKind::kInitialize:
      (*change.add_sets() = *configuration_.find_set(set_id)).set_is_initialized(true);
      break;
    case OperationKind::kMove:
      if (const pb::Move& move = configuration_.get_moves().at(set_id); operation.is_cancelled) {
        (*change.add_cancelled_moves() = move_monitor_.make_order(move))
            .mutable_cancellation()
            ->set_version(change.version());
        change.add_finished_move_source_ids(set_id);
      } else {
        plan_move_completion(move, change);
      }
      break;
    case OperationKind::kVerifyEmpty: {
      pb::SetRecord& set = *change.add_sets() = make_removed_set(set_id, change.version());
      if (const pb::Heartbeat* leader = monitor_.find_leader(set_id))
        *set.mutable_uncertain_elections() = leader->replica().uncertain_elections();
      break;
    }
  }
}

void Rebalancer::plan_next_moves(pb::ConfigurationChange& change) {
  if (configuration_.get_volume().rebalance().is_paused() || configuration_.get_volume().has_recovery())
    return;
  const std::vector<pb::PlannedMove> planned_moves = configuration_.plan_remaining_moves();
  const bool is_rebalancing = !planned_moves.empty() || !configuration_.get_moves().empty();
  if (!is_rebalancing && !survey_.is_leveling()) move_monitor_.clear_failures();
  survey_.update(is_rebalancing);
  if (survey_.delays_moves()) return;
  if (is_rebalancing) {
    plan_balancing_moves(planned_moves, change);
  } else if (survey_.is_leveling()) {
    plan_leveling_moves(change);
  }
}

void Rebalancer::plan_balancing_moves(std::span<const pb::PlannedMove> planned_moves,
                                      pb::ConfigurationChange& change) const {
  // A set that is receiving slots cannot pass them on yet. If it cannot finish the move, it must make space.
  std::set<SetId> busy_source_ids;
  std::map<SetId, int> incoming_move_counts;
  for (const auto& [source_id, move] : configuration_.get_moves()) {
    busy_source_ids.insert(source_id);
    // Only the source can finish or cancel a move, so its destination must not wait for a failed one.
    if (monitor_.find_leader(source_id) == nullptr) continue;
    const pb::MoveProgress progress = move_monitor_.get_progress(move);
    if (!progress.is_handoff_stalled() && progress.error().empty())
      busy_source_ids.insert(move.destination().id());
    ++incoming_move_counts[move.destination().id()];
  }
  const SlotMap& slot_map = configuration_.get_layout().get_slot_map();
  const std::map<SetId, SlotSet> slots_by_owner = slot_map.group_by_owner(kAllSlots);
  std::optional<UsagePlanner> usage_planner;
  if (const SlotUsage* usage = survey_.find_usage()) {
    usage_planner.emplace(*usage, configuration_.compute_future_slot_map(), configuration_.compute_shares());
  }
  SpacePlanner space(monitor_, survey_.find_usage());
  const auto plan_move = [&](const pb::PlannedMove& planned, bool is_exchange) {
    const SetId source_id = planned.source_set_id();
    const SetId destination_id = planned.destination_set_id();
    int& incoming_move_count = incoming_move_counts[destination_id];
    std::uint32_t slot_count = std::min({planned.slot_count(), space.compute_max_slot_count(source_id),
                                         move_monitor_.get_max_slot_count(destination_id)});
    if (slot_count == 0 || space.is_full(destination_id) ||
        incoming_move_count >= kMaxMoveCountPerDestination || !can_start_move(source_id) ||
        !can_start_move(destination_id) || is_degraded(monitor_, destination_id) ||
        busy_source_ids.contains(source_id) || !slots_by_owner.contains(source_id)) {
      return;
    }
    SlotSet candidates = slots_by_owner.at(source_id);
    if (usage_planner && !is_exchange)
      candidates = candidates.intersect(usage_planner->assign_slots(planned));
    busy_source_ids.insert(source_id);
    SlotSet slots = select_slots(slot_map, candidates, slot_count);
    while (slot_count > 1 && !space.can_receive(source_id, destination_id, slots))
      slots = select_slots(slot_map, candidates, slot_count /= 2);
    // An estimate alone never stops a rebalance: one slot is tried once the destination receives no others.
    if (slots.empty() || (incoming_move_count > 0 && !space.can_receive(source_id, destination_id, slots)))
      return;
    ++incoming_move_count;
    space.reserve_space(source_id, destination_id, slots);
    add_move(source_id, destination_id, slots, change);
    // The set has to make space first.
    if (is_exchange) incoming_move_counts[source_id] = kMaxMoveCountPerDestination;
  };
  for (const pb::PlannedMove& exchange : space.plan_exchanges(planned_moves))
    plan_move(exchange, /*is_exchange=*/true);
  // The shortened moves come first, so that no full set waits for another set's whole share.
  std::multimap<std::uint32_t, pb::PlannedMove> moves_by_slot_limit;
  for (const pb::PlannedMove& planned : planned_moves) {
    const std::uint32_t slot_limit = space.compute_max_slot_count(planned.source_set_id());
    moves_by_slot_limit.emplace(slot_limit < planned.slot_count() ? slot_limit : kSlotCount, planned);
  }
  for (const auto& [slot_limit, planned] : moves_by_slot_limit) plan_move(planned, /*is_exchange=*/false);
}

void Rebalancer::plan_leveling_moves(pb::ConfigurationChange& change) {
  const UsagePlanner planner(*survey_.find_usage(), configuration_.compute_future_slot_map(),
                             configuration_.compute_shares());
  const SpacePlanner space(monitor_, survey_.find_usage());
  for (const LevelingMove& move : planner.plan_leveling_moves()) {
    if (can_start_move(move.source_set_id) && can_start_move(move.destination_set_id) &&
        !is_degraded(monitor_, move.source_set_id) && !is_degraded(monitor_, move.destination_set_id) &&
        move.slots.count_values() <= move_monitor_.get_max_slot_count(move.destination_set_id) &&
        space.can_receive(move.source_set_id, move.destination_set_id, move.slots)) {
      add_move(move.source_set_id, move.destination_set_id, move.slots, change);
    }
  }
  survey_.finish_leveling_round(!change.moves().empty());
}

void Rebalancer::add_move(SetId source_id, SetId destination_id, const SlotSet& slots,
                          pb::ConfigurationChange& change) const {
  pb::Move& move = *change.add_moves();
  move.set_epoch(change.version());
  move.set_source_set_id(source_id);
  *move.mutable_destination() = *configuration_.get_layout().find_set(destination_id);
  *move.mutable_slots() = slots.to_slot_list();
}

void Rebalancer::start_operations() {
  for (const pb::Move& move : std::vector(configuration_.get_cancelled_moves())) {
    if (discarding_set_ids_.insert(move.destination().id()).second) tasks_.spawn(discard_copy(move));
  }
  for (const auto& [set_id, set] : configuration_.get_sets()) {
    if (is_removed(set) || operations_.contains(set_id)) continue;
    const auto move = configuration_.get_moves().find(set_id);
    if (move != configuration_.get_moves().end()) {
      tasks_.spawn(run_operation(set_id, {OperationKind::kMove, move->second.epoch()}));
    } else if (is_drained(set)) {
      tasks_.spawn(run_operation(set_id, {OperationKind::kVerifyEmpty}));
    } else if (!set.is_initialized() && monitor_.find_leader(set_id) != nullptr) {
      if (get_owned_slots(set_id).empty()) {
        const Duration window = get_connection_window(configuration_.get_layout().list_current_sets().size());
        first_move_times_.try_emplace(set_id, loop_.now() + window);
      }
      tasks_.spawn(run_operation(set_id, {OperationKind::kInitialize}));
    }
  }
}

Task<> Rebalancer::run_operation(SetId set_id, Operation operation) {
  operations_[set_id] = operation;
  while (is_due(set_id, operation)) {
    Task<bool> attempt = operation.kind == OperationKind::kInitialize ? initialize_set(set_id)
                         : operation.kind == OperationKind::kMove     ? poll_move(set_id)
                                                                      : verify_empty(set_id);
    if (co_await attempt) {
      finished_set_ids_.push_back(set_id);
      on_progress_();
      co_return;
    }
    co_await sleep_for(loop_, kRetryDelay);
  }
  operations_.erase(set_id);
}

Task<> Rebalancer::discard_copy(pb::Move move) {
  const SetId set_id = move.destination().id();
  pb::SetRequest request;
  *request.mutable_import_batch()->mutable_move() = move;
  while (!is_removed(*configuration_.find_set(set_id))) {
    const SetReply reply = co_await call_set(set_id, request);
    if (reply.response.move_status().is_cancelled()) break;
    if (!reply.get_status()) co_await sleep_for(loop_, kRetryDelay);
  }
  // The next pass repeats a failed attempt.
  static_cast<void>(co_await store_.commit_change([&](pb::ConfigurationChange& change) {
    *change.add_discarded_moves() = move;
    return Status();
  }));
  discarding_set_ids_.erase(set_id);
}

Task<bool> Rebalancer::initialize_set(SetId set_id) {
  pb::SetRequest request;
  pb::InitializeSet& initialize = *request.mutable_initialize_set();
  initialize.set_counts_subdirectories(true);
  *initialize.mutable_options() = configuration_.get_volume().options();
  // A running recovery sends the incarnation itself, in the order of its fences.
  if (!configuration_.get_volume().has_recovery())
    *initialize.mutable_incarnation() = configuration_.get_volume().incarnation();
  // A set that was revived without a survivor adopts its slots as missed moves.
  configuration_.get_layout().get_slot_map().visit(
      configuration_.find_set(set_id)->has_revival() ? SlotSet() : get_owned_slots(set_id),
      [&](Interval slots, const SlotOwner& owner) {
        *initialize.add_assignments() = make_assignment(slots, owner);
      });
  const SetReply reply = co_await call_set(set_id, std::move(request));
  co_return reply.get_code() == ErrorCode::kOk;
}

Task<bool> Rebalancer::poll_move(SetId source_id) {
  pb::SetRequest request;
  pb::RunMove& run_move = *request.mutable_run_move();
  const pb::Move move = configuration_.get_moves().at(source_id);
  *run_move.mutable_move() = move_monitor_.make_order(move);
  run_move.set_paused(is_paused(run_move.move()));
  if (const std::uint64_t rate = configuration_.get_volume().rebalance().max_bytes_per_second()) {
    run_move.set_max_bytes_per_second(std::max<std::uint64_t>(1, rate / configuration_.get_moves().size()));
  }
  const SetReply reply = co_await call_set(source_id, std::move(request));
  if (reply.get_code() != ErrorCode::kOk) co_return false;
  const pb::MoveStatus& status = reply.response.move_status();
  move_monitor_.record_status(move, status);
  operations_.at(source_id).is_cancelled = status.is_cancelled();
  if (status.is_cancelled()) {
    survey_.expire_result();
    loop_.get_logger().warn("cancelled a move: source_set_id={} destination_set_id={} reason={}", source_id,
                            move.destination().id(), move_monitor_.make_order(move).cancellation().reason());
  }
  co_return status.transferred() || status.is_cancelled();
}

Task<bool> Rebalancer::verify_empty(SetId set_id) {
  // No move is recorded to a set before its initialization is, so such a set need not answer.
  if (!configuration_.find_set(set_id)->is_initialized()) co_return true;
  if (monitor_.find_leader(set_id) == nullptr) co_return co_await verify_other_owners();
  pb::SetRequest request;
  request.mutable_describe_set();
  const SetReply reply = co_await call_set(set_id, std::move(request));
  const pb::SetDescription& description = reply.response.description();
  co_return reply.get_code() ==
          ErrorCode::kOk&& std::ranges::count(description.identity().assignments(), set_id,
                                              &pb::SlotAssignment::set_id) == 0 &&
      (!description.has_outgoing_move() || description.outgoing_move().phase() == pb::MOVE_PHASE_TRANSFERRED);
}

Task<bool> Rebalancer::verify_other_owners() {
  pb::SetRequest request;
  request.mutable_describe_set();
  const auto slots_by_owner = configuration_.get_layout().get_slot_map().group_by_owner(kAllSlots);
  SlotSet owned_slots;
  for (const auto& [owner_id, slots] : slots_by_owner) {
    const SetReply reply = co_await call_set(owner_id, request);
    if (!reply.get_status()) co_return false;
    for (const pb::SlotAssignment& assignment : reply.response.description().identity().assignments()) {
      if (assignment.set_id() == owner_id) owned_slots.add(Interval{assignment.begin(), assignment.end()});
    }
  }
  co_return owned_slots.count_values() == kSlotCount;
}

Task<SetReply> Rebalancer::call_set(SetId set_id, pb::SetRequest request) {
  const VolumeLayout& layout = configuration_.get_layout();
  if (routing_layout_.get_version() < layout.get_version()) {
    routing_layout_.merge(layout.get_delta(routing_layout_.get_version()));
  }
  // The sets would refuse a dropped position for this whole term. What the store has learned from a set is
  // in its records of moves, with which LossChecker compares the set.
  router_.get_positions() = {};
  SetReply reply = co_await router_.call_set(set_id, std::move(request));
  if (reply.get_code() == ErrorCode::kTimeout) {
    loop_.get_logger().warn("a set does not answer the controller: set_id={}", set_id);
    unreachable_set_ids_.insert(set_id);
  } else {
    unreachable_set_ids_.erase(set_id);
  }
  co_return reply;
}

bool Rebalancer::is_due(SetId set_id, const Operation& operation) const {
  const pb::SetRecord& set = *configuration_.find_set(set_id);
  if (is_removed(set)) return false;
  if (operation.kind == OperationKind::kInitialize) return !set.is_initialized() && !is_drained(set);
  if (operation.kind == OperationKind::kVerifyEmpty) return is_drained(set);
  const auto move = configuration_.get_moves().find(set_id);
  return move != configuration_.get_moves().end() && move->second.epoch() == operation.move_epoch;
}

bool Rebalancer::is_drained(const pb::SetRecord& set) const {
  const auto involves_set = [&](const auto& item) {
    return item.first == set.id() || item.second.destination().id() == set.id();
  };
  return set.is_draining() && std::ranges::none_of(configuration_.get_moves(), involves_set) &&
         get_owned_slots(set.id()).empty();
}

// A membership change that waits for a dead server is not a rebuild, and must not block rebalance.
bool Rebalancer::is_rebuilding(SetId set_id) const {
  const pb::SetRecord& set = *configuration_.find_set(set_id);
  const auto is_alive = [this](const pb::RaftMember& member) {
    return monitor_.find_heartbeat(member) != nullptr;
  };
  if (!is_converged(set) && std::ranges::all_of(set.members(), is_alive)) return true;
  const pb::Heartbeat* leader = monitor_.find_leader(set_id);
  return leader != nullptr && std::ranges::any_of(leader->replica().members(), [](const auto& member) {
           return member.is_alive() && member.is_rebuilding();
         });
}

bool Rebalancer::can_start_move(SetId set_id) const {
  if (first_move_times_.contains(set_id) && loop_.now() < first_move_times_.at(set_id)) return false;
  return configuration_.find_set(set_id)->is_initialized() && monitor_.find_leader(set_id) != nullptr &&
         !is_rebuilding(set_id);
}

bool Rebalancer::is_paused(const pb::Move& move) const {
  return configuration_.get_volume().rebalance().is_paused() || configuration_.get_volume().has_recovery() ||
         is_rebuilding(move.source_set_id()) || is_rebuilding(move.destination().id());
}

SlotSet Rebalancer::get_owned_slots(SetId set_id) const {
  return configuration_.get_layout().get_slot_map().group_by_owner(kAllSlots)[set_id];
}

std::vector<pb::MoveProgress> Rebalancer::get_move_progress() const {
  std::vector<pb::MoveProgress> moves;
  for (const auto& [source_id, move] : configuration_.get_moves()) {
    moves.emplace_back(move_monitor_.get_progress(move)).set_is_paused(is_paused(move));
    if (unreachable_set_ids_.contains(source_id))
      moves.back().set_error("its source does not answer the configuration leader");
  }
  return moves;
}

void Rebalancer::add_warnings(pb::ClusterStatus& status) const {
  move_monitor_.add_warnings(status);
  for (const pb::SetStatus& set : status.sets()) {
    if (set.slot_count() >= set.target_slot_count() || !is_degraded(monitor_, set.id())) continue;
    status.add_warnings(fmt::format(
        "the rebalance waits for set {}, which needs three working members to receive slots", set.id()));
  }
}

}  // namespace shoal
