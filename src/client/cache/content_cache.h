// File content that a session has read ahead, or reads repeatedly.
// Content is keyed by the file's version, and is used only after current attributes have shown that
// version, so the cache needs no invalidation. Under a read lease those attributes cost no request.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <tuple>

#include "base/common/bytes.h"
#include "base/common/generation_cache.h"
#include "base/runtime/async.h"
#include "client/data/chunk_range.h"
#include "protocol/inode_version.h"
#include "protocol/placement.h"

namespace shoal {

class ContentCache {
 public:
  // A part of a chunk. The cache has one for each chunk.
  struct Item {
    explicit Item(EventLoop& loop) : loaded(loop) {}
    Interval bytes;
    std::optional<Result<Bytes>> content;  // Absent while it is being loaded.
    Notifier loaded;
  };

  explicit ContentCache(EventLoop& loop);

  // Returns null unless an item contains `range`.
  std::shared_ptr<Item> find(const pb::Attributes& attributes, ChunkRange range);
  // Starts `load`, which reads `range`.
  std::shared_ptr<Item> add(const pb::Attributes& attributes, ChunkRange range, Task<Result<Bytes>> load);

  // Starts `load`, which reads a whole chunk that will be read soon, unless the cache has it.
  void prefetch_chunk(const pb::Attributes& attributes, ChunkIndex index,
                      absl::FunctionRef<Task<Result<Bytes>>()> load);
  // Returns one sequential reader's share of the bytes that may be prefetched. `last_period` belongs to the
  // reader, and starts at 0.
  std::uint64_t claim_read_ahead(std::uint64_t& last_period);

 private:
  using Key = std::tuple<InodeId, Timestamp, ChunkIndex>;
  using Cache = GenerationCache<Key, std::shared_ptr<Item>>;

  static Key make_key(const pb::Attributes& attributes, ChunkIndex index) {
    return {attributes.inode_id(), get_inode_version(attributes), index};
  }
  Cache& get_cache(const pb::Attributes& attributes);
  std::shared_ptr<Item> start_load(Interval bytes, Task<Result<Bytes>> load);
  static Task<> load_item(std::shared_ptr<Item> item, Task<Result<Bytes>> load);

  EventLoop& loop_;
  Cache small_files_;
  Cache large_files_;
  Cache prefetched_;  // Not read yet. Separate, so that a fast reader does not evict a slow one's chunks.
  std::uint64_t period_ = 0;  // Sequential readers are counted anew in each period.
  std::size_t reader_count_ = 0;
  std::size_t previous_reader_count_ = 0;
  TaskScope loads_;
};

}  // namespace shoal
