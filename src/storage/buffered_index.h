// A write-back buffer in front of the Index. It absorbs overwritten and short-lived keys, and keeps index
// writes and their stalls off the event loop.
//
// Writes go to the active layer. freeze makes that layer immutable, and it is then written to the index as
// one batch in the background, so the index only ever holds the state as of some call of freeze.
// An index error is fatal; the read that meets it returns no data.
#pragma once

#include "storage/empty_ranges.h"
#include "storage/engine_context.h"
#include "storage/layer_stack.h"
#include "storage/segment_files.h"

namespace shoal::storage {

class BufferedIndex {
 public:
  BufferedIndex(EngineContext& context, std::shared_ptr<Index> index, std::shared_ptr<SegmentFiles> files);

  std::optional<std::string> get(std::string_view key);
  void scan(std::string_view begin, std::string_view end, ScanVisitor visitor);
  void put(std::string_view key, std::string_view value);
  void remove(std::string_view key);

  [[nodiscard]] bool should_freeze() const;
  // True while the frozen layers exceed their share of memory.
  [[nodiscard]] bool is_backlogged() const;
  void freeze();
  // Returns the state as of the last freeze, for use on any thread.
  std::shared_ptr<IndexReader> create_snapshot();
  // Makes the state as of the last freeze durable. Any failure but kNoSpace is fatal.
  Task<Status> flush();

  // Stops the engine. After kCorruption, the next start discards this generation.
  void report_error(const Error& error);

 private:
  // The result of a recent get. Valid only while the key is not written.
  struct CachedRead {
    bool is_valid = false;
    std::string key;
    std::optional<std::string> value;
  };

  CachedRead& get_cache_slot(std::string_view key);
  // Returns what the read cache knew about `key`.
  LowerState invalidate_cached_read(std::string_view key, LowerState default_state);
  void start_layer();
  Task<> write_frozen_layers();

  EngineContext& context_;
  std::shared_ptr<Index> index_;
  std::shared_ptr<SegmentFiles> files_;
  std::vector<CachedRead> read_cache_;
  EmptyRanges empty_ranges_;
  std::shared_ptr<WriteLayer> active_layer_;
  LayerStack layers_;  // The frozen layers, then the active one.
  std::uint64_t written_layer_count_ = 0;
  Notifier layer_frozen_;
  Notifier layer_written_;
  TaskScope tasks_;
};

}  // namespace shoal::storage
