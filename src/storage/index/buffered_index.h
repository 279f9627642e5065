// A write-back buffer in front of the Index. It absorbs overwritten and short-lived keys, and keeps index
// writes and their stalls off the event loop.
//
// Writes go to the active layer. freeze makes that layer immutable, and it is then written to the index as
// one batch in the background, so the index only ever holds the state as of some call of freeze.
// put adds the checksum of storage/index/record_checksum.h, and every read verifies and removes it.
// An index error is fatal; the read that meets it and every later one fail with kUnavailable.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "storage/engine_context.h"
#include "storage/index/empty_ranges.h"
#include "storage/index/layer_stack.h"
#include "storage/index/read_cache.h"
#include "storage/log/segment_files.h"

namespace shoal::storage {

using RecordMap = absl::flat_hash_map<std::string, std::string>;

class BufferedIndex {
 public:
  BufferedIndex(EngineContext& context, std::shared_ptr<Index> index, std::shared_ptr<SegmentFiles> files);

  // The result is valid until the next call of any method.
  Result<std::optional<std::string_view>> find(std::string_view key);
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor);
  void put(std::string_view key, std::string_view value);
  void remove(std::string_view key);

  // As in Store.
  [[nodiscard]] bool needs_prefetch();
  Task<> prefetch_keys(std::vector<std::string> keys);
  Task<> prefetch_range(std::string begin, std::string end, std::size_t max_key_count);
  Task<> preload_values(std::vector<std::string> keys);

  [[nodiscard]] bool should_freeze() const;
  // True while the frozen layers exceed their share of memory.
  [[nodiscard]] bool is_backlogged() const;
  // The layer is written only once set_synced_index has reached `applied_index`.
  void freeze(LogIndex applied_index);
  // Reports that the applied entries up to `index` are durable in the log.
  void set_synced_index(LogIndex index);
  [[nodiscard]] bool needs_log_sync() const {
    return !frozen_indexes_.empty() && frozen_indexes_.back() > synced_index_;
  }
  // Reports that the log syncs nothing more. A flush that needs a sync then fails.
  void handle_stopped_log();
  // Returns the state as of the last freeze, for use on any thread.
  LayeredSnapshot create_snapshot();
  // Makes the state as of the last freeze durable. Any failure but kNoSpace is fatal.
  Task<Status> flush();

  // Stops the engine. After kCorruption, the next start discards this generation.
  void report_error(const Error& error);
  // Also returns the error for the reader, who may ask another replica.
  Error report_read_error(const Error& error);

 private:
  Result<std::optional<std::string_view>> find_record(HashedKey hashed_key);
  Status check_running() const;
  [[nodiscard]] bool can_write_layers() const;
  // Returns false if find would wait for the disk.
  bool try_cache_key(std::string_view key);
  void start_layer();
  Task<> write_frozen_layers();

  EngineContext& context_;
  std::shared_ptr<Index> index_;
  std::shared_ptr<SegmentFiles> files_;
  ReadCache read_cache_;  // Of the index, for keys that are in no layer.
  // Of the latest preload_values. layers_ has every write that has reached the index since they were read.
  RecordMap preloaded_records_;
  std::optional<std::string> last_index_value_;
  std::string new_record_;  // Reused by put, to avoid an allocation.
  std::uint64_t last_miss_count_ = 0;
  std::optional<MonotonicTime> prefetch_expiry_;
  EmptyRanges empty_ranges_;
  std::shared_ptr<WriteLayer> active_layer_;
  LayerStack layers_;  // The frozen layers, then the active one.
  std::uint64_t written_layer_count_ = 0;
  std::deque<LogIndex> frozen_indexes_;  // The applied index of each frozen layer.
  LogIndex synced_index_ = 0;
  bool is_log_stopped_ = false;
  Notifier log_synced_;
  Notifier layer_frozen_;
  Notifier layer_written_;
  std::size_t preload_job_count_ = 0;
  Notifier preload_finished_;
  TaskScope tasks_;
};

}  // namespace shoal::storage
