// File content that a session has read, or is reading ahead.
// Content is keyed by the file's version, and is used only after current attributes have shown that
// version, so the cache needs no invalidation. Under a read lease those attributes cost no request.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "base/runtime/async.h"
#include "client/cache/content_cache_store.h"
#include "client/data/chunk_range.h"

namespace shoal {

class ContentCache {
 public:
  static constexpr std::uint64_t kMinLoadCapacity = 16 * kMiB;

  struct LoadOptions {
    bool is_stored = true;   // The store gets a copy of the content.
    bool is_stream = false;  // A reader will read it to its end.
  };

  // A request for a part of a chunk, which concurrent readers share.
  struct Load {
    explicit Load(EventLoop& loop) : finished(loop) {}
    ChunkRange range;
    LoadOptions options;
    bool is_consumed = false;
    std::optional<Result<Bytes>> content;  // Absent until the request has finished.
    Notifier finished;
  };

  explicit ContentCache(EventLoop& loop);

  // Divides `capacity` between the loads, which get at least kMinLoadCapacity, and the store.
  void set_capacity(std::uint64_t capacity);
  // The same, and the store's new segments are then zeroed on another thread, unless it is small.
  void set_capacity_with_prefaulting(std::uint64_t capacity);
  ContentStore& get_store() { return store_; }
  [[nodiscard]] const ContentStore& get_store() const { return store_; }

  // Returns a load that contains `range` and ends at the file offset `end`, or null.
  std::shared_ptr<Load> find_load(const ContentVersion& version, ChunkRange range, std::uint64_t end);
  // Starts `request`, which reads `range`.
  std::shared_ptr<Load> start_load(const ContentVersion& version, ChunkRange range, LoadOptions options,
                                   Task<Result<Bytes>> request);
  // Returns `range` of a load that has succeeded.
  Bytes consume_load(const ContentVersion& version, Load& load, ChunkRange range);

  // Returns one sequential reader's share of the bytes that may be prefetched. `last_period` belongs to the
  // reader, and starts at 0.
  std::uint64_t claim_read_ahead(std::uint64_t& last_period);

  // Returns the number of misses of `version`, including this one.
  std::uint64_t count_miss(const ContentVersion& version);
  // True if a recent miss had another version than the one before it.
  bool is_changing(InodeId inode_id);

  // For all content that servers send, including that of reads that bypass the cache.
  void add_fetched_bytes(std::size_t length) { fetched_bytes_ += length; }
  [[nodiscard]] std::uint64_t get_fetched_bytes() const { return fetched_bytes_; }

 private:
  using LoadKey = std::pair<ContentVersion, std::uint64_t>;  // With the file offset of the load's end.

  struct MissHistory {
    Timestamp inode_version = 0;
    std::uint64_t miss_count = 0;
    MonotonicTime changing_until;
  };

  Task<> run_load(ContentVersion version, std::shared_ptr<Load> load, Task<Result<Bytes>> request);
  void remove_load(const LoadKey& key, const Load& load);
  void evict_loads();

  EventLoop& loop_;
  ContentStore store_;
  absl::flat_hash_map<LoadKey, std::shared_ptr<Load>> loads_;
  // The finished loads of streams, the oldest first. They save their readers the copy out of the store.
  std::list<std::pair<LoadKey, std::shared_ptr<Load>>> retained_loads_;
  std::uint64_t retained_size_ = 0;
  std::uint64_t load_capacity_ = 0;  // Bounds retained_size_.
  GenerationCache<InodeId, MissHistory> misses_;
  std::uint64_t fetched_bytes_ = 0;
  std::uint64_t period_ = 0;  // Sequential readers are counted anew in each period.
  std::size_t reader_count_ = 0;
  std::size_t previous_reader_count_ = 0;
  TaskScope tasks_;
};

}  // namespace shoal
