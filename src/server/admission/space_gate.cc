#include "server/admission/space_gate.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "protocol/protocol_limits.h"
#include "server/admission/record_copies.h"
#include "state/namespace/blockers.h"
#include "state/namespace/extents.h"
#include "state/namespace/file_data.h"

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
// This part of the reserve may be used in advance of the removal of unlinked files.
constexpr std::int64_t kReserveBytesPerAdvanceByte = 8;
constexpr std::int64_t kReserveBytesPerCopiedByte = 4;
constexpr std::int64_t kReserveBytesPerGrowthByte = 4;
// Overwrites keep a part that growth cannot take, and leave a part for the copies that return their space.
constexpr std::int64_t kReserveBytesPerGrowingWritebackByte = 16;
constexpr std::int64_t kReserveBytesPerOverwritingWritebackByte = 8;
constexpr std::int64_t kFreeBytesPerProposedByte = 16;
constexpr std::int64_t kMinProposalLimitBytes = kMiB;
// Members report the space of a copied record after about one period. The copies of a period may take only a
// part of the free space, so that late reports do not fill a disk.
constexpr Duration kRecordCopyPeriod = 2s;
constexpr std::int64_t kFreeBytesPerRecordByte = 4;

std::int64_t get_reserve_bytes(const StorageSpace& space) {
  return static_cast<std::int64_t>(space.available_bytes) - space.usable_bytes;
}

std::size_t get_acl_size(const pb::SetRequest& request) {
  return request.set_attributes().access_acl().size() + request.set_attributes().default_acl().size();
}

bool consumes_space(const pb::SetRequest& request) {
  if (request.has_append() || request.set_extended_attribute().has_value()) return true;
  if (get_acl_size(request) > 0) return true;
  return std::ranges::any_of(get_steps(request), [](const pb::Step* step) {
    // A full volume needs its repair to free the files from before a revival.
    return step->has_create_entry() || step->has_create_inode() ||
           (step->has_add_link() && !step->has_restored_link());
  });
}

bool lengthens_names(const pb::SetRequest& request) {
  std::ptrdiff_t added_size = 0;
  for (const pb::Step* step : get_steps(request))
    added_size +=
        std::ssize(step->insert_entry().name().name()) - std::ssize(step->remove_entry().name().name());
  return added_size > 0;
}

// For a mutation without a reservation. Each one from a client counts as growth unless it is listed here.
bool may_enlarge_index(const pb::SetRequest& request) {
  switch (request.operation_case()) {
    case pb::SetRequest::kExecute:
    case pb::SetRequest::kPrepare:
      return lengthens_names(request);
    // A hole frees space, and a write that has begun must be able to end.
    case pb::SetRequest::kWriteInode:
      return request.write_inode().end() != 0 && !request.write_inode().has_data_epoch();
    case pb::SetRequest::kReserveChunks:
      return request.reserve_chunks().purpose() != pb::ReserveChunks::PURPOSE_HOLE &&
             !request.reserve_chunks().has_previous_epoch();
    case pb::SetRequest::kWriteChunk:            // A hole.
    case pb::SetRequest::kSetAttributes:         // Without an ACL.
    case pb::SetRequest::kSetExtendedAttribute:  // A removal.
    case pb::SetRequest::kSetFileLocks:          // The state of these three lasts only while a file is open.
    case pb::SetRequest::kChangePageLease:
    case pb::SetRequest::kListWatcher:
      return false;
    default:
      return request.has_retry_id();
  }
}

