#include "server/admission/space_gate.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "protocol/stripes.h"
#include "state/namespace/blockers.h"

namespace shoal {
namespace {

// A smaller mutation that fits does not wait behind others, so that bulk writes cannot stop all other work.
constexpr std::int64_t kMinOrderedBytes = 64 * kKiB;
// A checkpoint, or the log that a lagging member needs, can keep garbage for much longer.
constexpr Duration kStallTimeout = 10s;
// A compaction of the index, or a file system that frees blocks late, hides space for about this long.
constexpr Duration kMinShortageDuration = 3s;
// A shortage is over once this part of the reserve is usable.
constexpr std::int64_t kReserveBytesPerRecoveredByte = 4;
// A removal whose records do not fit waits while those of unlinked files take this part of the reserve.
constexpr std::int64_t kReserveBytesPerUnlinkedRecordByte = 4;
// Without free space, partial unlinks may copy this part of the reserve. That is 1/4 of the emergency
// ballast, whose rest remains for the removals that free space.
constexpr std::int64_t kReserveBytesPerExcessUnlinkByte = 32;
constexpr std::int64_t kFreeBytesPerProposedByte = 16;
constexpr std::int64_t kMinProposalLimitBytes = kMiB;

// Until the set is full, a writeback waits for garbage as other writes do, so that it cannot starve them.
SpaceCost get_ordinary_cost(const SpaceCost& cost) {
  if (cost.space_class != SpaceClass::kWriteback) return cost;
  return {
      .space_class = SpaceClass::kNewData, .data_bytes = cost.data_bytes, .record_bytes = cost.record_bytes};
}

// A chunk that has changed after `clock` does not count, since it may go on changing and never be compacted.
bool may_compactions_free(const SetState& state, Timestamp clock, std::int64_t byte_count) {
  for (const auto& [chunk_id, changed_at] : state.compaction_candidates) {
    if (changed_at <= clock) byte_count -= std::int64_t{kChunkSize};
    if (byte_count <= 0) return true;
  }
  return false;
}

}  // namespace

// The batches of a move have no id of their own, so they share one position.
SpaceWaitQueue::WaiterId get_waiter_id(const pb::SetRequest& request) {
  if (request.has_retry_id()) return {request.retry_id().session_id(), request.retry_id().sequence()};
  if (const pb::Transaction* transaction = find_transaction(request))
    return {transaction->session_id(), transaction->sequence()};
  return {0, request.slot()};
}

std::optional<SpaceGate::Reservation> SpaceGate::try_reserve_ample_space(std::int64_t data_bytes) {
  const MonotonicTime now = context_.loop.now();
  if (!context_.space_budget.has_ample_space(context_.log.get_space(),
                                             data_bytes + wait_queue_.get_total_bytes(now)))
    return std::nullopt;
  stall_.reset();
  writeback_stall_.reset();
  shortage_start_time_.reset();
  excess_unlink_bytes_ = 0;
  return context_.space_budget.reserve_space({.data_bytes = data_bytes}, now);
}

std::optional<SpaceGate::Reservation> SpaceGate::try_reserve(const SpaceCost& cost) {
  return try_reserve(get_ordinary_cost(cost), context_.log.get_space(),
                     wait_queue_.get_total_bytes(context_.loop.now()));
}

std::optional<SpaceGate::Reservation> SpaceGate::try_reserve(SpaceCost cost, const StorageSpace& space,
                                                             std::int64_t earlier_waiter_bytes) {
  const MonotonicTime now = context_.loop.now();
  const bool is_new_data = cost.space_class == SpaceClass::kNewData;
  const auto find_shortage = [&](std::int64_t extra_bytes) {
    SpaceCost total_cost = cost;
    total_cost.data_bytes += extra_bytes;
    return context_.space_budget.find_shortage(total_cost, space, now);
  };
  if (!find_shortage(is_new_data && cost.data_bytes >= kMinOrderedBytes ? earlier_waiter_bytes : 0)
           .is_empty())
    return std::nullopt;
  if (cost.space_class != SpaceClass::kCompletion) excess_unlink_bytes_ = 0;
  if (is_new_data) {
    stall_.reset();
    writeback_stall_.reset();
    if (find_shortage(get_reserve_bytes(space) / kReserveBytesPerRecoveredByte).data_bytes == 0)
      shortage_start_time_.reset();
  }
  return context_.space_budget.reserve_space(cost, now);
}

bool SpaceGate::is_proposal_limit_reached(std::int64_t proposed_bytes) const {
  if (proposed_bytes < kMinProposalLimitBytes) return false;
  const StorageSpace space = context_.log.get_space();
  return proposed_bytes > (space.writable_bytes + get_reserve_bytes(space)) / kFreeBytesPerProposedByte;
}

std::int64_t SpaceGate::estimate_compactable_bytes(const StorageSpace& space) {
  const MonotonicTime now = context_.loop.now();
  if (space.compactable_bytes >= compactable_bytes_ || now - compactable_time_ >= kMinShortageDuration) {
    compactable_bytes_ = space.compactable_bytes;
    compactable_time_ = now;
  }
  return static_cast<std::int64_t>(compactable_bytes_);
}

Result<SpaceGate::Reservation> SpaceGate::check_and_reserve(Attempt& attempt) {
  const StorageSpace space = context_.log.get_space();
  const MonotonicTime now = context_.loop.now();
  const SpaceCost cost = get_ordinary_cost(attempt.cost);
  // Such a mutation no longer waits behind others, which may belong to later calls.
  const bool has_timed_out = now - attempt.waiter.start_time >= kSpaceWaitTimeout;
  if (auto reservation = try_reserve(cost, space, has_timed_out ? 0 : attempt.waiter.earlier_bytes))
    return *std::move(reservation);
  // Its copy is deleted with its file, which needs only a compaction of the newest tables.
  if (cost.space_class == SpaceClass::kRemoval) {
    if (closed_files_.estimate_pending_space().record_bytes >
        get_reserve_bytes(space) / kReserveBytesPerUnlinkedRecordByte)
      return ErrorCode::kWouldBlock;
    return context_.space_budget.reserve_space(cost, now);
  }
  const SpaceShortage shortage = context_.space_budget.find_shortage(cost, space, now);
  if (cost.space_class == SpaceClass::kPartialUnlink && shortage.record_bytes > 0 &&
      excess_unlink_bytes_ < get_reserve_bytes(space) / kReserveBytesPerExcessUnlinkByte) {
    excess_unlink_bytes_ += cost.record_bytes;
    return context_.space_budget.reserve_space(cost, now);
  }
  if (attempt.cost.space_class == SpaceClass::kWriteback) {
    has_writeback_needed_reserve_ |= shortage.data_bytes > 0;
    const bool is_stalled = stall_ && now - stall_->start_time >= kMinShortageDuration;
    if (shortage.data_bytes > 0 || shortage.awaits_reports || is_stalled)
      return check_and_reserve_writeback(attempt, space);
  }
  return record_shortage(attempt, shortage, space) ? ErrorCode::kWouldBlock : ErrorCode::kNoSpace;
}

Result<SpaceGate::Reservation> SpaceGate::check_and_reserve_writeback(Attempt& attempt,
                                                                      const StorageSpace& space) {
  SpaceBudget& budget = context_.space_budget;
  const MonotonicTime now = context_.loop.now();
  // Stores to holes have a part of their own, which also bounds the delay that they cause for overwrites.
  const bool fills_holes = 2 * attempt.cost.growth_bytes > attempt.cost.data_bytes;
  const MonotonicTime queue_time = fills_holes ? MonotonicTime::min() : attempt.waiter.start_time;
  SpaceCost total_cost = attempt.cost;
  for (const auto& [start_time, byte_count] : waiting_writebacks_) {
    if (start_time >= queue_time || total_cost.data_bytes > get_reserve_bytes(space)) break;
    total_cost.data_bytes += byte_count;
  }
  if (budget.find_shortage(total_cost, space, now).is_empty()) {
    writeback_stall_.reset();
    return budget.reserve_space(attempt.cost, now);
  }
  const SpaceShortage shortage = budget.find_shortage(attempt.cost, space, now);
  bool should_wait = record_shortage(attempt, shortage, space);
  if (!attempt.writeback_position) attempt.writeback_position = waiting_writebacks_.emplace(queue_time, 0);
  // Only a removal ends a confirmed shortage of growth_bytes, so later writebacks do not wait for that.
  const bool needs_removal = shortage.growth_bytes > 0 && !shortage.awaits_measurement;
  (*attempt.writeback_position)->second = needs_removal ? 0 : attempt.cost.data_bytes;
  // The space of earlier overwrites returns, unless another program has taken it.
  if (!needs_removal) {
    if (!writeback_stall_) writeback_stall_ = {now, context_.log.get_commit_index()};
    const Duration stall_duration = now - writeback_stall_->start_time;
    // The source of a rebuild keeps its garbage for longer.
    const bool awaits_garbage =
        shortage.garbage_bytes > shortage.data_bytes && space.usable_bytes > -get_reserve_bytes(space) / 2;
    should_wait |= awaits_garbage || stall_duration < kStallTimeout;
    // A refusal would lose stores, whereas a member that lacks the log is rebuilt.
    if (shortage.garbage_bytes > 0 && stall_duration >= kMinShortageDuration) {
      context_.log.end_retention_before(writeback_stall_->commit_index);
      // No reservation ends this stall, and the compactions add garbage after its commit_index.
      if (shortage.awaits_measurement) writeback_stall_.reset();
    }
  }
  return should_wait ? ErrorCode::kWouldBlock : ErrorCode::kNoSpace;
}

bool SpaceGate::record_shortage(const Attempt& attempt, const SpaceShortage& shortage,
                                const StorageSpace& space) {
  if (shortage.awaits_measurement) return true;
  const MonotonicTime now = context_.loop.now();
  bool is_recent = false;
  if (shortage.data_bytes > 0) {
    stall_.reset();
    if (!shortage_start_time_) shortage_start_time_ = now;
    is_recent = now - *shortage_start_time_ < kMinShortageDuration;
  } else if (shortage.growth_bytes > 0 || shortage.record_bytes > 0) {
    if (!reserve_shortage_ || now - reserve_shortage_->last_time > kStallTimeout)
      reserve_shortage_ = {now, now};
    reserve_shortage_->last_time = now;
    is_recent = now - reserve_shortage_->start_time < kMinShortageDuration;
  } else if (shortage.garbage_bytes > 0) {
    if (!stall_ || space.usable_bytes > stall_->usable_bytes) stall_ = {now, space.usable_bytes};
    return now - stall_->start_time < kStallTimeout;
  } else {
    // Only recent charges and earlier waiters are in its way, and those may yet be refused.
    return true;
  }
  const bool is_expected = is_space_expected(
      attempt, std::max({shortage.data_bytes, shortage.growth_bytes, shortage.record_bytes}), space);
  // A recent shortage also delays a call that has spent its timeout in an outage.
  return is_recent || (is_expected && now - attempt.waiter.start_time < kSpaceWaitTimeout);
}

bool SpaceGate::is_space_expected(const Attempt& attempt, std::int64_t missing_bytes,
                                  const StorageSpace& space) {
  const SpaceWaitQueue::Waiter& waiter = attempt.waiter;
  FileSpace pending = closed_files_.estimate_pending_space();
  pending.striped_bytes = std::max(pending.striped_bytes, attempt.volume_striped_bytes);
  std::int64_t expected_bytes = estimate_compactable_bytes(space);
  // A member that lags may have as much space as the leader once it has applied the earlier entries.
  if (space.applied_index < waiter.start_index)
    expected_bytes = std::max(expected_bytes, space.leader_usable_bytes - space.usable_bytes);
  expected_bytes += estimate_local_bytes(context_.state, pending);
  if (attempt.is_first_check && attempt.cost.data_bytes > 0) expected_bytes -= waiter.earlier_bytes;
  return expected_bytes >= missing_bytes ||
         may_compactions_free(context_.state, waiter.start_clock, missing_bytes);
}

Task<Result<SpaceGate::Reservation>> SpaceGate::wait_and_reserve(SpaceCost cost,
                                                                 SpaceWaitQueue::WaiterId waiter_id,
                                                                 MonotonicTime call_start_time) {
  const MonotonicTime deadline = context_.loop.now() + kMaxSpaceWaitPerAttempt;
  Attempt attempt{.cost = cost};
  const absl::Cleanup remove_writeback = [&] {
    if (attempt.writeback_position) waiting_writebacks_.erase(*attempt.writeback_position);
  };
  while (true) {
    attempt.is_first_check = !wait_queue_.contains(waiter_id);
    attempt.waiter = wait_queue_.renew_waiter(waiter_id, cost.data_bytes, context_.loop.now(),
                                              context_.state.get_clock(), context_.log.get_commit_index());
    attempt.waiter.start_time = std::min(attempt.waiter.start_time, call_start_time);
    attempt.volume_striped_bytes = 0;
    Result<Reservation> result = check_and_reserve(attempt);
    // Other sets' unlinked files have chunks here. A failed survey reports no pending bytes.
    if (result.code() == ErrorCode::kNoSpace && context_.state.get_owned_slots() != kAllSlots) {
      pb::SetResponse response;
      static_cast<void>(co_await usage_reporter_.report_usage(pb::USAGE_SCOPE_VOLUME, response));
      attempt.volume_striped_bytes = static_cast<std::int64_t>(response.usage().pending_striped_bytes());
      result = check_and_reserve(attempt);
    }
    if (result.code() != ErrorCode::kWouldBlock) {
      wait_queue_.remove_waiter(waiter_id);
      co_return result;
    }
    if (context_.loop.now() >= deadline) co_return ErrorCode::kUnavailable;
    co_await sleep_for(context_.loop, SpaceWaitQueue::kUpdatePeriod);
  }
}

}  // namespace shoal
