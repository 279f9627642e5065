#include "client/cache/content_cache.h"

namespace shoal {
namespace {

constexpr std::uint64_t kDefaultCapacity = 160 * kMiB;
constexpr std::uint64_t kMaxLoadCapacity = 40 * kMiB;
constexpr std::uint64_t kMinPrefaultingCapacity = 256 * kMiB;
constexpr std::size_t kMaxRetainedLoadCount = 128;
constexpr std::size_t kMissHistoryCapacity = 1024;
constexpr Duration kChangingPeriod = 3s;
constexpr Duration kReaderCountPeriod = 250ms;

}  // namespace

ContentCache::ContentCache(EventLoop& loop) : loop_(loop), store_(0), misses_(kMissHistoryCapacity) {
  set_capacity(kDefaultCapacity);
}

void ContentCache::set_capacity(std::uint64_t capacity) {
  load_capacity_ = std::clamp(capacity / 4, kMinLoadCapacity, kMaxLoadCapacity);
  store_.set_capacity(capacity - std::min(capacity, load_capacity_));
  evict_loads();
}

void ContentCache::set_capacity_with_prefaulting(std::uint64_t capacity) {
  if (capacity < kMinPrefaultingCapacity) return set_capacity(capacity);
  set_capacity(capacity - SegmentPrefaulter::kMaxReadyCount * ContentStore::kSegmentSize);
  store_.enable_prefaulting();
}

std::shared_ptr<ContentCache::Load> ContentCache::find_load(const ContentVersion& version, ChunkRange range,
                                                            std::uint64_t end) {
  const auto load = loads_.find({version, end});
  return load != loads_.end() && load->second->range.bytes.begin <= range.bytes.begin ? load->second
                                                                                      : nullptr;
}

std::shared_ptr<ContentCache::Load> ContentCache::start_load(const ContentVersion& version, ChunkRange range,
                                                             LoadOptions options,
                                                             Task<Result<Bytes>> request) {
  auto load = std::make_shared<Load>(loop_);
  load->range = range;
  load->options = options;
  loads_[{version, range.get_file_end()}] = load;
  tasks_.spawn(run_load(version, load, std::move(request)));
  return load;
}

Task<> ContentCache::run_load(ContentVersion version, std::shared_ptr<Load> load,
                              Task<Result<Bytes>> request) {
  const Result<Bytes>& content = load->content.emplace(co_await request);
  if (content && load->options.is_stored)
    store_.add_content(version, load->range.get_file_offset(), content->view());
  const LoadKey key(version, load->range.get_file_end());
  if (content && load->options.is_stream) {
    retained_loads_.emplace_back(key, load);
    retained_size_ += content->size();
    evict_loads();
  } else {
    remove_load(key, *load);
  }
  load->finished.notify_all();
}

// A load that begins earlier can have replaced it in loads_.
void ContentCache::remove_load(const LoadKey& key, const Load& load) {
  if (const auto position = loads_.find(key); position != loads_.end() && position->second.get() == &load)
    loads_.erase(position);
  const auto retained =
      std::ranges::find_if(retained_loads_, [&](const auto& item) { return item.second.get() == &load; });
  if (retained == retained_loads_.end()) return;
  retained_size_ -= (*load.content)->size();
  retained_loads_.erase(retained);
}

void ContentCache::evict_loads() {
  while (retained_size_ > load_capacity_ || retained_loads_.size() > kMaxRetainedLoadCount) {
    const auto [key, load] = retained_loads_.front();
    // Otherwise each of very many streams would fetch the rest of its chunk for every read.
    if (!load->options.is_stored && !load->is_consumed)
      store_.add_content(key.first, load->range.get_file_offset(), (*load->content)->view());
    remove_load(key, *load);
  }
}

Bytes ContentCache::consume_load(const ContentVersion& version, Load& load, ChunkRange range) {
  store_.record_read(version, range.get_file_offset(), range.get_length());
  Bytes content = (*load.content)->slice(range.bytes.begin - load.range.bytes.begin, range.get_length());
  load.is_consumed |= range.bytes.end == load.range.bytes.end;
  // The other readers of a stream that exceeds the store share its loads.
  if (load.is_consumed && (load.options.is_stored || store_.get_capacity() == 0))
    remove_load({version, load.range.get_file_end()}, load);
  return content;
}

std::uint64_t ContentCache::claim_read_ahead(std::uint64_t& last_period) {
  const std::uint64_t period = loop_.now().time_since_epoch() / kReaderCountPeriod + 1;
  if (period != period_) {
    previous_reader_count_ = period == period_ + 1 ? reader_count_ : 0;
    reader_count_ = 0;
    period_ = period;
  }
  if (std::exchange(last_period, period) != period) ++reader_count_;
  // The rest of the capacity covers the readers' present chunks, and readers that are not counted yet.
  const std::uint64_t chunk_count = load_capacity_ / kChunkSize * 4 / 5;
  return chunk_count / std::max(reader_count_, previous_reader_count_) * kChunkSize;
}

std::uint64_t ContentCache::count_miss(const ContentVersion& version) {
  MissHistory& history = misses_[version.inode_id];
  if (history.miss_count != 0 && history.inode_version != version.inode_version)
    history = {.changing_until = loop_.now() + kChangingPeriod};
  history.inode_version = version.inode_version;
  return ++history.miss_count;
}

bool ContentCache::is_changing(InodeId inode_id) {
  const MissHistory* history = misses_.find(inode_id);
  return history != nullptr && loop_.now() < history->changing_until;
}

}  // namespace shoal
