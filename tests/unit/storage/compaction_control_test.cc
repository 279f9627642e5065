#include "storage/index/compaction_control.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/common/units.h"
#include "storage/index/rocksdb_index.h"
#include "storage/space/ballast_file_system.h"
#include "support/temporary_directory.h"

namespace shoal::storage {
namespace {

TEST(CompactionControlTest, FreesLargeValuesOfASmallFractionOfTheKeys) {
  const TemporaryDirectory directory;
  const auto factory = create_rocksdb_index_factory(directory.get_path(), 64 * kMiB);
  const std::shared_ptr<Index> index = *factory->open_index("index");
  const auto write_table = [&](int key_count, std::optional<std::string_view> value) {
    for (int key_index = 0; key_index < key_count; ++key_index) {
      const std::string key = fmt::format("key{}", key_index);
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

// A database with three tables of 1 MiB that hold the same keys.
class CompactionSpaceTest : public testing::Test {
 protected:
  void SetUp() override {
    options_.env = &env_;
    options_.create_if_missing = true;
    options_.disable_auto_compactions = true;
    options_.compression = rocksdb::kNoCompression;
    control_ = CompactionControl::add_to_options(options_, kGiB);
    rocksdb::DB* database = nullptr;
    ASSERT_TRUE(
        rocksdb::DB::Open(options_, std::filesystem::path(directory_.get_path()) / "index", &database).ok());
    database_.reset(database);
    for (int table_index = 0; table_index < 3; ++table_index) {
      for (const char* key : {"first", "last"})
        ASSERT_TRUE(database_->Put({}, key, std::string(kMiB / 2, 'v')).ok());
      ASSERT_TRUE(database_->Flush({}).ok());
    }
  }

  std::vector<std::string> list_tables() {
    std::vector<rocksdb::LiveFileMetaData> tables;
    database_->GetLiveFilesMetaData(&tables);
    std::vector<std::string> names;
    std::ranges::transform(tables, std::back_inserter(names), &rocksdb::LiveFileMetaData::name);
    return names;
  }

  TemporaryDirectory directory_;
  FixedFreeSpaceEnv env_;
  rocksdb::Options options_;
  std::shared_ptr<CompactionControl> control_;
  std::unique_ptr<rocksdb::DB> database_;
};

TEST_F(CompactionSpaceTest, RepeatsAFailedCompactionOnceTheLiveDataFits) {
  const auto compact_tables = [&](std::uint64_t free_bytes) {
    env_.free_bytes = free_bytes;
    control_->check_for_failures(*database_);
    return database_->CompactFiles({}, list_tables(), 1);
  };
  rocksdb::Status error = rocksdb::Status::NoSpace();
  control_->OnBackgroundError(rocksdb::BackgroundErrorReason::kCompaction, &error);
  EXPECT_TRUE(compact_tables(kMiB).IsCompactionTooLarge());
  EXPECT_TRUE(compact_tables(2 * kMiB).ok());
}

TEST_F(CompactionSpaceTest, MergesOnlyTheTablesThatFitWithoutTheBallast) {
  ASSERT_TRUE(
      rocksdb::WriteStringToFile(&env_, std::string(kMiB, 'b'), get_ballast_path(database_->GetName())).ok());
  env_.free_bytes = 4 * kMiB;
  ASSERT_TRUE(CompactionControl::merge_newest_tables(*database_).ok());
  EXPECT_EQ(list_tables().size(), 2U);
}

}  // namespace
}  // namespace shoal::storage
