// The engine on the real event loop, disk and RocksDB.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include <fstream>
#include <set>

#include "base/runtime/async.h"
#include "base/runtime/local_disk.h"
#include "base/runtime/local_file.h"
#include "engine_fixture.h"
#include "storage/index/rocksdb_index.h"
#include "support/temporary_directory.h"

namespace shoal::storage {
namespace {

// Reads at low offsets fail with EIO, because those addresses are not mapped.
constexpr const char* kUnreadablePath = "/proc/self/mem";

FileDescriptor open_unreadable_file() {
  return FileDescriptor(::open(kUnreadablePath, O_RDONLY | O_CLOEXEC));
}

void make_open_tables_unreadable() {
  const FileDescriptor unreadable_file = open_unreadable_file();
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored;
    if (read_symlink(entry.path(), ignored).extension() == ".sst")
      ::dup2(unreadable_file.get(), std::stoi(entry.path().filename()));
  }
}

class LocalEngineTest : public testing::Test {
 protected:
  LocalEngineTest() { restart(); }

  void restart(const StorageOptions& options = make_small_options()) {
    engine_.reset();
    disk_.reset();
    disk_ = *LocalDisk::open(loop_, directory_.get_path());
    engine_ = *open_storage_engine(loop_, *disk_, *index_factory_, options);
    engine_->set_callbacks({.on_fatal_error = [this](const Error& error) { fatal_error_ = error; }});
  }

  Task<bool> wait_for_condition(absl::FunctionRef<bool()> condition) {
    for (const MonotonicTime deadline = loop_.now() + 60s; !condition() && loop_.now() < deadline;)
      co_await sleep_for(loop_, 1ms);
    co_return condition();
  }

  void commit(const Operations& operations) {
    const LogEntryPointer entry = make_entry(engine_->get_last_index() + 1, 1, operations);
    engine_->append(entry);
    engine_->request_sync();
    ASSERT_TRUE(loop_.run_until_complete(
        wait_for_condition([&] { return engine_->get_durable_index() == entry->index; })));
    apply_entry(*engine_, *entry);
    engine_->set_retention_index(entry->index + 1);
    apply_to_model(model_, operations);
  }

  void commit_mixed_keys() {
    simulator::Random random(1);
    for (int index = 0; index < 60; ++index) {
      commit({{fmt::format("B{}", index), generate_content(random, index % 3 == 0 ? 100'000 : 3000)},
              {fmt::format("key{}", index), generate_content(random, 500)},
              {fmt::format("B{}", index / 2), std::nullopt}});
    }
  }

  Task<KeyValues> replay_and_read_state() {
    while (engine_->get_applied_position().index < engine_->get_last_index()) {
      const auto entries = co_await engine_->read_entries(engine_->get_applied_position().index + 1, kMiB);
      for (const LogEntryPointer& entry : *entries) apply_entry(*engine_, *entry);
    }
    co_return co_await read_state(*engine_);
  }

  void stop_cleanly() {
    ASSERT_TRUE(loop_.run_until_complete(engine_->flush_applied_state()));
    engine_.reset();
    disk_.reset();
  }

  // A new factory has an empty block cache, so the next lookup reads a table.
  void restart_with_empty_caches() {
    stop_cleanly();
    index_factory_ = create_index_factory();
    restart();
  }

  [[nodiscard]] std::unique_ptr<IndexFactory> create_index_factory() const {
    return create_rocksdb_index_factory(directory_.get_path(), 4 * kMiB);
  }

  // Of the first generation.
  [[nodiscard]] std::set<std::filesystem::path> list_tables() const {
    std::set<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path() / "index-1")) {
      if (entry.path().extension() == ".sst") paths.insert(entry.path());
    }
    return paths;
  }

  void flip_bit_in_each_table() {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_.get_path())) {
      if (entry.path().extension() != ".sst") continue;
      std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
      const int byte = file.seekg(10).get();
      file.seekp(10).put(static_cast<char>(byte ^ 1));
    }
  }

  TemporaryDirectory directory_;
  EpollEventLoop loop_;
  std::unique_ptr<IndexFactory> index_factory_ = create_index_factory();
  std::unique_ptr<LocalDisk> disk_;
  std::unique_ptr<StorageEngine> engine_;
  KeyValues model_;
  std::optional<Error> fatal_error_;
};

