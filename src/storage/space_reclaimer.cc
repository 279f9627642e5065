#include "storage/space_reclaimer.h"

#include <algorithm>

#include "common/safety_rule.h"

namespace shoal::storage {
namespace {

// While the log is busy, compaction waits for this much garbage: short-lived files then die uncopied.
constexpr std::uint64_t kMaxDeferredGarbageBytes = 4 * kGiB;
constexpr std::uint64_t kAvailableBytesPerDeferredByte = 64;
// While the log is busy, a pass must free this many minimum segments to justify its index flush.
constexpr std::uint64_t kMinBusyPassSegmentCount = 64;
// A segment's extents are scanned again after its garbage has grown by this fraction of its small blobs.
constexpr std::uint64_t kRescanDivisor = 4;
// On a file system that discards freed blocks, freeing 256 MiB at once stalls every sync on the disk for 60
// ms (journal/stream-latency.md). Paced freeing pauses between steps, unless the garbage is a large part of
// the available space.
constexpr std::uint64_t kMaxPacedFreeBytes = 2 * kMiB;
constexpr int kFreePauseFactor = 4;
constexpr Duration kMaxFreePause = 50ms;
constexpr std::uint64_t kAvailableBytesPerPacedByte = 8;
constexpr std::size_t kMaxMovedBlobCount = 256;  // For each sync, and each stall of the event loop.

}  // namespace

std::vector<SpaceReclaimer::Candidate> SpaceReclaimer::select_candidates() {
  const SegmentId first_log_segment_id = log_.get_directory().get_first_segment_id();
  std::vector<Candidate> candidates;
  std::vector<Candidate> deferrable_candidates;
  std::uint64_t deferred_bytes = 0;
  for (const auto& [segment_id, usage] : state_.get_catalog().get_usage_table()) {
    if (segment_id >= first_log_segment_id && segment_id < kFirstPackId) continue;
    if (usage.get_live_bytes() == 0 || usage.has_dead_bulk) {
      candidates.push_back({segment_id, usage});
    } else if (usage.get_new_garbage_bytes() > usage.small_bytes / kRescanDivisor) {
      deferrable_candidates.push_back({segment_id, usage});
      deferred_bytes += usage.get_new_garbage_bytes();
    }
  }
  const bool should_yield = allocator_.is_busy() && !context_.space.is_out_of_space;
  const std::uint64_t deferred_limit =
      should_yield ? std::min(kMaxDeferredGarbageBytes,
                              context_.space.available_bytes / kAvailableBytesPerDeferredByte)
                   : 0;
  for (const Candidate& candidate : deferrable_candidates) {
    if (deferred_bytes <= deferred_limit) break;
    deferred_bytes -= candidate.usage.get_new_garbage_bytes();
    candidates.push_back(candidate);
  }
  return candidates;
}

Task<> SpaceReclaimer::run_pass() {
  const std::vector<Candidate> candidates = select_candidates();
  std::uint64_t garbage_bytes = 0;
  for (const Candidate& candidate : candidates) {
    garbage_bytes += candidate.usage.get_new_garbage_bytes();
    // The snapshot would not show blobs that this pass adds.
    if (pack_end_ && pack_end_->segment_id == candidate.segment_id) pack_end_.reset();
  }
  const std::uint64_t min_busy_bytes =
      std::min(kMinBusyPassSegmentCount * context_.options.min_segment_bytes,
               context_.space.available_bytes / kAvailableBytesPerDeferredByte);
  if (candidates.empty() || (allocator_.is_busy() && garbage_bytes < min_busy_bytes)) co_return;

  pass_garbage_bytes_ = garbage_bytes;
  was_busy_at_pass_start_ = allocator_.is_busy();
  state_.store_recovery_point(log_.get_directory().get_recovery_point());
  const std::shared_ptr<IndexReader> snapshot = state_.create_snapshot();
  const std::weak_ptr<const void> epoch = state_.get_pins().end_epoch();
  if (is_enforced(SafetyRule::kFlushIndexBeforeSegmentDeletion) && !co_await state_.get_index().flush())
    co_return;
  co_await wait_for_readers(epoch, garbage_bytes);

  // Moved blobs take space twice until the next pass.
  const std::uint64_t max_compacted_bytes =
      context_.statistics.compacted_bytes + context_.space.available_bytes / 4;
  for (const Candidate& candidate : candidates) {
    if (context_.has_failed || context_.statistics.compacted_bytes > max_compacted_bytes) co_return;
    const Status status =
        co_await (candidate.usage.get_live_bytes() == 0 ? delete_segment(candidate.segment_id)
                                                        : shrink_segment(candidate, snapshot));
    if (!status) handle_failure(candidate.segment_id, status.error());
  }
}

// An unreadable segment is left alone until it changes, as it does when the scrub repairs its blobs.
void SpaceReclaimer::handle_failure(SegmentId segment_id, const Error& error) {
  context_.loop.get_logger().warn("cannot free space: segment_id={}: {}", segment_id, error.to_string());
  if (error.code == ErrorCode::kNoSpace) return;
  SegmentUsage& usage = state_.get_catalog().modify_usage(segment_id);
  usage.tolerated_garbage_bytes += usage.get_new_garbage_bytes();
  usage.has_dead_bulk = false;
}

Task<> SpaceReclaimer::wait_for_readers(std::weak_ptr<const void> epoch, std::uint64_t garbage_bytes) {
  Backoff backoff(context_.loop, 1ms, context_.options.reclaim_interval);
  while (!epoch.expired()) {
    // A stalled checkpoint must not keep a full disk full.
    if (context_.space.is_out_of_space && garbage_bytes > context_.space.available_bytes)
      state_.get_pins().revoke_pins();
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
  return !was_busy_at_pass_start_ && allocator_.has_high_write_rate() && !context_.space.is_out_of_space;
}

bool SpaceReclaimer::should_pace_freeing() const {
  return !allocator_.is_idle() && !context_.space.is_out_of_space &&
         pass_garbage_bytes_ < context_.space.available_bytes / kAvailableBytesPerPacedByte;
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
  co_return {};
}

Task<Status> SpaceReclaimer::shrink_segment(Candidate candidate, std::shared_ptr<IndexReader> snapshot) {
  const SegmentId segment_id = candidate.segment_id;
  Result<std::vector<Extent>> extents = co_await context_.run_on_disk(
      DiskQueue::kBackground, [snapshot, segment_id] { return load_extents(*snapshot, segment_id); });
  if (!extents) {
    state_.get_index().report_error(extents.error());
    co_return extents.error();
  }
  SHOAL_CO_ASSIGN(CleaningPlan plan, co_await context_.run_on_disk(
                                         DiskQueue::kBackground,
                                         [files = files_, segment_id, live = *std::move(extents)]() mutable {
                                           return plan_cleaning(*files, segment_id, std::move(live));
                                         }));
  for (const Hole& hole : plan.holes) SHOAL_CO_TRY(co_await punch_hole(segment_id, hole));
  // Otherwise a power loss could restore blocks that the usage record counts as freed.
  if (!plan.holes.empty()) SHOAL_CO_TRY(co_await run_on_segment(segment_id, &File::sync));
  SegmentUsage& usage = state_.get_catalog().modify_usage(segment_id);
  usage.allocated_bytes = plan.allocated_bytes;
  usage.tolerated_garbage_bytes = plan.extents_to_move.empty() ? plan.garbage_bytes : 0;
  usage.has_dead_bulk = usage.bulk_bytes != candidate.usage.bulk_bytes;
  // The next pass frees the moved extents, after the index flush that makes their new locations durable.
  const std::span<const Extent> remaining = plan.extents_to_move;
  for (std::size_t index = 0; index < remaining.size() && !should_abandon_moves(); index += kMaxMovedBlobCount) {
    const auto group = remaining.subspan(index, std::min(kMaxMovedBlobCount, remaining.size() - index));
    SHOAL_CO_TRY(co_await move_extents(segment_id, {group.begin(), group.end()}));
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
  if (written->end_offset < context_.options.max_segment_bytes)
    pack_end_ = {start.segment_id, written->end_offset};
  for (std::size_t index = 0; index < extents.size(); ++index) {
    catalog.move_blob(extents[index].blob_key, {segment_id, extents[index].offset},
                      written->locations[index].position);
  }
  context_.statistics.compacted_bytes += written->end_offset - start.offset;
  state_.limit_buffered_writes();
  co_return {};
}

}  // namespace shoal::storage
