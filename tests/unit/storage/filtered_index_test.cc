#include "storage/index/filtered_index.h"

#include <gtest/gtest.h>

#include <map>
#include <mutex>
#include <semaphore>
#include <thread>

namespace shoal::storage {
namespace {

// Thread-safe, unlike SimulatedIndex. The scan of a snapshot waits for one of scan_permits.
class MapIndex final : public Index, public std::enable_shared_from_this<MapIndex> {
 public:
  Result<std::optional<std::string>> get(std::string_view key) override {
    const std::scoped_lock lock(mutex_);
    ++read_count;
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? std::optional<std::string>() : entry->second;
  }

  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    source_->scan_permits.acquire();
    if (source_->fails_scans) return ErrorCode::kCorruption;
    auto entry = entries_.lower_bound(begin);
    while (entry != entries_.end() && entry->first < end && visitor(entry->first, entry->second)) ++entry;
    return {};
  }

  Status write(std::span<const IndexWrite> batch) override {
    const std::scoped_lock lock(mutex_);
    for (const IndexWrite& write : batch) {
      entries_.erase(std::string(write.key));
      if (write.value) entries_.emplace(write.key, *write.value);
    }
    return {};
  }

  Status flush() override { return {}; }

  std::shared_ptr<IndexReader> create_snapshot() override {
    const std::scoped_lock lock(mutex_);
    auto snapshot = std::make_shared<MapIndex>();
    snapshot->entries_ = entries_;
    snapshot->source_ = shared_from_this();
    ++snapshot_count;
    return snapshot;
  }

  std::counting_semaphore<> scan_permits{0};
  std::atomic<bool> fails_scans = false;
  std::atomic<int> read_count = 0;
  std::atomic<int> snapshot_count = 0;

 private:
  std::mutex mutex_;
  std::map<std::string, std::string, std::less<>> entries_;
  std::shared_ptr<MapIndex> source_;
};

class FilteredIndexTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMinFilterBytes = 128 * kKiB;

  void TearDown() override { allow_scans(); }

  void allow_scans() { base_->scan_permits.release(1000); }
  void open_index(std::uint64_t estimated_key_count) {
    index_ = create_filtered_index(base_, estimated_key_count, options_);
  }

  static Status write_keys(Index& index, int begin, int end,
                           std::optional<std::string_view> value = "value") {
    std::vector<std::string> keys;
    for (int number = begin; number < end; ++number) keys.push_back(std::to_string(number));
    std::vector<IndexWrite> batch;
    batch.reserve(keys.size());
    for (const std::string& key : keys) batch.push_back({key, value});
    return index.write(batch);
  }

  void expect_keys(int begin, int end) {
    for (int number = begin; number < end; ++number)
      ASSERT_EQ(*index_->get(std::to_string(number)), "value") << number;
  }

  // Of 1000 reads of absent keys.
  int count_unfiltered_misses() {
    base_->read_count = 0;
    for (int number = 0; number < 1000; ++number) EXPECT_FALSE(*index_->get(fmt::format("absent{}", number)));
    return base_->read_count;
  }

