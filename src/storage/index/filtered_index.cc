#include "storage/index/filtered_index.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/common/hash.h"
#include "storage/index/index_keys.h"

namespace shoal::storage {
namespace {

// Keys for each 64-bit word of a filter: when it is new, when it is due for a rebuild, and when it is
// useless.
constexpr std::uint64_t kInitialKeysPerWord = 1;
constexpr std::uint64_t kFullKeysPerWord = 8;
constexpr std::uint64_t kMaxKeysPerWord = 16;
constexpr std::uint64_t kMinWordCount = 1024;
// The first filter has this fraction of the maximum size, so that two rebuilds reach that size.
constexpr std::uint64_t kFirstFilterDivisor = 64;
constexpr std::size_t kScannedKeysPerWrittenKey = 8;
constexpr std::size_t kMaxScannedKeyCount = 65536;  // For each batch.

// A Bloom filter that sets four bits of one word for each key. One thread adds while others read.
class KeyFilter {
 public:
  explicit KeyFilter(std::uint64_t word_count) : words_(word_count) {}

  void add_key(std::string_view key) {
    const std::uint64_t hash = hash_bytes(key);
    std::atomic<std::uint64_t>& word = words_[get_word_index(hash)];
    const std::uint64_t bits = word.load(std::memory_order_relaxed);
    if ((bits | get_mask(hash)) == bits) return;
    word.store(bits | get_mask(hash), std::memory_order_relaxed);
    ++key_count_;
  }

  [[nodiscard]] bool may_contain(std::string_view key) const {
    const std::uint64_t hash = hash_bytes(key);
    return (get_mask(hash) & ~words_[get_word_index(hash)].load(std::memory_order_relaxed)) == 0;
  }

  [[nodiscard]] std::uint64_t get_word_count() const { return words_.size(); }
  // Approximate: a key that was already a false positive is not counted.
  [[nodiscard]] std::uint64_t get_key_count() const { return key_count_; }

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
  std::uint64_t key_count_ = 0;
};

// The engine's local keys are rarely read one by one, so the filter leaves them out.
bool is_filtered(std::string_view key) { return key < kFirstLocalKey; }

class FilteredIndex final : public Index {
 public:
  FilteredIndex(std::shared_ptr<Index> index, std::uint64_t max_filter_bytes)
      : index_(std::move(index)),
        max_word_count_(std::max(kMinWordCount, max_filter_bytes / sizeof(std::uint64_t))) {
    start_rebuild(max_word_count_ / kFirstFilterDivisor * kInitialKeysPerWord);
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
    for (const IndexWrite& write : batch) {
      if (!write.value || !is_filtered(write.key)) continue;
      if (filter_) filter_->add_key(write.key);
      if (next_filter_) next_filter_->add_key(write.key);
    }
    SHOAL_TRY(index_->write(batch));
    if (filter_ && !next_filter_ && filter_->get_key_count() > filter_->get_word_count() * kFullKeysPerWord) {
      written_key_count_ += batch.size();
      // A filter of the maximum size may be full when it is new. It then waits for as many writes as its
      // rebuild reads.
      if (filter_->get_word_count() < max_word_count_ || written_key_count_ > scanned_key_count_) {
        start_rebuild(filter_->get_key_count());
      }
    }
    return next_filter_
               ? continue_rebuild(std::min(kMaxScannedKeyCount, batch.size() * kScannedKeysPerWrittenKey))
               : Status();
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

  void start_rebuild(std::uint64_t expected_key_count) {
    next_filter_ = std::make_unique<KeyFilter>(
        std::clamp(expected_key_count / kInitialKeysPerWord, kMinWordCount, max_word_count_));
    next_scan_key_.clear();
    scanned_key_count_ = 0;
    written_key_count_ = 0;
  }

  Status continue_rebuild(std::size_t max_key_count) {
    const std::uint64_t end_count = scanned_key_count_ + max_key_count;
    bool is_complete = true;
    const std::string first_key = next_scan_key_;
    // A snapshot's scan does not evict the block cache.
    SHOAL_TRY(index_->create_snapshot()->scan(first_key, kFirstLocalKey,
                                              [&](std::string_view key, std::string_view) {
                                                if (scanned_key_count_ == end_count) {
                                                  next_scan_key_ = key;
                                                  is_complete = false;
                                                  return false;
                                                }
                                                next_filter_->add_key(key);
                                                ++scanned_key_count_;
                                                return true;
                                              }));
    if (scanned_key_count_ > max_word_count_ * kMaxKeysPerWord) {
      next_filter_.reset();
      install_next_filter();
    } else if (scanned_key_count_ > next_filter_->get_word_count() * kMaxKeysPerWord) {
      start_rebuild(scanned_key_count_);
    } else if (is_complete) {
      install_next_filter();
    }
    return {};
  }

  void install_next_filter() {
    {
      const std::scoped_lock lock(mutex_);
      filter_.swap(next_filter_);
    }
    next_filter_.reset();
  }

  std::shared_ptr<Index> index_;
  const std::uint64_t max_word_count_;
  std::mutex mutex_;                   // Orders the writer's replacement of filter_ with readers.
  std::unique_ptr<KeyFilter> filter_;  // Holds every key of the index. Null while there is no such filter.
  // Only the writer uses the rest. next_filter_ holds every key before next_scan_key_.
  std::unique_ptr<KeyFilter> next_filter_;
  std::string next_scan_key_;
  std::uint64_t scanned_key_count_ = 0;
  std::uint64_t written_key_count_ = 0;  // Since filter_ became full.
};

}  // namespace

std::shared_ptr<Index> create_filtered_index(std::shared_ptr<Index> index, std::uint64_t max_filter_bytes) {
  return std::make_shared<FilteredIndex>(std::move(index), max_filter_bytes);
}

}  // namespace shoal::storage
