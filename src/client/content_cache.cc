#include "client/content_cache.h"

namespace shoal {
namespace {

// The two caches hold at most 64 MiB and 128 MiB.
constexpr std::uint64_t kMaxSmallFileSize = 32 * kKiB;
constexpr std::size_t kSmallFileCapacity = 1024;
constexpr std::size_t kChunkCapacity = 64;

}  // namespace

ContentCache::ContentCache(EventLoop& loop)
    : loop_(loop), small_files_(kSmallFileCapacity), large_files_(kChunkCapacity) {}

ContentCache::Cache& ContentCache::get_cache(const pb::Attributes& attributes) {
  return attributes.size() <= kMaxSmallFileSize ? small_files_ : large_files_;
}

std::shared_ptr<ContentCache::Item> ContentCache::find(const pb::Attributes& attributes, ChunkIndex index,
                                                       std::uint32_t offset) {
  const std::shared_ptr<Item>* item =
      get_cache(attributes).find({attributes.inode_id(), attributes.change_time(), index});
  if (item == nullptr || (*item)->offset > offset || ((*item)->content && !*(*item)->content)) return nullptr;
  return *item;
}

std::shared_ptr<ContentCache::Item> ContentCache::add(const pb::Attributes& attributes, ChunkIndex index,
                                                      std::uint32_t offset, Task<Result<Bytes>> load) {
  auto item = std::make_shared<Item>(loop_);
  item->offset = offset;
  get_cache(attributes)[{attributes.inode_id(), attributes.change_time(), index}] = item;
  loads_.spawn(load_item(item, std::move(load)));
  return item;
}

Task<> ContentCache::load_item(std::shared_ptr<Item> item, Task<Result<Bytes>> load) {
  item->content.emplace(co_await load);
  item->loaded.notify_all();
}

}  // namespace shoal