TEST_F(LocalEngineTest, FreesSpaceAndRecovers) {
  commit_mixed_keys();
  EXPECT_TRUE(loop_.run_until_complete(wait_for_condition([this] {
    const StorageStatistics statistics = engine_->get_statistics();
    return statistics.segment_bytes < statistics.blob_bytes + 700 * kKiB;
  })));
  restart();
  EXPECT_FALSE(engine_->get_recovery_report().has_data_loss);
  EXPECT_TRUE(loop_.run_until_complete(replay_and_read_state()) == model_);
}

TEST_F(LocalEngineTest, InstallsItsOwnCheckpointAndRemovesTheOldIndex) {
  commit_mixed_keys();
  std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  const std::uint64_t digest = *loop_.run_until_complete(checkpoint->compute_digest());
  const auto installer = *loop_.run_until_complete(engine_->create_installer());
  ASSERT_TRUE(loop_.run_until_complete(transfer_checkpoint(*checkpoint, *installer)));
  ASSERT_TRUE(loop_.run_until_complete(installer->commit(checkpoint->get_position())));
  checkpoint.reset();
  EXPECT_TRUE(loop_.run_until_complete(
      wait_for_condition([this] { return !exists(directory_.get_path() / "index-1"); })));
  EXPECT_EQ(*loop_.run_until_complete(engine_->create_checkpoint()->compute_digest()), digest);
  EXPECT_TRUE(loop_.run_until_complete(replay_and_read_state()) == model_);
}

TEST_F(LocalEngineTest, FindsAKeyThatIsWrittenAmongTombstones) {
  Operations operations;
  for (int index = 0; index < 3000; ++index) operations.push_back({fmt::format("key{}", index), "value"});
  commit(operations);
  for (Operation& operation : operations) operation.value.reset();
  commit(operations);
  for (const std::string key : {"key7", "key3", "key5"}) {
    EXPECT_TRUE(loop_.run_until_complete(read_state(*engine_)) == model_);
    commit({{key, "again"}});
  }
  EXPECT_EQ(loop_.run_until_complete(read_state(*engine_)).size(), 3U);
}

// An expected failure: docs/known-issues.md lists the stall after a mass removal.
TEST_F(LocalEngineTest, FirstScanPassesEveryTombstoneOnTheEventLoop) {
  constexpr std::uint64_t kKeyCount = 3000;
  Operations operations;
  for (std::uint64_t index = 0; index < kKeyCount; ++index)
    operations.push_back({fmt::format("key{}", index), "value"});
  commit(operations);
  ASSERT_TRUE(loop_.run_until_complete(engine_->flush_applied_state()));
  // No compaction drops the tombstones while it exists.
  const std::unique_ptr<Checkpoint> checkpoint = engine_->create_checkpoint();
  for (Operation& operation : operations) operation.value.reset();
  commit(operations);
  ASSERT_TRUE(loop_.run_until_complete(engine_->flush_applied_state()));
  rocksdb::get_perf_context()->Reset();
  ASSERT_TRUE(engine_->scan("key", "kez", [](std::string_view, std::string_view) { return false; }));
  const std::uint64_t tombstone_count = rocksdb::get_perf_context()->internal_delete_skipped_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(tombstone_count, kKeyCount), "tombstone_count");
}

TEST(LocalFileTest, ReportsAnUnreadableBlockAsCorruption) {
  std::string block(kDiskBlockSize, '\0');
  EXPECT_EQ(LocalFile(open_unreadable_file(), kUnreadablePath).read(0, block).code(), ErrorCode::kCorruption);
}

TEST_F(LocalEngineTest, KeepsItsStateAfterATransientReadError) {
  commit_mixed_keys();
  restart_with_empty_caches();
  make_open_tables_unreadable();
  static_cast<void>(engine_->find("key30"));
  EXPECT_TRUE(fatal_error_);
  restart();
  EXPECT_FALSE(engine_->get_recovery_report().has_data_loss);
  EXPECT_TRUE(loop_.run_until_complete(replay_and_read_state()) == model_);
}

TEST_F(LocalEngineTest, RestartsEmptyIfCurrentNamesAMissingManifest) {
  commit_mixed_keys();
  stop_cleanly();
  std::ofstream(directory_.get_path() / "index-1/CURRENT") << "MANIFEST-999999\n";
  restart();
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
}

TEST_F(LocalEngineTest, KeepsTheTablesIfCurrentIsMissing) {
  commit_mixed_keys();
  stop_cleanly();
  const std::set<std::filesystem::path> paths = list_tables();
  ASSERT_FALSE(paths.empty());
  remove(directory_.get_path() / "index-1/CURRENT");
  restart();
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
  EXPECT_EQ(list_tables(), paths);
}

