#include "client/cache/content_cache.h"

namespace shoal {
namespace {

// The caches hold at most 64 MiB of small files, 128 MiB of chunks, and 96 MiB of prefetched chunks.
constexpr std::uint64_t kMaxSmallFileSize = 32 * kKiB;
constexpr std::size_t kSmallFileCapacity = 1024;
constexpr std::size_t kChunkCapacity = 64;
constexpr std::size_t kPrefetchedCapacity = 48;
// For all sequential readers together. The rest of the capacity covers readers that are not counted yet.
constexpr std::size_t kSharedReadAheadCount = 32;
constexpr Duration kReaderCountPeriod = 250ms;

}  // namespace

ContentCache::ContentCache(EventLoop& loop)
    : loop_(loop),
      small_files_(kSmallFileCapacity),
      large_files_(kChunkCapacity),
      prefetched_(kPrefetchedCapacity) {}

ContentCache::Cache& ContentCache::get_cache(const pb::Attributes& attributes) {
  return attributes.size() <= kMaxSmallFileSize ? small_files_ : large_files_;
}

std::shared_ptr<ContentCache::Item> ContentCache::find(const pb::Attributes& attributes, ChunkRange range) {
  const Key key = make_key(attributes, range.index);
  Cache& cache = get_cache(attributes);
  if (std::shared_ptr<Item>* prefetched = prefetched_.find(key)) {
    cache[key] = std::move(*prefetched);
    prefetched_.erase(key);
  }
  const std::shared_ptr<Item>* item = cache.find(key);
  if (item == nullptr || ((*item)->content && !*(*item)->content)) return nullptr;
  return (*item)->bytes.begin <= range.bytes.begin && range.bytes.end <= (*item)->bytes.end ? *item : nullptr;
}

std::shared_ptr<ContentCache::Item> ContentCache::add(const pb::Attributes& attributes, ChunkRange range,
                                                      Task<Result<Bytes>> load) {
  return get_cache(attributes)[make_key(attributes, range.index)] = start_load(range.bytes, std::move(load));
}

void ContentCache::prefetch_chunk(const pb::Attributes& attributes, ChunkIndex index,
                                  absl::FunctionRef<Task<Result<Bytes>>()> load) {
  const Key key = make_key(attributes, index);
  if (prefetched_.find(key) == nullptr && large_files_.find(key) == nullptr)
    prefetched_[key] = start_load({0, kChunkSize}, load());
}

std::uint64_t ContentCache::claim_read_ahead(std::uint64_t& last_period) {
  const std::uint64_t period = loop_.now().time_since_epoch() / kReaderCountPeriod + 1;
  if (period != period_) {
    previous_reader_count_ = period == period_ + 1 ? reader_count_ : 0;
    reader_count_ = 0;
    period_ = period;
  }
  if (std::exchange(last_period, period) != period) ++reader_count_;
  return kSharedReadAheadCount / std::max(reader_count_, previous_reader_count_) * kChunkSize;
}

std::shared_ptr<ContentCache::Item> ContentCache::start_load(Interval bytes, Task<Result<Bytes>> load) {
  auto item = std::make_shared<Item>(loop_);
  item->bytes = bytes;
  loads_.spawn(load_item(item, std::move(load)));
  return item;
}

Task<> ContentCache::load_item(std::shared_ptr<Item> item, Task<Result<Bytes>> load) {
  item->content.emplace(co_await load);
  item->loaded.notify_all();
}

}  // namespace shoal
