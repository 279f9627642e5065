#include "storage/log/segmented_log.h"

#include <algorithm>
#include <limits>

#include "base/runtime/iteration_end.h"
#include "storage/space/emergency_ballast.h"
#include "storage/space/space_monitor.h"
#include "base/common/prototype_option.h"
#include "base/common/prototype_trace.h"

namespace shoal::storage {
namespace {

// A frame takes no further entry once it holds this much.
constexpr std::uint64_t kTargetFrameBytes = 8 * kMiB;
constexpr std::uint64_t kMaxEventLoopFrameBytes = kMiB;
constexpr std::uint64_t kCachedEntryOverheadBytes = 512;
// Fractions of StorageOptions::memory_bytes. Unapplied entries are about to be read, so they stay longer.
constexpr std::uint64_t kAppliedCacheDivisor = 4;
constexpr std::uint64_t kUnappliedCacheDivisor = 2;
// Bounds the time for which one call of evict_entries blocks the event loop, to about 1 ms.
constexpr std::size_t kMaxAppliedCachedEntryCount = 4096;
constexpr Duration kBacklogPollInterval = 1ms;
// In units of reclaim_interval. The wait is bounded, because the garbage may be in the log itself.
constexpr int kMaxSpaceWaitIntervalCount = 2;
constexpr std::uint64_t kRetainedBallastPercent = 95;  // After each kNoSpaceRetryDelay.
// The frames of a single caller have one entry, and at times a deferred one.
constexpr double kMaxSerialEntryCount = 2;
constexpr int kAveragedFrameCount = 16;

std::uint64_t get_cache_charge(const LogEntry& entry) {
  return entry.get_byte_count() + kCachedEntryOverheadBytes;
}

Result<std::vector<LogEntryPointer>> read_run(SegmentFiles& files, const LogRun& run, std::uint64_t salt) {
  SHOAL_ASSIGN(const Bytes content, files.read_range(run.position, run.size, ReadMode::kDirect));
  std::vector<LogEntryPointer> entries;
  const std::size_t entry_count = run.end_index - run.first_index;
  for (SegmentPosition position = run.position; entries.size() < entry_count;) {
    const Bytes input = content.slice(position.offset - run.position.offset);
    const std::optional<FrameHeader> header = parse_frame_header(input.view(), position, salt);
    if (!header || header->first_index != run.first_index + entries.size()) {
      return make_error(ErrorCode::kCorruption, "damaged log frame header: segment_id={} offset={}",
                        position.segment_id, position.offset);
    }
    SHOAL_ASSIGN(const Frame frame, parse_frame(input, *header));
    entries.insert(entries.end(), frame.entries.begin(), frame.entries.end());
    position = header->get_end();
  }
  entries.resize(entry_count);
  return entries;
}

}  // namespace

SegmentedLog::SegmentedLog(EngineContext& context, std::shared_ptr<SegmentFiles> files, std::uint64_t salt,
                           LogDirectory directory, SegmentAllocator& allocator, const BufferedIndex& index,
                           Callback on_frame)
    : context_(context),
      files_(std::move(files)),
      salt_(salt),
      directory_(std::move(directory)),
      allocator_(allocator),
      index_(index),
      on_frame_(std::move(on_frame)),
      first_cached_index_(directory_.get_last_index() + 1),
      frame_buffer_(std::make_shared<AlignedBuffer>()) {}

std::optional<Term> SegmentedLog::get_term(LogIndex index) const {
  if (index <= directory_.get_last_index() || index > get_last_index()) return directory_.get_term(index);
  return cache_[index - first_cached_index_]->term;
}

LogEntryPointer SegmentedLog::find_cached_entry(LogIndex index) const {
  return index >= first_cached_index_ && index <= get_last_index() ? cache_[index - first_cached_index_]
                                                                   : nullptr;
}

void SegmentedLog::append(LogEntryPointer entry) {
  const std::uint64_t byte_count = entry->get_byte_count();
  SHOAL_CHECK(entry->index == get_last_index() + 1, "index={} last_index={}", entry->index, get_last_index());
  SHOAL_CHECK(byte_count <= kMaxLogEntryBytes && entry->payloads.size() <= kMaxLogEntryPayloadCount,
              "byte_count={} payload_count={}", byte_count, entry->payloads.size());
  unsynced_bytes_ += byte_count;
  cached_bytes_ += get_cache_charge(*entry);
  cache_.push_back(std::move(entry));
}

void SegmentedLog::request_sync() {
  requested_index_ = get_last_index();
  if (writer_.empty() && has_pending_frame()) writer_.spawn(write_frames());
}

void SegmentedLog::truncate_suffix(LogIndex first_removed_index) {
  if (first_removed_index > get_last_index()) return;
  while (!cache_.empty() && cache_.back()->index >= first_removed_index) {
    if (cache_.back()->index > directory_.get_last_index())
      unsynced_bytes_ -= cache_.back()->get_byte_count();
    cached_bytes_ -= get_cache_charge(*cache_.back());
    cache_.pop_back();
  }
  directory_.truncate_suffix(first_removed_index);
  first_cached_index_ = std::min(first_cached_index_, first_removed_index);
  first_truncated_index_ = std::min(first_truncated_index_, first_removed_index);
  requested_index_ = std::min(requested_index_, get_last_index());
  loaded_run_.clear();
  ++truncation_count_;
}

void SegmentedLog::evict_entries() {
  while (!cache_.empty() && first_cached_index_ <= directory_.get_last_index()) {
    const bool is_applied = first_cached_index_ <= directory_.get_applied_index();
    const std::uint64_t limit =
        context_.options.memory_bytes / (is_applied ? kAppliedCacheDivisor : kUnappliedCacheDivisor);
    const bool has_too_many_entries =
        first_cached_index_ + kMaxAppliedCachedEntryCount <= directory_.get_applied_index();
    if (cached_bytes_ <= limit && !has_too_many_entries &&
        first_cached_index_ >= directory_.get_first_index())
      break;
    cached_bytes_ -= get_cache_charge(*cache_.front());
    cache_.pop_front();
    ++first_cached_index_;
  }
}

void SegmentedLog::handle_tick() {
  evict_entries();
  loaded_run_.clear();
  const bool is_idle = !std::exchange(has_written_since_tick_, false);
  if (!writer_.empty() || !is_idle) return;
  frame_buffer_ = std::make_shared<AlignedBuffer>();
  is_empty_frame_requested_ = !is_last_frame_empty_ || allocator_.has_pending_replacement();
  if (has_pending_frame()) writer_.spawn(write_frames());
}

bool SegmentedLog::has_pending_frame() const {
  return !context_.has_failed && !is_stopped_ &&
         (requested_index_ > directory_.get_last_index() || is_empty_frame_requested_);
}

Frame SegmentedLog::collect_frame() {
  Frame frame{.header = {.position = allocator_.begin_frame(),
                         .previous_end = directory_.get_end_position(),
                         .first_index = directory_.get_last_index() + 1}};
  std::uint64_t byte_count = 0;
  for (LogIndex index = frame.header.first_index; index <= get_last_index() && byte_count < kTargetFrameBytes;
       ++index) {
    frame.entries.push_back(find_cached_entry(index));
    byte_count += get_cache_charge(*frame.entries.back());
  }
  first_truncated_index_ = std::numeric_limits<LogIndex>::max();
  is_empty_frame_requested_ = false;
  trace.record(kFrameStarted, frame.header.first_index + frame.entries.size() - 1);
  return frame;
}

Task<> SegmentedLog::write_frames() {
  while (has_pending_frame()) {
    co_await wait_for_iteration_end(context_.loop);
    while (index_.is_backlogged() && !index_.needs_log_sync())
      co_await sleep_for(context_.loop, kBacklogPollInterval);
    // A leader admits writes by a follower's last report, so it may send more than is free here.
    const MonotonicTime deadline =
        context_.loop.now() + kMaxSpaceWaitIntervalCount * context_.options.reclaim_interval;
    while (allocator_.should_wait_for_space(std::min(unsynced_bytes_, kTargetFrameBytes)) &&
           context_.loop.now() < deadline)
      co_await sleep_for(context_.loop, kBacklogPollInterval);
    if (!has_pending_frame()) break;
    Result<Frame> frame = co_await write_frame(collect_frame());
    if (frame) {
      finish_frame(*std::move(frame));
    } else {
      context_.report_fatal_error(frame.error());
    }
  }
}

// A write that finds the disk full is repeated with the same content. A failed sync is never repeated.
Task<Result<Frame>> SegmentedLog::write_frame(Frame frame) {
  const auto shared_frame = std::make_shared<Frame>(std::move(frame));
  // The log leaves half of the emergency ballast for the index flush that frees space. If that frees too
  // little, it needs the removals of this frame, or its sync.
  std::uint64_t min_ballast_size =
      compute_ballast_size(context_.options, context_.statistics.segment_bytes) / 2;
  for (;; min_ballast_size = min_ballast_size * kRetainedBallastPercent / 100) {
    const MonotonicTime start_time = context_.loop.now();
    const Status status = co_await start_write(shared_frame, min_ballast_size);
    if (status) {
      context_.sync_latencies.add_sample(start_time, context_.loop.now());
      co_return std::move(*shared_frame);
    }
    if (status.code() != ErrorCode::kNoSpace) co_return status.error();
    co_await sleep_for(context_.loop, kNoSpaceRetryDelay);
  }
}

// A small frame within the fill goes from the event loop to the device. A large one would take the loop too
// long to encode, and any other needs several writes.
Future<Status> SegmentedLog::start_write(const std::shared_ptr<Frame>& frame,
                                         std::uint64_t min_ballast_size) {
  std::uint64_t byte_count = 0;
  for (const LogEntryPointer& entry : frame->entries) byte_count += get_cache_charge(*entry);
  if (allocator_.has_high_write_rate()) frame_buffer_->use_huge_pages();
  auto encode = [frame, file = allocator_.get_file(), salt = salt_, buffer = frame_buffer_,
                 fill = allocator_.get_fill_state()] {
    const std::size_t size = encode_frame(*frame, salt, *buffer, fill).size();
    const FrameHeader& header = frame->header;
    return plan_frame_writes({file, header.position.offset, buffer->get_bytes(size)}, header.frame_size,
                             fill.filled_bytes, header.position.segment_id, salt);
  };
  const auto run_writes = [&disk = context_.disk, min_ballast_size](std::span<const SyncedWrite> writes) {
    for (const SyncedWrite& write : writes) {
      if (Status status = write_with_emergency_space(disk, write, min_ballast_size); !status) return status;
    }
    return Status();
  };
  if (byte_count > kMaxEventLoopFrameBytes)
    return context_.run_on_disk(DiskQueue::kLog, [run_writes, encode] { return run_writes(encode()); });
  std::vector<SyncedWrite> writes = encode();
  if (writes.size() > 1)
    return context_.run_on_disk(DiskQueue::kLog, [run_writes, writes] { return run_writes(writes); });
  writes.front().is_serial = mean_entry_count_ < kMaxSerialEntryCount;
  const Promise<Status> promise(context_.loop);
  context_.disk.submit_synced_write(std::move(writes.front()),
                                    [promise](Status status) { promise.set_value(std::move(status)); });
  return promise.get_future();
}

void SegmentedLog::finish_frame(Frame frame) {
  const LogIndex previous_durable_index = directory_.get_last_index();
  allocator_.finish_frame(frame.header.frame_size);
  context_.statistics.logged_bytes += frame.header.frame_size;
  ++context_.statistics.sync_count;
  mean_entry_count_ += (static_cast<double>(frame.entries.size()) - mean_entry_count_) / kAveragedFrameCount;
  is_last_frame_empty_ = frame.entries.empty();
  has_written_since_tick_ = !is_last_frame_empty_;
  for (const LogEntryPointer& entry : frame.entries) {
    if (entry->index < first_truncated_index_) unsynced_bytes_ -= entry->get_byte_count();
  }
  directory_.add_frame(std::move(frame));
  if (first_truncated_index_ <= directory_.get_last_index())
    directory_.truncate_suffix(first_truncated_index_);
  trace.record(kSynced, directory_.get_last_index());
  on_frame_();
  if (directory_.get_last_index() > previous_durable_index && context_.callbacks.on_durable &&
      !context_.has_failed) {
    context_.callbacks.on_durable();
  }
  evict_entries();
}

LogEntryPointer SegmentedLog::find_loaded_entry(LogIndex index) const {
  if (!loaded_run_.empty() && index >= loaded_run_.front()->index && index <= loaded_run_.back()->index) {
    return loaded_run_[index - loaded_run_.front()->index];
  }
  return find_cached_entry(index);
}

Task<Status> SegmentedLog::load_run(LogIndex index) {
  const std::uint64_t truncation_count = truncation_count_;
  const LogRun run = directory_.find_run(index);
  Result<std::vector<LogEntryPointer>> entries = co_await context_.run_on_disk(
      DiskQueue::kRead, [files = files_, run, salt = salt_] { return read_run(*files, run, salt); });
  if (truncation_count != truncation_count_) {
    co_return make_error(ErrorCode::kOutOfRange, "the log was truncated during a read: index={}", index);
  }
  if (!entries) {
    ++context_.statistics.checksum_failure_count;
    // The entry cannot be applied. The next start truncates the log there and reports the loss.
    if (index > directory_.get_applied_index()) context_.report_fatal_error(entries.error());
    co_return Error{ErrorCode::kCorruption, entries.error().to_string()};
  }
  loaded_run_ = *std::move(entries);
  co_return {};
}

Task<Result<std::vector<LogEntryPointer>>> SegmentedLog::read_entries(LogIndex first_index,
                                                                      std::uint64_t max_bytes) {
  if (first_index < directory_.get_first_index() || first_index > get_last_index()) {
    co_return make_error(ErrorCode::kOutOfRange, "index={} is outside the log: first_index={} last_index={}",
                         first_index, directory_.get_first_index(), get_last_index());
  }
  if (!find_loaded_entry(first_index)) SHOAL_CO_TRY(co_await load_run(first_index));
  std::vector<LogEntryPointer> entries;
  std::uint64_t byte_count = 0;
  while (LogEntryPointer entry = find_loaded_entry(first_index + entries.size())) {
    byte_count += entry->get_byte_count();
    if (byte_count > max_bytes && !entries.empty()) break;
    entries.push_back(std::move(entry));
  }
  co_return entries;
}

}  // namespace shoal::storage
