// File content that a session has read ahead, or reads repeatedly.
// Content is keyed by the file's change time, and is used only after current attributes have shown that
// time, so the cache needs no invalidation. Under a read lease those attributes cost no request.
#pragma once

#include <memory>
#include <optional>
#include <tuple>

#include "common/bytes.h"
#include "common/generation_cache.h"
#include "layout/placement.h"
#include "runtime/async.h"

namespace shoal {

class ContentCache {
 public:
  // A chunk from `offset` to its end, or to the end of the file.
  struct Item {
    explicit Item(EventLoop& loop) : loaded(loop) {}
    std::uint32_t offset = 0;
    std::optional<Result<Bytes>> content;  // Absent while it is being loaded.
    Notifier loaded;
  };

  explicit ContentCache(EventLoop& loop);

  // Returns null unless an item starts at or before `offset`.
  std::shared_ptr<Item> find(const pb::Attributes& attributes, ChunkIndex index, std::uint32_t offset);
  // Starts `load`, which reads the chunk from `offset` on.
  std::shared_ptr<Item> add(const pb::Attributes& attributes, ChunkIndex index, std::uint32_t offset,
                            Task<Result<Bytes>> load);

 private:
  using Key = std::tuple<InodeId, std::int64_t, ChunkIndex>;
  using Cache = GenerationCache<Key, std::shared_ptr<Item>>;

  Cache& get_cache(const pb::Attributes& attributes);
  static Task<> load_item(std::shared_ptr<Item> item, Task<Result<Bytes>> load);

  EventLoop& loop_;
  Cache small_files_;
  Cache large_files_;
  TaskScope loads_;
};

}  // namespace shoal
