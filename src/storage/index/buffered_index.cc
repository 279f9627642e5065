#include "storage/index/buffered_index.h"

#include <absl/cleanup/cleanup.h>

#include "storage/index/record_checksum.h"

namespace shoal::storage {
namespace {

// A scan that takes this long to find its first key has probably passed many tombstones.
constexpr Duration kSlowSeekDuration = 200us;
// Fractions of StorageOptions::memory_bytes.
constexpr std::uint64_t kActiveLayerDivisor = 16;
constexpr std::uint64_t kBacklogDivisor = 4;
// Bounds the time for which growing or ordering a layer stalls the event loop.
constexpr std::uint64_t kMaxLayerBytes = 16 * kMiB;
// Requests are prefetched for this long after a miss. An index that fits in memory thus costs no checks.
constexpr Duration kPrefetchDuration = 5min;
// Bounds the time for which one request occupies a read thread.
constexpr std::size_t kMaxKeysPerPrefetchJob = 4;
// More threads would contend for the lock of the index's block cache.
constexpr std::size_t kMaxPreloadJobCount = 4;
// Bounds the memory of a batch.
constexpr std::size_t kMaxPreloadedValueSize = kKiB;

struct CachedRecords {
  RecordMap values;
  std::vector<std::string> missed_keys;
};

CachedRecords read_cached_records(Index& index, const std::vector<std::string>& keys) {
  CachedRecords records;
  records.values.reserve(keys.size());
  for (const std::string& key : keys) {
    Result<std::optional<std::string>> result = index.get_cached(key);
    if (!result) {
      records.missed_keys.push_back(key);
    } else if (std::optional<std::string>& value = *result;
               value && value->size() <= kMaxPreloadedValueSize) {
      records.values.emplace(key, *std::move(value));
    }
  }
  return records;
}

}  // namespace

BufferedIndex::BufferedIndex(EngineContext& context, std::shared_ptr<Index> index,
                             std::shared_ptr<SegmentFiles> files)
    : context_(context),
      index_(std::move(index)),
      files_(std::move(files)),
      log_synced_(context.loop),
      layer_frozen_(context.loop),
      layer_written_(context.loop),
      preload_finished_(context.loop) {
  start_layer();
  tasks_.spawn(write_frozen_layers());
}

Result<std::optional<std::string_view>> BufferedIndex::find(std::string_view key) {
  SHOAL_TRY(check_running());
  const HashedKey hashed_key(key);
  SHOAL_ASSIGN(const std::optional<std::string_view> record, find_record(hashed_key));
  if (!record) return record;
  const Result<std::string_view> value = verify_record(hashed_key, *record);
  if (!value) return report_read_error(value.error());
  return std::optional(*value);
}

Result<std::optional<std::string_view>> BufferedIndex::find_record(HashedKey hashed_key) {
  if (const BufferedWrite* const write = active_layer_->find_write(hashed_key)) return write->value;
  if (const ReadCache::Read* const read = read_cache_.find_read(hashed_key)) return read->get_value();
  if (const BufferedWrite* const write = find_newest_write({layers_.begin(), layers_.end() - 1}, hashed_key))
    return write->value;
  if (!preloaded_records_.empty()) {
    const auto record =
        preloaded_records_.find(absl::string_view(hashed_key.bytes.data(), hashed_key.bytes.size()));
    if (record != preloaded_records_.end()) return std::optional<std::string_view>(record->second);
  }
  Result<std::optional<std::string>> value = index_->get(hashed_key.bytes);
  if (!value) return report_read_error(value.error());
  last_index_value_ = *std::move(value);
  read_cache_.add_read(hashed_key, last_index_value_);
  return std::optional<std::string_view>(last_index_value_);
}

Status BufferedIndex::scan(std::string_view begin, std::string_view end, ScanVisitor visitor) {
  SHOAL_TRY(check_running());
  // A copy, because a scan inside `visitor` may change the ranges.
  const std::string start(empty_ranges_.skip_range(begin));
  const MonotonicTime start_time = context_.loop.now();
  bool has_found_key = false;
  const auto note_first_key = [&](std::string_view key) {
    if (std::exchange(has_found_key, true)) return;
    if (start != begin || context_.loop.now() - start_time >= kSlowSeekDuration)
      empty_ranges_.add_range(start, std::string(key));
  };
  const Status status = scan_verified_values(
      [&](ScanVisitor verify) { return scan_layers(layers_, *index_, start, end, verify); },
      [&](std::string_view key, std::string_view value) {
        note_first_key(key);
        return visitor(key, value);
      });
  if (!status) return report_read_error(status.error());
  note_first_key(end);
  // A read inside `visitor` may have failed.
  return check_running();
}

bool BufferedIndex::needs_prefetch() {
  if (const std::uint64_t miss_count = index_->get_miss_count();
      std::exchange(last_miss_count_, miss_count) != miss_count) {
    prefetch_expiry_ = context_.loop.now() + kPrefetchDuration;
  } else if (prefetch_expiry_ && context_.loop.now() > *prefetch_expiry_) {
    prefetch_expiry_.reset();
  }
  return prefetch_expiry_.has_value();
}

bool BufferedIndex::try_cache_key(std::string_view key) {
  const HashedKey hashed_key(key);
  if (read_cache_.find_read(hashed_key) != nullptr || find_newest_write(layers_, hashed_key) != nullptr)
    return true;
  const Result<std::optional<std::string>> value = index_->get_cached(key);
  if (value) read_cache_.add_read(hashed_key, *value);
  return value.code() != ErrorCode::kWouldBlock;
}

// The values that a job reads may be outdated when it ends, so only the index's own caches keep them.
Task<> BufferedIndex::prefetch_keys(std::vector<std::string> keys) {
  for (auto next_key = keys.begin(); next_key != keys.end();) {
    std::vector<std::string> missed_keys;
    for (; next_key != keys.end() && missed_keys.size() < kMaxKeysPerPrefetchJob; ++next_key) {
      if (!try_cache_key(*next_key)) missed_keys.push_back(std::move(*next_key));
    }
    if (missed_keys.empty()) co_return;
    Future<Status> job = context_.run_on_disk(
        DiskQueue::kRead, [index = index_, job_keys = std::move(missed_keys)]() -> Status {
          for (const std::string& key : job_keys) SHOAL_TRY(to_status(index->get(key)));
          return {};
        });
    if (!co_await job) co_return;
  }
}

Task<> BufferedIndex::prefetch_range(std::string begin, std::string end, std::size_t max_key_count) {
  const std::string start(empty_ranges_.skip_range(begin));
  if (start >= end) co_return;
  Future<Status> job = context_.run_on_disk(DiskQueue::kRead, [index = index_, start, end, max_key_count] {
    std::size_t key_count = 0;
    return index->scan(start, end,
                       [&](std::string_view, std::string_view) { return ++key_count < max_key_count; });
  });
  static_cast<void>(co_await job);
}

Task<> BufferedIndex::preload_values(std::vector<std::string> keys) {
  while (preload_job_count_ == kMaxPreloadJobCount) co_await preload_finished_.wait();
  ++preload_job_count_;
  absl::Cleanup finish_job = [this] {
    --preload_job_count_;
    preload_finished_.notify_all();
  };
  const std::uint64_t start_layer_count = written_layer_count_;
  Future<CachedRecords> job = context_.run_on_disk(
      DiskQueue::kRead,
      [index = index_, job_keys = std::move(keys)] { return read_cached_records(*index, job_keys); });
  CachedRecords records = co_await job;
  std::move(finish_job).Invoke();
  co_await prefetch_keys(std::move(records.missed_keys));
  if (written_layer_count_ == start_layer_count) preloaded_records_ = std::move(records.values);
}

// After a failure, the active layer may hold a part of an entry's writes.
Status BufferedIndex::check_running() const {
  if (context_.has_failed) return Error{ErrorCode::kUnavailable, "the storage engine has stopped"};
  return {};
}

Error BufferedIndex::report_read_error(const Error& error) {
  report_error(error);
  return make_error(ErrorCode::kUnavailable, "the storage engine has stopped: {}", error.to_string());
}

void BufferedIndex::put(std::string_view key, std::string_view value) {
  empty_ranges_.exclude_key(key);
  const HashedKey hashed_key(key);
  append_record_checksum(hashed_key, new_record_.assign(value));
  active_layer_->put(hashed_key, new_record_, read_cache_.remove_read(hashed_key).value_or(LowerRecord()));
}

void BufferedIndex::remove(std::string_view key) {
  const HashedKey hashed_key(key);
  const LowerRecord lower =
      read_cache_.remove_read(hashed_key).value_or(LowerRecord{LowerState::kProbablyPresent});
  if (lower.state != LowerState::kAbsent) active_layer_->remove(hashed_key, lower);
}

bool BufferedIndex::should_freeze() const {
  return active_layer_->get_byte_count() >=
         std::min(context_.options.memory_bytes / kActiveLayerDivisor, kMaxLayerBytes);
}

bool BufferedIndex::is_backlogged() const {
  std::uint64_t byte_count = 0;
  for (const auto& layer : layers_) byte_count += layer->get_byte_count();
  return layers_.size() > 2 && byte_count > context_.options.memory_bytes / kBacklogDivisor;
}

void BufferedIndex::start_layer() {
  active_layer_ = std::make_shared<WriteLayer>();
  layers_.push_back(active_layer_);
}

void BufferedIndex::freeze(LogIndex applied_index) {
  // After a failed read, the active layer may hold a part of an entry's writes.
  if (context_.has_failed || active_layer_->get_byte_count() == 0) return;
  frozen_indexes_.push_back(applied_index);
  start_layer();
  layer_frozen_.notify_all();
}

void BufferedIndex::set_synced_index(LogIndex index) {
  synced_index_ = index;
  log_synced_.notify_all();
}

void BufferedIndex::handle_stopped_log() {
  is_log_stopped_ = true;
  log_synced_.notify_all();
}

bool BufferedIndex::can_write_layers() const {
  return !context_.has_failed && !(is_log_stopped_ && needs_log_sync());
}

LayeredSnapshot BufferedIndex::create_snapshot() {
  return {LayerStack(layers_.begin(), layers_.end() - 1), index_->create_snapshot()};
}

Task<> BufferedIndex::write_frozen_layers() {
  // A write that has failed may have been stored, so its repetition must not compute the checksum again.
  const auto batch = std::make_shared<LayerBatch>();
  while (can_write_layers()) {
    if (layers_.size() == 1) {
      co_await layer_frozen_.wait();
      continue;
    }
    if (frozen_indexes_.front() > synced_index_) {
      co_await log_synced_.wait();
      continue;
    }
    Future<Status> job = context_.run_on_disk(DiskQueue::kBackground,
                                              [layer = layers_.front(), index = index_, batch]() -> Status {
                                                if (batch->writes.empty()) {
                                                  SHOAL_ASSIGN(*batch, prepare_layer_batch(*layer, *index));
                                                }
                                                SHOAL_TRY(index->write(batch->writes));
                                                *batch = {};
                                                return {};
                                              });
    const Status status = co_await job;
    if (status) {
      layers_.erase(layers_.begin());
      frozen_indexes_.pop_front();
      ++written_layer_count_;
      preloaded_records_.clear();
      layer_written_.notify_all();
    } else if (status.code() == ErrorCode::kNoSpace) {
      co_await sleep_for(context_.loop, kNoSpaceRetryDelay);
    } else {
      report_error(status.error());
    }
  }
  layer_written_.notify_all();
}

Task<Status> BufferedIndex::flush() {
  const std::uint64_t target_count = written_layer_count_ + layers_.size() - 1;
  while (written_layer_count_ < target_count && can_write_layers()) co_await layer_written_.wait();
  if (!can_write_layers()) co_return make_error(ErrorCode::kIo, "the storage engine has stopped");
  const Status status =
      co_await context_.run_on_disk(DiskQueue::kBackground, [index = index_] { return index->flush(); });
  if (status) {
    ++context_.statistics.index_flush_count;
  } else if (status.code() != ErrorCode::kNoSpace) {
    report_error(status.error());
  }
  co_return status;
}

void BufferedIndex::report_error(const Error& error) {
  if (error.code == ErrorCode::kCorruption && !context_.has_failed) {
    // This blocks the event loop, because the owner may end the process inside the callback.
    if (const Status status = files_->mark_damaged(); !status) {
      context_.loop.get_logger().error("cannot mark the index as damaged: {}", status.error().to_string());
    }
  }
  context_.report_fatal_error(error);
}

}  // namespace shoal::storage