// The batches of a move have no id of their own, so they share one position.
SpaceWaitQueue::WaiterId get_waiter_id(const pb::SetRequest& request) {
  if (request.has_retry_id()) return {request.retry_id().session_id(), request.retry_id().sequence()};
  if (const pb::Transaction* transaction = find_transaction(request))
    return {transaction->session_id(), transaction->sequence()};
  return {0, request.slot()};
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

std::int64_t estimate_required_space(const pb::SetRequest& request, const std::vector<Bytes>& payloads) {
  if (request.import_batch().uses_reserve() || request.recovery_version() != 0) return 0;
  if (payloads.empty() && !request.has_import_batch())
    return consumes_space(request) ? estimate_stored_bytes(request.set_extended_attribute().value().size() +
                                                           get_acl_size(request))
                                   : 0;
  std::int64_t byte_count = 0;
  for (const Bytes& payload : payloads) byte_count += estimate_stored_bytes(payload.size());
  for (const pb::Record& record : request.import_batch().records()) {
    if (record.has_value()) byte_count += std::ssize(record.key()) + std::ssize(record.value());
  }
  return byte_count;
}

ChunkId get_written_chunk(const pb::SetRequest& request) {
  if (request.has_write_inode()) return {request.write_inode().inode_id(), 0};
  if (request.has_append()) return {request.append().inode_id(), 0};
  return {request.write_chunk().inode_id(), request.write_chunk().chunk_index()};
}

SpaceUse find_space_use(SetState& state, const pb::SetRequest& request, const std::vector<Bytes>& payloads) {
  if (!request.is_writeback() || payloads.empty()) return SpaceUse::kOrdinary;
  const auto [inode_id, chunk_index] = get_written_chunk(request);
  const Result<std::optional<pb::Chunk>> chunk = find_chunk(state, inode_id, chunk_index);
  if (!chunk) return SpaceUse::kGrowingWriteback;
  const std::uint64_t offset =
      chunk_index == 0 ? request.write_inode().offset() : request.write_chunk().offset();
  for (const Interval& stored :
       get_rewritten_ranges(chunk->value_or(pb::Chunk()), RewriteMode::kCompaction)) {
    if (stored.begin <= offset && offset + payloads.front().size() <= stored.end)
      return SpaceUse::kOverwritingWriteback;
  }
  return SpaceUse::kGrowingWriteback;
}

bool SpaceGate::try_reserve(std::int64_t byte_count) {
  return byte_count == 0 || try_reserve(byte_count, context_.log.get_space(), 0,
                                        wait_queue_.get_total_bytes(context_.loop.now()));
}

bool SpaceGate::try_reserve(std::int64_t byte_count, const StorageSpace& space, std::int64_t advance_bytes,
                            std::int64_t earlier_waiter_bytes) {
  if (byte_count < kMinOrderedBytes) earlier_waiter_bytes = 0;
  if (std::min(space.usable_bytes + advance_bytes, space.writable_bytes) <
      reserved_bytes_ + earlier_waiter_bytes + byte_count)
    return false;
  reserved_bytes_ += byte_count;
  stall_.reset();
  writeback_stall_time_.reset();
  if (space.usable_bytes - reserved_bytes_ > get_reserve_bytes(space) / kReserveBytesPerRecoveredByte)
    shortage_start_time_.reset();
  return true;
}

bool SpaceGate::try_reserve_writeback(const SpaceWaitQueue::Waiter& waiter, const StorageSpace& space,
                                      std::int64_t advance_bytes, SpaceUse use) {
  std::int64_t required_bytes = reserved_bytes_ + waiter.byte_count;
  // Until the set is full, a writeback waits for garbage as other writes do, so that it cannot starve them.
  if (space.usable_bytes >= required_bytes) return false;
  has_writeback_needed_reserve_ = true;
  const std::int64_t permitted_bytes =
      std::min(space.usable_bytes + advance_bytes, space.writable_bytes) +
      get_reserve_bytes(space) / (use == SpaceUse::kGrowingWriteback
                                      ? kReserveBytesPerGrowingWritebackByte
                                      : kReserveBytesPerOverwritingWritebackByte);
  for (const auto& [start_time, byte_count] : waiting_overwrites_) {
    if (start_time >= waiter.start_time || required_bytes > permitted_bytes) break;
    required_bytes += byte_count;
  }
  if (required_bytes > permitted_bytes) return false;
  reserved_bytes_ += waiter.byte_count;
  writeback_stall_time_.reset();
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

std::int64_t SpaceGate::estimate_compactable_bytes(const StorageSpace& space) {
  const MonotonicTime now = context_.loop.now();
  if (space.compactable_bytes >= compactable_bytes_ || now - compactable_time_ >= kMinShortageDuration) {
    compactable_bytes_ = space.compactable_bytes;
    compactable_time_ = now;
  }
  return static_cast<std::int64_t>(compactable_bytes_);
}

Status SpaceGate::check_and_reserve(std::int64_t byte_count, const SpaceWaitQueue::Waiter& waiter,
                                    bool is_first_check, std::int64_t volume_striped_bytes, SpaceUse use) {
  const StorageSpace space = context_.log.get_space();
  PendingSpace pending = closed_files_.estimate_pending_space();
  pending.total.striped_bytes = std::max(pending.total.striped_bytes, volume_striped_bytes);
  const MonotonicTime now = context_.loop.now();
  // Such a mutation no longer waits behind others, which may belong to later calls.
  const bool has_timed_out = now - waiter.start_time >= kSpaceWaitTimeout;
  const std::int64_t advance_bytes = std::min(estimate_local_bytes(context_.state, pending.unlinked),
                                              get_reserve_bytes(space) / kReserveBytesPerAdvanceByte);
  if (try_reserve(byte_count, space, advance_bytes, has_timed_out ? 0 : waiter.earlier_bytes)) return {};
  if (use != SpaceUse::kOrdinary && try_reserve_writeback(waiter, space, advance_bytes, use)) return {};
  const std::int64_t missing_bytes = reserved_bytes_ + byte_count - space.usable_bytes;
  if (missing_bytes > 0) {
    stall_.reset();
    if (!shortage_start_time_) shortage_start_time_ = now;
    const std::int64_t compactable_bytes = estimate_compactable_bytes(space);
    // Also for a call that has spent its timeout in an outage.
    if (now - *shortage_start_time_ < kMinShortageDuration) return ErrorCode::kWouldBlock;
    // The space of earlier overwrites returns, unless another program has taken it.
    if (use == SpaceUse::kOverwritingWriteback) {
      if (!writeback_stall_time_) writeback_stall_time_ = now;
      if (now - *writeback_stall_time_ < kStallTimeout) return ErrorCode::kWouldBlock;
    }
    if (has_timed_out) return ErrorCode::kNoSpace;
    // A lagging member's report also omits the compaction that the removals allow, so they need not cover
    // missing_bytes. Records count twice, as the index does.
    const bool awaits_member =
        space.applied_index < pending.removal_index &&
        estimate_local_bytes(context_.state, pending.unreported) + 2 * pending.unreported.record_bytes >=
            std::min(missing_bytes, byte_count);
    const bool is_expected = awaits_member ||
                             estimate_local_bytes(context_.state, pending.total) + compactable_bytes >=
                                 missing_bytes + (is_first_check ? waiter.earlier_bytes : 0) ||
                             may_compactions_free(context_.state, waiter.start_clock, missing_bytes);
    return is_expected ? ErrorCode::kWouldBlock : ErrorCode::kNoSpace;
  }
  // Only earlier waiters are in its way, and they may yet be refused.
  if (space.writable_bytes >= reserved_bytes_ + byte_count) return ErrorCode::kWouldBlock;
  if (!stall_ || space.usable_bytes > stall_->usable_bytes) stall_ = {now, space.usable_bytes};
  return now - stall_->start_time < kStallTimeout ? ErrorCode::kWouldBlock : ErrorCode::kNoSpace;
}

Task<Status> SpaceGate::survey_and_reserve(std::int64_t byte_count, SpaceWaitQueue::WaiterId waiter_id,
                                           MonotonicTime call_start_time, SpaceUse use) {
  const MonotonicTime now = context_.loop.now();
  const bool is_first_check = !wait_queue_.contains(waiter_id);
  SpaceWaitQueue::Waiter waiter =
      wait_queue_.renew_waiter(waiter_id, byte_count, now, context_.state.get_clock());
  waiter.start_time = std::min(waiter.start_time, call_start_time);
  const Status status = check_and_reserve(byte_count, waiter, is_first_check, 0, use);
  if (status.code() != ErrorCode::kNoSpace || context_.state.get_owned_slots() == kAllSlots) co_return status;
  pb::SetResponse response;
  // A failed survey reports no pending bytes.
  static_cast<void>(co_await usage_reporter_.report_usage(pb::USAGE_SCOPE_VOLUME, response));
  co_return check_and_reserve(byte_count, waiter, is_first_check,
                              static_cast<std::int64_t>(response.usage().pending_striped_bytes()), use);
}

Task<Status> SpaceGate::wait_and_reserve(std::int64_t byte_count, SpaceWaitQueue::WaiterId waiter_id,
                                         MonotonicTime call_start_time, SpaceUse use) {
  const MonotonicTime deadline = context_.loop.now() + kMaxSpaceWaitPerAttempt;
  const auto overwrite = use == SpaceUse::kOverwritingWriteback
                             ? waiting_overwrites_.emplace(call_start_time, byte_count)
                             : waiting_overwrites_.end();
  const absl::Cleanup remove_overwrite = [&] {
    if (overwrite != waiting_overwrites_.end()) waiting_overwrites_.erase(overwrite);
  };
  Status status = co_await survey_and_reserve(byte_count, waiter_id, call_start_time, use);
  while (status.code() == ErrorCode::kWouldBlock) {
    if (context_.loop.now() >= deadline) co_return ErrorCode::kUnavailable;
    co_await sleep_for(context_.loop, SpaceWaitQueue::kUpdatePeriod);
    status = co_await survey_and_reserve(byte_count, waiter_id, call_start_time, use);
  }
  wait_queue_.remove_waiter(waiter_id);
  co_return status;
}

Task<Status> SpaceGate::wait_and_reserve(std::int64_t byte_count, const pb::SetRequest& request,
                                         MonotonicTime call_start_time, SpaceUse use) {
  return wait_and_reserve(byte_count, get_waiter_id(request), call_start_time, use);
}

Status SpaceGate::admit_to_reserve(const pb::SetRequest& request) {
  const StorageSpace space = context_.log.get_space();
  // A copy of the whole index fits.
  if (space.writable_bytes >= 0) return {};
  if (request.recovery_version() != 0) return {};
  const RecordCopies copies = estimate_record_copies(context_.state, request, /*unrepaired_revival=*/0);
  const std::int64_t reserve_bytes = get_reserve_bytes(space);
  const std::int64_t growth_bytes = space.usable_bytes + reserve_bytes / kReserveBytesPerGrowthByte;
  if (growth_bytes < 0 && !copies.drops_link && may_enlarge_index(request))
    return record_reserve_shortage(-growth_bytes);
  if (copies.byte_count == 0) return {};
  const MonotonicTime now = context_.loop.now();
  if (now >= record_period_end_time_) {
    record_period_end_time_ = now + kRecordCopyPeriod;
    copied_record_bytes_ = 0;
  }
  // Negative if a member may lack the space to compact its index.
  const std::int64_t spare_bytes = space.writable_bytes + reserve_bytes;
  // Other changes must not take the space that a file with several links needs for its removal.
  const std::int64_t min_free_bytes =
      copies.drops_link && !copies.drops_last_link ? reserve_bytes / 2 : reserve_bytes / 4 * 3;
  const std::int64_t missing_bytes =
      copies.byte_count * kFreeBytesPerRecordByte -
      std::max(spare_bytes, static_cast<std::int64_t>(space.free_bytes) - min_free_bytes);
  if (missing_bytes + copied_record_bytes_ * kFreeBytesPerRecordByte <= 0) {
    copied_record_bytes_ += copies.byte_count;
    return {};
  }
  // Such a copy is deleted with its file, which needs only a compaction of the newest tables.
  if (copies.drops_last_link) {
    const bool must_wait = spare_bytes < 0 && closed_files_.estimate_pending_space().total.record_bytes >
                                                  reserve_bytes / kReserveBytesPerCopiedByte;
    return must_wait ? ErrorCode::kUnavailable : Status();
  }
  return missing_bytes <= 0 ? ErrorCode::kUnavailable : record_reserve_shortage(missing_bytes);
}

ErrorCode SpaceGate::record_reserve_shortage(std::int64_t missing_bytes) {
  const MonotonicTime now = context_.loop.now();
  const FileSpace pending = closed_files_.estimate_pending_space().total;
  if (!reserve_shortage_ || now - reserve_shortage_->last_time > kStallTimeout)
    reserve_shortage_ = {now, now};
  reserve_shortage_->last_time = now;
  const Duration duration = now - reserve_shortage_->start_time;
  const std::int64_t compactable_bytes =
      duration < kSpaceWaitTimeout ? estimate_compactable_bytes(context_.log.get_space()) : 0;
  const bool is_expected = duration < kMinShortageDuration ||
                           estimate_local_bytes(context_.state, pending) + compactable_bytes >= missing_bytes;
  return is_expected ? ErrorCode::kUnavailable : ErrorCode::kNoSpace;
}

}  // namespace shoal