  static bool wait_until(absl::FunctionRef<bool()> condition) {
    for (int attempt_count = 0; attempt_count < 60'000; ++attempt_count) {
      if (condition()) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  }

  bool wait_until_loaded() {
    return wait_until([this] { return statistics_.loading_count == 0; });
  }

  std::shared_ptr<MapIndex> base_ = std::make_shared<MapIndex>();
  KeyFilterOptions options_;
  const KeyFilterStatistics& statistics_ = *options_.statistics;
  std::shared_ptr<Index> index_;
};

TEST_F(FilteredIndexTest, LoadsTheFilterWithoutAWrite) {
  ASSERT_TRUE(write_keys(*base_, 0, 150'000));
  open_index(150'000);
  EXPECT_EQ(statistics_.loading_count, 1U);
  EXPECT_EQ(count_unfiltered_misses(), 1000);
  allow_scans();
  ASSERT_TRUE(wait_until_loaded());
  expect_keys(0, 150'000);
  EXPECT_LT(count_unfiltered_misses(), 20);
  EXPECT_EQ(statistics_.key_count, 150'000U);
  EXPECT_EQ(statistics_.byte_count, 300'000U);
  index_.reset();
  EXPECT_EQ(statistics_.key_count + statistics_.byte_count + statistics_.loading_count, 0U);
}

TEST_F(FilteredIndexTest, FindsTheKeysThatAreWrittenAfterTheSnapshotOfEachBuild) {
  open_index(0);
  ASSERT_TRUE(wait_until([this] { return base_->snapshot_count == 1; }));
  ASSERT_TRUE(write_keys(*index_, 0, 1000));
  base_->scan_permits.release();
  ASSERT_TRUE(wait_until_loaded());
  expect_keys(0, 1000);

  ASSERT_TRUE(write_keys(*index_, 1000, 200'000));
  ASSERT_TRUE(wait_until([this] { return base_->snapshot_count == 2; }));
  ASSERT_TRUE(write_keys(*index_, 200'000, 210'000));
  expect_keys(0, 210'000);
  const std::uint64_t byte_count = statistics_.byte_count;
  allow_scans();
  ASSERT_TRUE(wait_until([&] { return statistics_.byte_count == byte_count - kMinFilterBytes; }));
  expect_keys(0, 210'000);
  EXPECT_LT(count_unfiltered_misses(), 20);
}

TEST_F(FilteredIndexTest, GrowsAFilterWhoseEstimateWasTooLow) {
  ASSERT_TRUE(write_keys(*base_, 0, 300'000));
  allow_scans();
  open_index(0);
  ASSERT_TRUE(wait_until_loaded());
  EXPECT_GT(count_unfiltered_misses(), 100);
  ASSERT_TRUE(write_keys(*index_, 0, 1));
  EXPECT_TRUE(wait_until([this] { return count_unfiltered_misses() < 20; }));
}

TEST_F(FilteredIndexTest, KeepsAnOverfullFilterAtItsLimitWithoutRebuildingIt) {
  ASSERT_TRUE(write_keys(*base_, 0, 300'000));
  options_.max_bytes = kMinFilterBytes;
  allow_scans();
  open_index(300'000);
  ASSERT_TRUE(wait_until_loaded());
  const int snapshot_count = base_->snapshot_count;
  ASSERT_TRUE(write_keys(*index_, 300'000, 310'000));
  EXPECT_EQ(statistics_.byte_count, kMinFilterBytes);
  expect_keys(0, 310'000);
  EXPECT_LT(count_unfiltered_misses(), 400);
  EXPECT_EQ(base_->snapshot_count, snapshot_count);
}

TEST_F(FilteredIndexTest, DoesNotGrowWithRemovedKeys) {
  allow_scans();
  open_index(0);
  ASSERT_TRUE(wait_until_loaded());
  for (int begin = 0; begin < 1'000'000; begin += 10'000) {
    ASSERT_TRUE(write_keys(*index_, begin, begin + 10'000));
    ASSERT_TRUE(write_keys(*index_, begin, begin + 10'000, std::nullopt));
    ASSERT_TRUE(wait_until([this] { return statistics_.byte_count < 3 * kMinFilterBytes; }));
  }
}

TEST_F(FilteredIndexTest, UsesNoFilterAfterAFailedScanAndReportsTheError) {
  ASSERT_TRUE(write_keys(*base_, 0, 1000));
  base_->fails_scans = true;
  allow_scans();
  open_index(1000);
  EXPECT_TRUE(wait_until([this] { return write_keys(*index_, 0, 1).code() == ErrorCode::kCorruption; }));
  expect_keys(0, 1000);
}

}  // namespace
}  // namespace shoal::storage
