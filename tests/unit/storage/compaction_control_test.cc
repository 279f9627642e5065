#include "storage/compaction_control.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "common/units.h"
#include "storage/rocksdb_index.h"
#include "support/temporary_directory.h"

namespace shoal::storage {
namespace {

TEST(CompactionControlTest, FreesLargeValuesOfASmallFractionOfTheKeys) {
  const TemporaryDirectory directory;
  const auto factory = create_rocksdb_index_factory(directory.get_path(), 64 * kMiB);
  const std::shared_ptr<Index> index = *factory->open_index("index");
  const auto write_table = [&](int key_count, std::optional<std::string_view> value) {
    for (int key_index = 0; key_index < key_count; ++key_index) {
      const std::string key = std::to_string(key_index);
      const IndexWrite write{key, value};
      ASSERT_TRUE(index->write({&write, 1}));
    }
    ASSERT_TRUE(index->flush());
  };
  const auto compact_until = [&](absl::FunctionRef<bool()> condition) {
    for (int attempt_count = 0; attempt_count < 600 && !condition(); ++attempt_count) {
      EXPECT_TRUE(index->start_tombstone_compaction());
      std::this_thread::sleep_for(100ms);
    }
    return condition();
  };
  // RocksDB merges four tables into the last level.
  for (int table_index = 0; table_index < 3; ++table_index) write_table(5000, "small");
  write_table(40, std::string(50'000, 'v'));
  ASSERT_TRUE(compact_until([&] { return index->list_files().size() == 1; }));

  write_table(40, "small");
  write_table(20, std::nullopt);
  EXPECT_TRUE(compact_until([&] { return index->measure_size()->file_bytes < 500 * kKiB; }));
}

class FixedFreeSpaceEnv final : public rocksdb::EnvWrapper {
 public:
  FixedFreeSpaceEnv() : EnvWrapper(rocksdb::Env::Default()) {}

  rocksdb::Status GetFreeSpace(const std::string& /*path*/, std::uint64_t* result) override {
    *result = free_bytes;
    return {};
  }

  std::atomic<std::uint64_t> free_bytes = 0;
};

TEST(CompactionControlTest, RepeatsAFailedCompactionOnceTheLiveDataFits) {
  const TemporaryDirectory directory;
  FixedFreeSpaceEnv env;
  rocksdb::Options options;
  options.env = &env;
  options.create_if_missing = true;
  options.disable_auto_compactions = true;
  options.compression = rocksdb::kNoCompression;
  const auto control = CompactionControl::add_to_options(options, kGiB);
  rocksdb::DB* opened_database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.get_path(), &opened_database).ok());
  const std::unique_ptr<rocksdb::DB> database(opened_database);
  for (int table_index = 0; table_index < 3; ++table_index) {
    for (const char* key : {"first", "last"})
      ASSERT_TRUE(database->Put({}, key, std::string(kMiB / 2, 'v')).ok());
    ASSERT_TRUE(database->Flush({}).ok());
  }
  std::vector<rocksdb::LiveFileMetaData> tables;
  database->GetLiveFilesMetaData(&tables);
  const auto compact_tables = [&](std::uint64_t free_bytes) {
    env.free_bytes = free_bytes;
    control->check_for_failures(*database);
    return database->CompactFiles({}, {tables.at(0).name, tables.at(1).name, tables.at(2).name}, 1);
  };

  rocksdb::Status error = rocksdb::Status::NoSpace();
  control->OnBackgroundError(rocksdb::BackgroundErrorReason::kCompaction, &error);
  EXPECT_TRUE(compact_tables(kMiB).IsCompactionTooLarge());
  EXPECT_TRUE(compact_tables(2 * kMiB).ok());
}

}  // namespace
}  // namespace shoal::storage
