#include "storage/index/filtered_index.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/common/hash.h"
#include "storage/index/index_keys.h"

namespace shoal::storage {
namespace {

// Keys for each 64-bit word of a filter: when it is new, and when it is due for a rebuild.
constexpr std::uint64_t kInitialKeysPerWord = 4;
constexpr std::uint64_t kFullKeysPerWord = 8;
constexpr std::uint64_t kMinWordCount = 16384;
// The hash has 32 bits for the index of a word.
constexpr std::uint64_t kMaxWordCount = std::uint64_t{1} << 32U;
// A scan keeps the tables that it reads on the disk, even after their compaction.
constexpr std::uint64_t kKeysPerScan = 65536;

// A Bloom filter that sets four bits of one word for each key. Any thread may add or read.
class KeyFilter {
 public:
  KeyFilter(std::uint64_t word_count, KeyFilterStatistics& statistics)
      : words_(word_count), statistics_(statistics) {
    statistics_.byte_count += std::span(words_).size_bytes();
  }
  KeyFilter(const KeyFilter&) = delete;
  KeyFilter& operator=(const KeyFilter&) = delete;
  ~KeyFilter() { statistics_.byte_count -= std::span(words_).size_bytes(); }

  // Returns false if the filter already matched `key`, as it does after an overwrite.
  bool add_key(std::string_view key) {
    const std::uint64_t hash = hash_bytes(key);
    std::atomic<std::uint64_t>& word = words_[get_word_index(hash)];
    if ((get_mask(hash) & ~word.load(std::memory_order_relaxed)) == 0) return false;
    word.fetch_or(get_mask(hash), std::memory_order_relaxed);
    return true;
  }

  [[nodiscard]] bool may_contain(std::string_view key) const {
    const std::uint64_t hash = hash_bytes(key);
    return (get_mask(hash) & ~words_[get_word_index(hash)].load(std::memory_order_relaxed)) == 0;
  }

  [[nodiscard]] std::uint64_t get_word_count() const { return words_.size(); }

 private:
  [[nodiscard]] std::size_t get_word_index(std::uint64_t hash) const {
    return (hash >> 32U) * words_.size() >> 32U;
  }

  static std::uint64_t get_mask(std::uint64_t hash) {
    std::uint64_t mask = 0;
    for (const unsigned shift : {0U, 6U, 12U, 18U}) mask |= std::uint64_t{1} << (hash >> shift & 63U);
    return mask;
  }

  std::vector<std::atomic<std::uint64_t>> words_;
  KeyFilterStatistics& statistics_;
};

// The engine's local keys are rarely read one by one, so the filter leaves them out.
bool is_filtered(std::string_view key) { return key < kFirstLocalKey; }

class FilteredIndex final : public Index {
 public:
  FilteredIndex(std::shared_ptr<Index> index, std::uint64_t estimated_key_count, KeyFilterOptions options)
      : index_(std::move(index)),
        statistics_(std::move(options.statistics)),
        max_word_count_(std::clamp(options.max_bytes / sizeof(std::uint64_t), kMinWordCount, kMaxWordCount)) {
    ++statistics_->loading_count;
    start_build(estimated_key_count);
  }
  FilteredIndex(const FilteredIndex&) = delete;
  FilteredIndex& operator=(const FilteredIndex&) = delete;
  ~FilteredIndex() override {
    builder_ = {};
    set_key_count(0);
    if (!filter_) --statistics_->loading_count;
  }

  Result<std::optional<std::string>> get(std::string_view key) override {
    if (!may_contain(key)) return std::optional<std::string>();
    return index_->get(key);
  }

  Result<std::optional<std::string>> get_cached(std::string_view key) override {
    if (!may_contain(key)) return std::optional<std::string>();
    return index_->get_cached(key);
  }

  [[nodiscard]] std::uint64_t get_miss_count() const override { return index_->get_miss_count(); }

