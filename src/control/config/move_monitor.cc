#include "control/config/move_monitor.h"

#include <algorithm>

#include "protocol/outcome.h"

namespace shoal {
namespace {

// Longer than a failover.
constexpr Duration kWarningDelay = 5s;
constexpr Duration kMinRetryDelay = 2s;
constexpr Duration kMaxRetryDelay = 5min;

}  // namespace

MoveMonitor::Observation MoveMonitor::get_observation(const pb::Move& move) const {
  const auto position = observations_.find(move.source_set_id());
  const std::uint64_t revival_version = configuration_.find_set(move.source_set_id())->revival().version();
  if (position != observations_.end() && position->second.epoch == move.epoch() &&
      position->second.revival_version == revival_version)
    return position->second;
  return {.epoch = move.epoch(), .revival_version = revival_version};
}

void MoveMonitor::record_status(const pb::Move& move, const pb::MoveStatus& status) {
  Observation& observation = observations_[move.source_set_id()] = get_observation(move);
  const Status batch_status = status.transferred() ? Status() : to_status(status.last_batch_outcome());
  if (!batch_status) observation.error = batch_status.error().to_string();
  if (status.is_cancelled()) {
    observation.must_cancel = true;
    if (observation.error.empty()) observation.error = "its batches failed";
    return record_cancellation(make_order(move));
  }
  const MonotonicTime now = loop_.now();
  const auto update_start_time = [now](std::optional<MonotonicTime>& start_time, bool is_active) {
    start_time = is_active ? std::optional(start_time.value_or(now)) : std::nullopt;
  };
  update_start_time(observation.failing_since, !batch_status);
  update_start_time(observation.handed_off_since, status.is_handed_off());
  observation.copied_bytes = status.copied_bytes();
  // A revived source cancels only after it has verified that the destination has not taken over.
  const bool has_timed_out =
      observation.failing_since && now - *observation.failing_since >= failure_timeout_;
  observation.must_cancel |= has_timed_out || batch_status.code() == ErrorCode::kNoSpace;

  const auto failure = failures_.find(move.destination().id());
  if (status.transferred() && failure != failures_.end())
    failure->second = {.max_slot_count = std::min(2 * failure->second.max_slot_count, kSlotCount)};
}

void MoveMonitor::record_cancellation(const pb::Move& move) {
  Failure& failure = failures_[move.destination().id()];
  failure.max_slot_count = (SlotSet(move.slots()).count_values() + 1) / 2;
  failure.retry_delay = std::clamp(2 * failure.retry_delay, kMinRetryDelay, kMaxRetryDelay);
  failure.retry_time = loop_.now() + failure.retry_delay;
  failure.cancelled_move = move;
}

pb::Move MoveMonitor::make_order(pb::Move move) const {
  if (const Observation observation = get_observation(move); observation.must_cancel)
    move.mutable_cancellation()->set_reason(observation.error);
  return move;
}

std::uint32_t MoveMonitor::get_max_slot_count(SetId destination_id) const {
  if (configuration_.find_cancelled_move(destination_id) != nullptr) return 0;
  const auto failure = failures_.find(destination_id);
  if (failure == failures_.end()) return kSlotCount;
  return loop_.now() < failure->second.retry_time ? 0 : failure->second.max_slot_count;
}

pb::MoveProgress MoveMonitor::get_progress(const pb::Move& move) const {
  const Observation observation = get_observation(move);
  const auto needs_warning = [this](std::optional<MonotonicTime> start_time) {
    return start_time && loop_.now() - *start_time >= kWarningDelay;
  };
  pb::MoveProgress progress;
  progress.set_epoch(move.epoch());
  progress.set_source_set_id(move.source_set_id());
  progress.set_destination_set_id(move.destination().id());
  progress.set_slot_count(SlotSet(move.slots()).count_values());
  progress.set_copied_bytes(observation.copied_bytes);
  progress.set_is_handoff_stalled(needs_warning(observation.handed_off_since));
  if (needs_warning(observation.failing_since)) progress.set_error(observation.error);
  return progress;
}

void MoveMonitor::add_warnings(pb::ClusterStatus& status) const {
  for (const auto& [set_id, set] : configuration_.get_sets()) {
    const pb::Move* move = configuration_.find_cancelled_move(set_id);
    if (const auto failure = failures_.find(set_id); failure != failures_.end()) {
      if (const std::optional<pb::Move>& last_move = failure->second.cancelled_move) move = &*last_move;
    }
    if (move == nullptr || is_removed(set)) continue;
    status.add_warnings(fmt::format("the move from set {} to set {} was cancelled: {}", move->source_set_id(),
                                    set_id, move->cancellation().reason()));
  }
}

}  // namespace shoal