TEST_F(LocalEngineTest, ScrubFindsDamageThatTheBlockCacheHides) {
  // Without maintenance there are too few tables for a compaction, which would replace the damaged ones.
  StorageOptions options = make_small_options();
  options.reclaim_interval = 1h;
  restart(options);
  commit({{"key", "value"}});
  stop_cleanly();
  restart(options);
  ASSERT_TRUE(loop_.run_until_complete(read_state(*engine_)) == model_);
  ASSERT_TRUE(loop_.run_until_complete(engine_->scrub()));
  flip_bit_in_each_table();
  EXPECT_FALSE(loop_.run_until_complete(engine_->scrub()));
  EXPECT_TRUE(fatal_error_);
}

TEST_F(LocalEngineTest, VerificationCoversEveryBlockOfATable) {
  constexpr std::size_t kFooterSize = 53;  // It has padding.
  const std::shared_ptr<Index> index = *index_factory_->open_index("verified");
  for (int key_index = 0; key_index < 8000; ++key_index) {
    const std::string key = std::to_string(key_index);
    ASSERT_TRUE(index->write(std::array{IndexWrite{key, ""}}));
  }
  ASSERT_TRUE(index->flush());
  const std::string path = index->list_files().at(0);
  const auto flip_bit = [&path](std::streamoff offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ 1));
  };
  const auto end_offset = static_cast<std::streamoff>(*index->verify_file(path) - kFooterSize);
  // The filter and the block index follow the data.
  for (std::streamoff offset = 0; offset < end_offset;
       offset += std::max<std::streamoff>((end_offset - offset) / 40, 20)) {
    flip_bit(offset);
    EXPECT_EQ(index->verify_file(path).code(), ErrorCode::kCorruption)
        << "offset=" << offset << " end_offset=" << end_offset;
    flip_bit(offset);
  }
  EXPECT_TRUE(index->verify_file(path));
}

TEST_F(LocalEngineTest, AnIndexFromBeforeACleaningPassCountsAsDamaged) {
  const std::filesystem::path index_path = directory_.get_path() / "index-1";
  const TemporaryDirectory old_index;
  commit_mixed_keys();
  stop_cleanly();
  copy(index_path, old_index.get_path());
  restart();
  // The removals of bulk blobs punch holes, and the log that follows the old index stays complete.
  const std::uint64_t segment_bytes = engine_->get_statistics().segment_bytes;
  commit({{"B33", std::nullopt}, {"B36", std::nullopt}, {"B39", std::nullopt}});
  const std::uint64_t flush_count = engine_->get_statistics().index_flush_count;
  ASSERT_TRUE(loop_.run_until_complete(wait_for_condition([&] {
    const StorageStatistics statistics = engine_->get_statistics();
    return statistics.index_flush_count > flush_count && statistics.segment_bytes < segment_bytes;
  })));
  stop_cleanly();
  remove_all(index_path);
  copy(old_index.get_path(), index_path);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart();
    EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
    EXPECT_EQ(engine_->get_applied_position().index, 0U);
  }
}

TEST_F(LocalEngineTest, StopsOnAnUnreadableTableAndRestartsEmpty) {
  commit_mixed_keys();
  restart_with_empty_caches();
  make_open_tables_unreadable();
  static_cast<void>(engine_->find("key30"));
  EXPECT_TRUE(fatal_error_);
  engine_.reset();
  disk_.reset();
  for (const std::filesystem::path& path : list_tables()) {
    remove(path);
    create_symlink(kUnreadablePath, path);
  }
  restart();
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
  EXPECT_EQ(engine_->get_last_index(), 0U);
}

TEST_F(LocalEngineTest, DetectsADamagedIndexTable) {
  commit_mixed_keys();
  ASSERT_TRUE(loop_.run_until_complete(engine_->flush_applied_state()));
  engine_.reset();
  disk_.reset();
  flip_bit_in_each_table();
  restart();
  if (!engine_->get_recovery_report().has_data_loss) {
    EXPECT_FALSE(loop_.run_until_complete(engine_->scrub()));
    EXPECT_TRUE(fatal_error_);
    restart();
  }
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
  EXPECT_EQ(engine_->get_last_index(), 0U);
}

}  // namespace
}  // namespace shoal::storage