  Status write(std::span<const IndexWrite> batch) override {
    std::unique_lock lock(mutex_);
    SHOAL_TRY(build_status_);
    // The builder may replace filter_ meanwhile.
    const std::shared_ptr<KeyFilter> filter = filter_;
    const std::shared_ptr<KeyFilter> next_filter = next_filter_;
    lock.unlock();
    std::uint64_t new_key_count = 0;
    std::uint64_t removed_key_count = 0;
    for (const IndexWrite& write : batch) {
      if (!is_filtered(write.key)) continue;
      if (!write.value) {
        ++removed_key_count;
        continue;
      }
      if (filter && filter->add_key(write.key)) ++new_key_count;
      if (next_filter) next_filter->add_key(write.key);
    }
    SHOAL_TRY(index_->write(batch));
    lock.lock();
    set_key_count(key_count_ + new_key_count);
    removed_key_count_ += removed_key_count;
    // A key that is written again after its removal counts as new only once.
    const std::uint64_t live_key_count =
        std::max(scanned_key_count_, key_count_ - std::min(key_count_, removed_key_count_));
    const bool is_rebuild_due = filter_ && !next_filter_ && key_count_ > max_key_count_;
    lock.unlock();
    if (is_rebuild_due) start_build(live_key_count);
    return {};
  }

  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return index_->scan(begin, end, visitor);
  }
  Status flush() override { return index_->flush(); }
  std::shared_ptr<IndexReader> create_snapshot() override { return index_->create_snapshot(); }
  [[nodiscard]] std::uint64_t estimate_live_bytes() const override { return index_->estimate_live_bytes(); }
  Result<IndexSize> measure_size() override { return index_->measure_size(); }
  Status start_tombstone_compaction() override { return index_->start_tombstone_compaction(); }
  std::vector<std::string> list_files() override { return index_->list_files(); }
  Result<std::uint64_t> verify_file(const std::string& path) override { return index_->verify_file(path); }

 private:
  bool may_contain(std::string_view key) {
    if (!is_filtered(key)) return true;
    const std::scoped_lock lock(mutex_);
    return !filter_ || filter_->may_contain(key);
  }

  // No write may be in progress. A key is then either in the index before the scan, or added by its write.
  void start_build(std::uint64_t estimated_key_count) {
    const auto filter = std::make_shared<KeyFilter>(
        std::clamp(estimated_key_count / kInitialKeysPerWord, kMinWordCount, max_word_count_), *statistics_);
    {
      const std::scoped_lock lock(mutex_);
      next_filter_ = filter;
    }
    builder_ = std::jthread([this, filter](const std::stop_token& token) { build_filter(*filter, token); });
  }

  void build_filter(KeyFilter& filter, const std::stop_token& token) {
    std::uint64_t key_count = 0;
    Status status;
    for (std::optional<std::string> next_key = ""; next_key && status;) {
      if (token.stop_requested()) return;
      const std::string first_key = *std::exchange(next_key, std::nullopt);
      const std::uint64_t end_count = key_count + kKeysPerScan;
      const auto add_key = [&](std::string_view key, std::string_view /*value*/) {
        if (key_count == end_count) {
          next_key = key;
          return false;
        }
        filter.add_key(key);
        ++key_count;
        return true;
      };
      // A snapshot's scan does not evict the block cache.
      status = index_->create_snapshot()->scan(first_key, kFirstLocalKey, add_key);
    }
    finish_build(std::move(status), key_count);
  }

  void finish_build(Status status, std::uint64_t key_count) {
    std::shared_ptr<KeyFilter> previous_filter;  // Freed without the lock.
    const std::scoped_lock lock(mutex_);
    build_status_ = std::move(status);
    if (!build_status_) return;
    previous_filter = std::exchange(filter_, std::exchange(next_filter_, nullptr));
    set_key_count(key_count);
    scanned_key_count_ = key_count;
    removed_key_count_ = 0;
    max_key_count_ = filter_->get_word_count() * kFullKeysPerWord;
    // A filter of the maximum size may be full when it is new. Its rebuild only drops the removed keys.
    if (filter_->get_word_count() == max_word_count_)
      max_key_count_ = std::max(max_key_count_, 2 * key_count);
    if (!previous_filter) --statistics_->loading_count;
  }

  void set_key_count(std::uint64_t key_count) {
    statistics_->key_count += key_count - std::exchange(key_count_, key_count);
  }

  const std::shared_ptr<Index> index_;
  const std::shared_ptr<KeyFilterStatistics> statistics_;
  const std::uint64_t max_word_count_;
  std::mutex mutex_;                        // Guards the rest, except builder_.
  std::shared_ptr<KeyFilter> filter_;       // Holds every key of the index. Null until the first build ends.
  std::shared_ptr<KeyFilter> next_filter_;  // Null unless a build has started and not succeeded.
  std::uint64_t key_count_ = 0;             // Of filter_.
  std::uint64_t max_key_count_ = 0;         // A greater key_count_ starts a rebuild.
  std::uint64_t scanned_key_count_ = 0;     // By the last build.
  std::uint64_t removed_key_count_ = 0;     // Since then.
  Status build_status_;
  std::jthread builder_;
};

}  // namespace

std::shared_ptr<Index> create_filtered_index(std::shared_ptr<Index> index, std::uint64_t estimated_key_count,
                                             KeyFilterOptions options) {
  return std::make_shared<FilteredIndex>(std::move(index), estimated_key_count, std::move(options));
}

}  // namespace shoal::storage
