#include "storage/legacy/checksum_migration.h"

#include <atomic>
#include <thread>

#include "engine_test_base.h"
#include "storage/index/index_keys.h"
#include "storage/index/record_checksum.h"
#include "storage/index/rocksdb_index.h"
#include "support/temporary_directory.h"

namespace shoal::storage {
namespace {

KeyValues read_values(const std::shared_ptr<IndexReader>& records) {
  KeyValues values;
  EXPECT_TRUE(create_verifying_reader(records)->scan(
      "", kFirstLocalKey,
      [&](std::string_view key, std::string_view value) { return values.emplace(key, value).second; }));
  return values;
}

void write_without_checksums(Index& index, const KeyValues& values) {
  std::vector<IndexWrite> batch{{kChecksummedIndexKey, std::nullopt}};
  for (const auto& [key, value] : values) batch.push_back({key, value});
  ASSERT_TRUE(index.write(batch) && index.flush());
}

class ChecksumMigrationTest : public EngineTest {
 protected:
  void SetUp() override {
    commit_blobs("B", 20, 1000);
    commit_blobs("Binline", 20, 16);
    commit_blobs("k", 200, 10 * kKiB);
    commit({{"empty", ""}});
    restart_cleanly();
    digest_ = compute_digest();
    write_without_checksums(*get_index(), read_values(get_index()));
    engine_.restart();
  }

  std::shared_ptr<Index> get_index() { return get_image().get_indexes().begin()->second; }
  std::uint64_t compute_digest() {
    return *simulation_.run_task(engine_->create_checkpoint()->compute_digest());
  }
  bool is_complete() { return get_index()->get(kChecksummedIndexKey)->has_value(); }

  std::uint64_t digest_ = 0;
};

TEST_F(ChecksumMigrationTest, StateAndDigestAreTheSameAtEveryStage) {
  int stage_count = 0;
  for (; !is_complete(); ++stage_count) {
    EXPECT_EQ(compute_digest(), digest_);
    EXPECT_TRUE(engine_.read_state() == model_);
    ASSERT_TRUE(to_status((*MigratingIndex::open(get_index()))->migrate_batch(100 * kKiB)) &&
                get_index()->flush());
    engine_.restart();
  }
  EXPECT_GT(stage_count, 10);
  EXPECT_EQ(compute_digest(), digest_);
}

TEST_F(ChecksumMigrationTest, FinishesBesideWritesAndPowerLosses) {
  simulator::Random& random = simulation_.get_random();
  int restart_count = 0;
  for (; !is_complete() && restart_count < 1000; ++restart_count) {
    simulation_.run_for(make_small_options().reclaim_interval + random.generate_duration(0ms, 10ms));
    commit({{fmt::format("k{}", random.generate_below(300)), generate(100)},
            {fmt::format("B{}", random.generate_below(20)), std::nullopt}});
    if (random.generate_bool()) {
      ASSERT_TRUE(simulation_.run_task(engine_->flush_applied_state()));
    }
    engine_.restart();
    ASSERT_TRUE(engine_.read_state() == model_);
    engine_.restart();
  }
  EXPECT_GT(restart_count, 2);
  EXPECT_TRUE(is_complete());
}

TEST_F(ChecksumMigrationTest, DamagedRecordStopsTheEngineAfterTheMigration) {
  simulation_.run_for(10s);
  restart_cleanly();
  std::string record = get_index()->get("k7")->value_or("");
  record.at(0) ^= 1;
  ASSERT_TRUE(get_index()->write(std::array{IndexWrite{"k7", record}}) && get_index()->flush());
  EXPECT_EQ(engine_->find("k7").code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(engine_.get_fatal_error());
  engine_.restart();
  EXPECT_TRUE(engine_->get_recovery_report().has_data_loss);
}

// Calls `before_next_read` once, at the start of a get or a scan.
class InterceptedIndex final : public Index {
 public:
  explicit InterceptedIndex(std::shared_ptr<Index> index) : index_(std::move(index)) {}

  Result<std::optional<std::string>> get(std::string_view key) override { return start_read().get(key); }
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return start_read().scan(begin, end, visitor);
  }
  Result<std::optional<std::string>> get_cached(std::string_view key) override { return get(key); }
  Status write(std::span<const IndexWrite> batch) override { return index_->write(batch); }
  std::shared_ptr<IndexReader> create_snapshot() override { return index_->create_snapshot(); }
  [[nodiscard]] std::uint64_t get_miss_count() const override { return index_->get_miss_count(); }
  Status flush() override { return index_->flush(); }
  [[nodiscard]] std::uint64_t estimate_live_bytes() const override { return index_->estimate_live_bytes(); }
  Result<IndexSize> measure_size() override { return index_->measure_size(); }
  Status start_tombstone_compaction() override { return index_->start_tombstone_compaction(); }
  std::vector<std::string> list_files() override { return index_->list_files(); }
  Result<std::uint64_t> verify_file(const std::string& path) override { return index_->verify_file(path); }

  std::function<void()> before_next_read;

 private:
  Index& start_read() {
    if (before_next_read) std::exchange(before_next_read, nullptr)();
    return *index_;
  }

  std::shared_ptr<Index> index_;
};

TEST(MigratingIndexTest, StepBetweenTheCursorAndTheReadChangesNoValue) {
  const KeyValues values{{"a", "1"}, {"b", "2"}, {"c", "3"}};
  const TemporaryDirectory directory;
  const auto factory = create_rocksdb_index_factory(directory.get_path(), 16 * kMiB);
  const auto stored = std::make_shared<InterceptedIndex>(*factory->open_index("index"));
  write_without_checksums(*stored, values);
  const std::shared_ptr<MigratingIndex> index = *MigratingIndex::open(stored);
  const auto migrate_record = [&] { EXPECT_TRUE(to_status(index->migrate_batch(1))); };
  stored->before_next_read = migrate_record;
  EXPECT_EQ(*create_verifying_reader(index)->get("a"), "1");
  stored->before_next_read = migrate_record;
  EXPECT_EQ(read_values(index), values);
}

TEST(MigratingIndexTest, ReadsThatRaceWithStepsGiveEveryValue) {
  constexpr int kKeyCount = 300;
  KeyValues values;
  for (int number = 0; number < kKeyCount; ++number)
    values[fmt::format("k{}", number)] = std::to_string(number);
  const TemporaryDirectory directory;
  const auto factory = create_rocksdb_index_factory(directory.get_path(), 16 * kMiB);
  const std::shared_ptr<Index> stored = *factory->open_index("index");
  write_without_checksums(*stored, values);
  const std::shared_ptr<MigratingIndex> index = *MigratingIndex::open(stored);
  const std::shared_ptr<IndexReader> reader = create_verifying_reader(index);

  KeyValues scanned_values;
  EXPECT_TRUE(reader->scan("", kFirstLocalKey, [&](std::string_view key, std::string_view value) {
    scanned_values.emplace(key, value);
    return scanned_values.size() > 2 || !*index->migrate_batch(50);
  }));
  EXPECT_EQ(scanned_values, values);

  std::atomic<bool> is_complete = false;
  const std::jthread migration([&] {
    while (!is_complete) is_complete = *index->migrate_batch(1);
  });
  while (!is_complete) {
    for (const auto& [key, value] : values) ASSERT_EQ(*reader->get(key), value);
  }
  EXPECT_EQ(read_values(stored), values);
}

}  // namespace
}  // namespace shoal::storage
