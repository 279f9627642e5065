#include "client/cache/content_cache.h"

namespace shoal {
namespace {

constexpr std::uint64_t kDefaultCapacity = 128 * kMiB;
constexpr std::size_t kLoadCapacity = 48;
constexpr std::size_t kMissHistoryCapacity = 1024;
constexpr Duration kChangingPeriod = 3s;
// For all sequential readers together. The rest of the capacity covers readers that are not counted yet.
constexpr std::size_t kSharedReadAheadCount = 32;
constexpr Duration kReaderCountPeriod = 250ms;

}  // namespace

ContentCache::ContentCache(EventLoop& loop)
    : loop_(loop), store_(kDefaultCapacity), loads_(kLoadCapacity), misses_(kMissHistoryCapacity) {}

std::shared_ptr<ContentCache::Load> ContentCache::find_load(const ContentVersion& version, ChunkRange range,
                                                            std::uint64_t end) {
  const std::shared_ptr<Load>* load = loads_.find({version, end});
  if (load == nullptr || ((*load)->content && !*(*load)->content)) return nullptr;
  return (*load)->range.bytes.begin <= range.bytes.begin ? *load : nullptr;
}

std::shared_ptr<ContentCache::Load> ContentCache::start_load(const ContentVersion& version, ChunkRange range,
                                                             bool is_stored, Task<Result<Bytes>> request) {
  auto load = std::make_shared<Load>(loop_);
  load->range = range;
  load->is_stored = is_stored;
  loads_[{version, range.get_file_end()}] = load;
  tasks_.spawn(run_load(version, load, std::move(request)));
  return load;
}

Task<> ContentCache::run_load(ContentVersion version, std::shared_ptr<Load> load,
                              Task<Result<Bytes>> request) {
  const Result<Bytes>& content = load->content.emplace(co_await request);
  if (content && load->is_stored) store_.add_content(version, load->range.get_file_offset(), content->view());
  load->finished.notify_all();
}

Bytes ContentCache::consume_load(const ContentVersion& version, const Load& load, ChunkRange range) {
  store_.record_read(version, range.get_file_offset(), range.get_length());
  // The other readers of a stream that exceeds the store share its loads.
  const bool is_retained = !load.is_stored && store_.get_capacity() != 0;
  if (!is_retained && range.bytes.end == load.range.bytes.end)
    loads_.erase({version, range.get_file_end()});
  return (*load.content)->slice(range.bytes.begin - load.range.bytes.begin, range.get_length());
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
