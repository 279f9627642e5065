#include "server/space_gate.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "namespace/blockers.h"

namespace shoal {
namespace {

// Below the timeout of a client's first attempt.
constexpr Duration kMaxWait = 2s;
constexpr Duration kCheckPeriod = 10ms;
// A checkpoint, or the log that a lagging member needs, can keep garbage for much longer.
constexpr Duration kStallTimeout = 10s;
// A compaction of the index, or a file system that frees blocks late, hides space for about this long.
constexpr Duration kMinShortageDuration = 3s;
// A shortage is over once this part of the reserve is usable.
constexpr std::int64_t kReserveBytesPerRecoveredByte = 4;
// This part of the reserve may be used in advance of the removal of unlinked files.
constexpr std::int64_t kReserveBytesPerAdvanceByte = 8;
constexpr std::int64_t kReserveBytesPerCopiedByte = 4;
constexpr std::int64_t kFreeBytesPerProposedByte = 16;
constexpr std::int64_t kMinProposalLimitBytes = kMiB;

std::int64_t get_reserve_bytes(const StorageSpace& space) {
  return static_cast<std::int64_t>(space.available_bytes) - space.usable_bytes;
}

bool consumes_space(const pb::SetRequest& request) {
  if (request.has_append() || request.set_extended_attribute().has_value()) return true;
  return std::ranges::any_of(get_steps(request), [](const pb::Step* step) {
    return step->has_create_entry() || step->has_create_inode() || step->has_add_link();
  });
}

}  // namespace

std::int64_t estimate_required_space(const pb::SetRequest& request, const std::vector<Bytes>& payloads) {
  if (request.import_batch().uses_reserve()) return 0;
  if (payloads.empty() && !request.has_import_batch())
    return consumes_space(request) ? estimate_stored_bytes(request.set_extended_attribute().value().size())
                                   : 0;
  std::int64_t byte_count = 0;
  for (const Bytes& payload : payloads) byte_count += estimate_stored_bytes(payload.size());
  for (const pb::Record& record : request.import_batch().records()) {
    if (record.has_value()) byte_count += std::ssize(record.key()) + std::ssize(record.value());
  }
  return byte_count;
}

bool SpaceGate::try_reserve(std::int64_t byte_count) {
  return byte_count == 0 || try_reserve(byte_count, context_.log.get_space(), 0);
}

bool SpaceGate::try_reserve(std::int64_t byte_count, const StorageSpace& space, std::int64_t advance_bytes) {
  if (std::min(space.usable_bytes + advance_bytes, space.writable_bytes) < reserved_bytes_ + byte_count)
    return false;
  reserved_bytes_ += byte_count;
  stall_.reset();
  if (space.usable_bytes - reserved_bytes_ > get_reserve_bytes(space) / kReserveBytesPerRecoveredByte)
    shortage_start_time_.reset();
  return true;
}

bool SpaceGate::try_reserve_copy(std::int64_t byte_count) {
  const StorageSpace space = context_.log.get_space();
  if (space.writable_bytes + get_reserve_bytes(space) / kReserveBytesPerCopiedByte <
      reserved_bytes_ + byte_count)
    return false;
  reserved_bytes_ += byte_count;
  return true;
}

bool SpaceGate::is_proposal_limit_reached(std::int64_t proposed_bytes) const {
  if (proposed_bytes < kMinProposalLimitBytes) return false;
  const StorageSpace space = context_.log.get_space();
  return proposed_bytes > (space.writable_bytes + get_reserve_bytes(space)) / kFreeBytesPerProposedByte;
}

Status SpaceGate::check_and_reserve(std::int64_t byte_count, std::int64_t earlier_waiter_bytes,
                                    std::int64_t volume_striped_bytes) {
  const StorageSpace space = context_.log.get_space();
  PendingSpace pending = closed_files_.estimate_pending_space();
  pending.total.striped_bytes = std::max(pending.total.striped_bytes, volume_striped_bytes);
  if (try_reserve(byte_count, space,
                  std::min(estimate_local_bytes(context_.state, pending.unlinked),
                           get_reserve_bytes(space) / kReserveBytesPerAdvanceByte)))
    return {};
  const std::int64_t missing_bytes = reserved_bytes_ + byte_count - space.usable_bytes;
  const MonotonicTime now = context_.loop.now();
  if (missing_bytes > 0) {
    stall_.reset();
    if (!shortage_start_time_) shortage_start_time_ = now;
    const bool is_expected =
        now - *shortage_start_time_ < kMinShortageDuration ||
        std::cmp_greater_equal(context_.state.compaction_candidates.size() * kChunkSize, missing_bytes) ||
        estimate_local_bytes(context_.state, pending.total) >= missing_bytes + earlier_waiter_bytes;
    return is_expected ? ErrorCode::kWouldBlock : ErrorCode::kNoSpace;
  }
  if (!stall_ || space.usable_bytes > stall_->usable_bytes) stall_ = {now, space.usable_bytes};
  return now - stall_->start_time < kStallTimeout ? ErrorCode::kWouldBlock : ErrorCode::kNoSpace;
}

Task<Status> SpaceGate::survey_and_reserve(std::int64_t byte_count, std::int64_t earlier_waiter_bytes) {
  const Status status = check_and_reserve(byte_count, earlier_waiter_bytes, 0);
  if (status.code() != ErrorCode::kNoSpace || context_.state.get_owned_slots() == kAllSlots) co_return status;
  pb::SetResponse response;
  // A failed survey reports no pending bytes.
  static_cast<void>(co_await usage_reporter_.report_usage(pb::USAGE_SCOPE_VOLUME, response));
  co_return check_and_reserve(byte_count, earlier_waiter_bytes,
                              static_cast<std::int64_t>(response.usage().pending_striped_bytes()));
}

Task<Status> SpaceGate::wait_and_reserve(std::int64_t byte_count) {
  const MonotonicTime deadline = context_.loop.now() + kMaxWait;
  Status status = co_await survey_and_reserve(byte_count, waiting_bytes_);
  waiting_bytes_ += byte_count;
  const absl::Cleanup stop_waiting = [&] { waiting_bytes_ -= byte_count; };
  while (status.code() == ErrorCode::kWouldBlock) {
    if (context_.loop.now() >= deadline) co_return ErrorCode::kUnavailable;
    co_await sleep_for(context_.loop, kCheckPeriod);
    status = co_await survey_and_reserve(byte_count, 0);
  }
  co_return status;
}

}  // namespace shoal
