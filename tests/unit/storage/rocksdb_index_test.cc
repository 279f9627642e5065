#include "storage/index/rocksdb_index.h"

#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include <thread>

#include "storage/index/tombstone_collector.h"
#include "support/temporary_directory.h"

namespace shoal::storage {
namespace {

class RocksDbIndexTest : public testing::Test {
 protected:
  static std::string make_key(char kind, int number) { return fmt::format("{}{:08}", kind, number); }

  void write_keys(char kind, int begin, int end, std::optional<std::string_view> value) {
    for (int number = begin; number < end; ++number)
      ASSERT_TRUE(index_->write(std::array{IndexWrite{make_key(kind, number), value}}));
  }

  static bool wait_until(absl::FunctionRef<bool()> condition) {
    for (int attempt_count = 0; attempt_count < 1200; ++attempt_count) {
      if (condition()) return true;
      std::this_thread::sleep_for(50ms);
    }
    return false;
  }

  bool compact_to_table_count(std::size_t table_count) {
    return index_->flush() && wait_until([&] {
             EXPECT_TRUE(index_->start_tombstone_compaction());
             return index_->list_files().size() == table_count;
           });
  }

  // Leaves one table with the kinds B and w, which is too large for the level below level 0.
  void write_old_records() {
    index_ = *factory_->open_index("index");
    const std::string value(200, 'v');
    for (int round = 0; round < 2; ++round) {
      for (int begin = 0; begin < 30'000; begin += 100) {
        for (const char kind : {'B', 'w'}) write_keys(kind, begin, begin + 100, value);
      }
    }
    ASSERT_TRUE(compact_to_table_count(1));
  }

  TemporaryDirectory directory_;
  std::unique_ptr<IndexFactory> factory_ = create_rocksdb_index_factory(directory_.get_path(), 6 * kMiB);
  std::shared_ptr<Index> index_;
};

TEST_F(RocksDbIndexTest, MarksATableOnlyForTombstonesThatAreDenseAmongTheStoredRecords) {
  rocksdb::Options options;
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  rocksdb::DB* opened_database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory_.get_path() / "plain", &opened_database).ok());
  const std::unique_ptr<rocksdb::DB> database(opened_database);
  for (int number = 0; number < 50'000; ++number)
    ASSERT_TRUE(database->Put({}, make_key('i', number), std::string(200, 'v')).ok());
  ASSERT_TRUE(database->Flush({}).ok());
  TombstoneCollectorFactory collectors;
  collectors.set_database(*database);
  // The table has 5,000 tombstones of every `step`-th key, and then `value_count` values.
  const auto is_marked = [&](int level, char kind, int step, int value_count) {
    const std::unique_ptr<rocksdb::TablePropertiesCollector> collector(
        collectors.CreateTablePropertiesCollector({.column_family_id = 0, .level_at_creation = level}));
    for (int index = 0; index < 5000 + value_count; ++index) {
      const rocksdb::EntryType type = index < 5000 ? rocksdb::kEntryDelete : rocksdb::kEntryPut;
      EXPECT_TRUE(collector->AddUserKey(make_key(kind, index * step), "", type, 0, 0).ok());
    }
    return collector->NeedCompact();
  };
  EXPECT_TRUE(is_marked(5, 'i', 1, 20'000));
  EXPECT_FALSE(is_marked(5, 'i', 10, 0));
  EXPECT_FALSE(is_marked(5, '\xFF', 1, 0));
  EXPECT_TRUE(is_marked(0, 'i', 1, 0));
  EXPECT_FALSE(is_marked(0, 'i', 1, 20'000));
}

TEST_F(RocksDbIndexTest, DropsTheTombstonesOfAMassRemovalByItself) {
  ASSERT_NO_FATAL_FAILURE(write_old_records());
  write_keys('w', 0, 10'000, std::nullopt);
  ASSERT_TRUE(index_->flush());
  EXPECT_TRUE(wait_until([this] {
    rocksdb::get_perf_context()->Reset();
    EXPECT_TRUE(index_->scan("w", "x", [](std::string_view, std::string_view) { return false; }));
    return rocksdb::get_perf_context()->internal_delete_skipped_count == 0;
  }));
}

}  // namespace
}  // namespace shoal::storage
