#include "storage/space/space_reclaimer.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "storage/space/space_monitor.h"

namespace shoal::storage {
namespace {

// While the log is busy, compaction waits for this much garbage: short-lived files then die uncopied.
constexpr std::uint64_t kMaxDeferredGarbageBytes = 4 * kGiB;
constexpr std::uint64_t kFreeBytesPerDeferredByte = 64;
// While the log is busy, a pass must free this many minimum segments to justify its index flush.
constexpr std::uint64_t kMinBusyPassSegmentCount = 64;
// On a file system that discards freed blocks, freeing 256 MiB at once stalls every sync on the disk for 60
// ms (journal/stream-latency.md). Paced freeing pauses between steps, unless the garbage is a large part of
// the free space.
constexpr std::uint64_t kMaxPacedFreeBytes = 2 * kMiB;
constexpr int kFreePauseFactor = 4;
constexpr Duration kMaxFreePause = 50ms;
constexpr std::uint64_t kFreeBytesPerPacedByte = 8;
// Copies free space only in the next pass, for which writers may be waiting.
constexpr std::uint64_t kMaxUrgentCopyBytes = 64 * kMiB;
constexpr int kStalledCheckpointIntervalCount = 5;
constexpr int kRetryIntervalCount = 60;
constexpr int kShortageChecksPerInterval = 20;

std::uint64_t sum_new_garbage(std::span<const CleaningCandidate> candidates) {
  std::uint64_t byte_count = 0;
  for (const CleaningCandidate& candidate : candidates) byte_count += candidate.usage.get_new_garbage_bytes();
  return byte_count;
}

}  // namespace

Task<> SpaceReclaimer::free_space() {
  if (context_.loop.now() >= retry_time_ ||
      (has_deferred_moves_ && context_.space.free_bytes >= context_.options.min_segment_bytes))
    retry_failed_segments();
  if (!is_short_of_space(context_)) co_await run_pass(CleaningMode::kEconomical);
  while (is_short_of_space(context_)) {
    if (!co_await run_pass(CleaningMode::kUrgent)) break;
    // Writers would otherwise get only one reserve of space for each reclaim_interval.
    for (int count = 0; count < kShortageChecksPerInterval && !is_short_of_space(context_); ++count) {
      co_await sleep_for(context_.loop, context_.options.reclaim_interval / kShortageChecksPerInterval);
      update_space();
    }
  }
}

bool SpaceReclaimer::can_free_earlier_segments() const {
  const LogDirectory& directory = log_.get_directory();
  return reader_epoch_.expired() &&
         directory.get_first_segment_id() == directory.get_end_position().segment_id;
}

std::vector<CleaningCandidate> SpaceReclaimer::select_candidates() {
  const UsageTable& table = state_.get_catalog().get_usage_table();
  const SegmentId first_log_segment_id = log_.get_directory().get_first_segment_id();
  if (mode_ == CleaningMode::kUrgent) return select_urgent_candidates(table, first_log_segment_id);
  if (!allocator_.is_busy()) return select_economical_candidates(table, first_log_segment_id, 0);
  const std::uint64_t deferrable_bytes = context_.space.free_bytes / kFreeBytesPerDeferredByte;
  std::vector<CleaningCandidate> candidates = select_economical_candidates(
      table, first_log_segment_id, std::min(kMaxDeferredGarbageBytes, deferrable_bytes));
  if (sum_new_garbage(candidates) <
      std::min(kMinBusyPassSegmentCount * context_.options.min_segment_bytes, deferrable_bytes))
    candidates.clear();
  return candidates;
}

Task<bool> SpaceReclaimer::run_pass(CleaningMode mode) {
  mode_ = mode;
  std::vector<CleaningCandidate> candidates = select_candidates();
  std::erase_if(candidates, [this](const CleaningCandidate& candidate) {
    return !repair_pack_.try_release_segment(candidate.segment_id, candidate.usage);
  });
  if (candidates.empty()) co_return false;
  for (const CleaningCandidate& candidate : candidates) {
    // The snapshot would not show blobs that this pass adds.
    if (pack_end_ && pack_end_->segment_id == candidate.segment_id) pack_end_.reset();
  }
  pass_garbage_bytes_ = sum_new_garbage(candidates);
  was_busy_at_pass_start_ = allocator_.is_busy();
  std::string encoded_number;
  append_big_endian(encoded_number, ++pass_number_);
  state_.get_index().put(kCleaningPassKey, encoded_number);
  state_.store_recovery_point(log_.get_directory().get_recovery_point());
  const std::shared_ptr<IndexReader> snapshot = state_.create_snapshot().create_reader();
  reader_epoch_ = state_.get_pins().end_epoch();
  if (is_enforced(SafetyRule::kFlushIndexBeforeSegmentDeletion)) {
    if (!co_await state_.get_index().flush()) co_return false;
    if (!co_await save_pass_number_(pass_number_)) co_return false;
  }
  co_await wait_for_readers();

  // Moved blobs take space twice until the next pass.
  update_space();
  copy_budget_bytes_ = std::clamp<std::uint64_t>(
      context_.space.free_bytes / 4, 1, mode == CleaningMode::kUrgent ? kMaxUrgentCopyBytes : UINT64_MAX);
  bool has_succeeded = true;
  for (const CleaningCandidate& candidate : candidates) {
    if (context_.has_failed) co_return false;
    context_.started_cleaning_bytes += candidate.usage.get_garbage_bytes();
    const Status status =
        co_await (candidate.usage.get_live_bytes() == 0 ? delete_segment(candidate.segment_id)
                                                        : shrink_segment(candidate, snapshot));
    if (!status) {
      handle_failure(candidate.segment_id, status.error());
      has_succeeded = false;
    }
    context_.ended_cleaning_bytes = context_.started_cleaning_bytes;
    update_space();
    if (copy_budget_bytes_ == 0 || is_short_of_space(context_) != (mode == CleaningMode::kUrgent)) break;
  }
  if (!is_short_of_space(context_)) co_return has_succeeded;
  const Status synced = co_await context_.run_on_disk(
      DiskQueue::kBackground,
      [files = files_, &disk = context_.disk, options = context_.options,
       allocated_bytes = state_.get_catalog().get_totals().allocated_bytes]() -> Status {
        SHOAL_TRY(files->sync_removals());
        return refill_emergency_ballast(disk, options, allocated_bytes);
      });
  co_return has_succeeded&& synced;
}

void SpaceReclaimer::update_space() {
  UsageTotals usage = state_.get_catalog().get_totals();
  usage.allocated_bytes += log_.get_unsynced_bytes();
  context_.space = compute_space(context_, usage);
}

void SpaceReclaimer::handle_failure(SegmentId segment_id, const Error& error) {
  context_.loop.get_logger().warn("cannot free space: segment_id={}: {}", segment_id, error.to_string());
  if (error.code != ErrorCode::kNoSpace) defer_segment(segment_id);
}

void SpaceReclaimer::set_inconsistent(SegmentId segment_id, bool is_inconsistent) {
  inconsistent_segment_ids_.erase(segment_id);
  if (is_inconsistent) inconsistent_segment_ids_.insert(segment_id);
  context_.statistics.inconsistent_segment_count = inconsistent_segment_ids_.size();
}

// The segment is left alone until it is retried, or until it changes, as when the scrub repairs it.
void SpaceReclaimer::defer_segment(SegmentId segment_id) {
  SegmentUsage& usage = state_.get_catalog().modify_usage(segment_id);
  usage.tolerated_garbage_bytes += usage.get_new_garbage_bytes();
  usage.irreducible_garbage_bytes = usage.get_garbage_bytes();
  usage.has_dead_bulk = false;
  if (failed_segment_ids_.empty())
    retry_time_ = context_.loop.now() + kRetryIntervalCount * context_.options.reclaim_interval;
  failed_segment_ids_.insert(segment_id);
}

void SpaceReclaimer::retry_failed_segments() {
  has_deferred_moves_ = false;
  for (const SegmentId segment_id : std::exchange(failed_segment_ids_, {})) {
    if (!state_.get_catalog().get_usage_table().contains(segment_id)) continue;
    SegmentUsage& usage = state_.get_catalog().modify_usage(segment_id);
    usage.tolerated_garbage_bytes = 0;
    usage.irreducible_garbage_bytes = 0;
    usage.has_dead_bulk = true;
  }
}

Task<> SpaceReclaimer::wait_for_readers() {
  Backoff backoff(context_.loop, 1ms, context_.options.reclaim_interval);
  while (!reader_epoch_.expired()) {
    // A stalled checkpoint must not keep a full disk full. One in use stays as long as the log after it.
    if (!can_retain_log(context_)) {
      state_.get_pins().revoke_pins_unused_since(MonotonicTime::max());
    } else if (context_.space.is_out_of_space &&
               context_.space.usable_bytes > context_.space.writable_bytes) {
      state_.get_pins().revoke_pins_unused_since(context_.loop.now() - kStalledCheckpointIntervalCount *
                                                                           context_.options.reclaim_interval);
    }
    co_await backoff.wait();
  }
}

Future<Status> SpaceReclaimer::run_on_segment(SegmentId segment_id, std::function<Status(File&)> work) {
  return context_.run_on_disk(
      DiskQueue::kBackground, [files = files_, segment_id, work = std::move(work)]() -> Status {
        SHOAL_ASSIGN(const std::shared_ptr<File> file, files->open_segment(segment_id));
        return work(*file);
      });
}

bool SpaceReclaimer::should_abandon_moves() const {
  return copy_budget_bytes_ == 0 ||
         (mode_ == CleaningMode::kEconomical && !was_busy_at_pass_start_ && allocator_.has_high_write_rate());
}

bool SpaceReclaimer::should_pace_freeing() const {
  return !allocator_.is_idle() && mode_ == CleaningMode::kEconomical &&
         pass_garbage_bytes_ < context_.space.free_bytes / kFreeBytesPerPacedByte;
}

Task<Status> SpaceReclaimer::punch_hole(SegmentId segment_id, Hole hole) {
  while (hole.length > 0) {
    const bool is_paced = should_pace_freeing();
    const Hole step{hole.offset, is_paced ? std::min(hole.length, kMaxPacedFreeBytes) : hole.length};
    const MonotonicTime start_time = context_.loop.now();
    SHOAL_CO_TRY(co_await run_on_segment(
        segment_id, [step](File& file) { return file.punch_hole(step.offset, step.length); }));
    hole = {step.offset + step.length, hole.length - step.length};
    if (is_paced)
      co_await sleep_for(context_.loop,
                         std::min((context_.loop.now() - start_time) * kFreePauseFactor, kMaxFreePause));
  }
  co_return {};
}

Task<Status> SpaceReclaimer::punch_holes(SegmentId segment_id, std::span<const Hole> holes) {
  if (holes.empty()) co_return {};
  for (const Hole& hole : holes) SHOAL_CO_TRY(co_await punch_hole(segment_id, hole));
  // Otherwise a power loss could restore blocks that the usage record counts as freed.
  co_return co_await run_on_segment(segment_id, &File::sync);
}

Task<Status> SpaceReclaimer::shrink_without_copying(SegmentId segment_id, std::span<const Extent> extents) {
  SHOAL_CO_ASSIGN(const std::uint64_t size,
                  co_await context_.run_on_disk(DiskQueue::kBackground, [files = files_, segment_id] {
                    return files->get_segment_size(segment_id);
                  }));
  const CleaningPlan plan = plan_hole_punching(extents, size);
  SHOAL_CO_TRY(co_await punch_holes(segment_id, plan.holes));
  state_.get_catalog().modify_usage(segment_id).allocated_bytes = plan.allocated_bytes;
  // Each further pass would spend emergency ballast on its index flush.
  defer_segment(segment_id);
  has_deferred_moves_ = true;
  co_return {};
}

Task<Status> SpaceReclaimer::delete_segment(SegmentId segment_id) {
  if (should_pace_freeing()) {
    const Result<std::uint64_t> size = co_await context_.run_on_disk(
        DiskQueue::kBackground, [files = files_, segment_id] { return files->get_segment_size(segment_id); });
    // The removal frees whatever a failure leaves.
    if (size && *size > kMaxPacedFreeBytes) static_cast<void>(co_await punch_hole(segment_id, {0, *size}));
  }
  SHOAL_CO_TRY(co_await context_.run_on_disk(
      DiskQueue::kBackground, [files = files_, segment_id] { return files->remove_segment(segment_id); }));
  state_.get_catalog().remove_segment(segment_id);
  set_inconsistent(segment_id, false);
  co_return {};
}

Task<Status> SpaceReclaimer::shrink_segment(CleaningCandidate candidate,
                                            std::shared_ptr<IndexReader> snapshot) {
  const SegmentId segment_id = candidate.segment_id;
  Result<std::vector<Extent>> extents = co_await context_.run_on_disk(
      DiskQueue::kBackground, [snapshot, segment_id] { return load_extents(*snapshot, segment_id); });
  if (!extents) {
    state_.get_index().report_error(extents.error());
    co_return extents.error();
  }
  const Status verified = verify_extents(*extents, candidate.usage.get_live_bytes());
  set_inconsistent(segment_id, !verified);
  SHOAL_CO_TRY(verified);
  SHOAL_CO_ASSIGN(CleaningPlan plan, co_await context_.run_on_disk(
                                         DiskQueue::kBackground, [files = files_, segment_id, mode = mode_,
                                                                  live = *extents]() mutable {
                                           return plan_cleaning(*files, segment_id, std::move(live), mode);
                                         }));
  SHOAL_CO_TRY(co_await punch_holes(segment_id, plan.holes));
  SegmentUsage& usage = state_.get_catalog().modify_usage(segment_id);
  usage.allocated_bytes = plan.allocated_bytes;
  usage.tolerated_garbage_bytes = plan.extents_to_move.empty() ? plan.garbage_bytes : 0;
  usage.has_dead_bulk = usage.bulk_bytes != candidate.usage.bulk_bytes;
  usage.irreducible_garbage_bytes = plan.irreducible_garbage_bytes;
  // The holes freed most of the garbage for which the segment was chosen, so others may now be cheaper.
  if (mode_ == CleaningMode::kUrgent &&
      plan.allocated_bytes + plan.garbage_bytes < candidate.usage.allocated_bytes)
    co_return {};
  // The next pass frees the moved extents, after the index flush that makes their new locations durable.
  for (std::span<const Extent> remaining = plan.extents_to_move;
       !remaining.empty() && !should_abandon_moves();) {
    const std::span<const Extent> group = get_copy_group(remaining, copy_budget_bytes_);
    remaining = remaining.subspan(group.size());
    const Status status = co_await move_extents(segment_id, {group.begin(), group.end()});
    if (status.code() == ErrorCode::kNoSpace)
      SHOAL_CO_TRY(co_await shrink_without_copying(segment_id, *extents));
    SHOAL_CO_TRY(status);
  }
  co_return {};
}

Task<Status> SpaceReclaimer::move_extents(SegmentId segment_id, std::vector<Extent> extents) {
  BlobCatalog& catalog = state_.get_catalog();
  const SegmentPosition start = pack_end_ ? *pack_end_ : SegmentPosition{catalog.allocate_pack_id(), 0};
  pack_end_.reset();
  const Result<PackAppend> written =
      co_await context_.run_on_disk(DiskQueue::kBackground, [files = files_, segment_id, extents, start] {
        return copy_extents(*files, segment_id, extents, start);
      });
  catalog.modify_usage(start.segment_id).allocated_bytes = written ? written->end_offset : start.offset;
  SHOAL_CO_TRY(written);
  if (written->end_offset < get_max_segment_bytes(context_))
    pack_end_ = {start.segment_id, written->end_offset};
  for (std::size_t index = 0; index < extents.size(); ++index) {
    catalog.move_blob(extents[index].blob_key, {segment_id, extents[index].offset},
                      written->locations[index].position);
  }
  context_.statistics.compacted_bytes += written->end_offset - start.offset;
  copy_budget_bytes_ -= std::min(copy_budget_bytes_, written->end_offset - start.offset);
  state_.limit_buffered_writes();
  co_return {};
}

}  // namespace shoal::storage
