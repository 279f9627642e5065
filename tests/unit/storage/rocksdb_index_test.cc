#include "storage/rocksdb_index.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <map>

#include "common/units.h"
#include "support/temporary_directory.h"

namespace shoal {
namespace {

using Rows = std::map<std::string, std::string>;
using Writes = std::map<std::string, std::optional<std::string>>;

// Large enough to bypass the memtable.
Writes make_large_batch(const std::string& value) {
  Writes writes;
  for (int index = 0; index < 20'000; ++index) writes[fmt::format("key{}", index)] = value;
  return writes;
}

Rows read_rows(IndexReader& reader) {
  Rows rows;
  EXPECT_TRUE(reader.scan("", "z", [&](std::string_view key, std::string_view value) {
    return rows.emplace(key, value).second;
  }));
  return rows;
}

class RocksDbIndexTest : public testing::Test {
 protected:
  void write_batch(const Writes& writes) {
    std::vector<IndexWrite> batch;
    for (const auto& [key, value] : writes) {
      batch.push_back({key, value});
      model_.erase(key);
      if (value) model_[key] = *value;
    }
    ASSERT_TRUE(index_->write(batch));
  }

  // Drops the memtable, as a crash does.
  void reopen_index() {
    index_.reset();
    index_ = *factory_->open_index("index");
  }

  TemporaryDirectory directory_;
  std::unique_ptr<IndexFactory> factory_ = create_rocksdb_index_factory(directory_.get_path(), 64 * kMiB);
  std::shared_ptr<Index> index_ = *factory_->open_index("index");
  Rows model_;
};

TEST_F(RocksDbIndexTest, OrdersLargeAndSmallBatchesAndKeepsSnapshots) {
  const std::shared_ptr<IndexReader> empty_snapshot = index_->create_snapshot();
  for (int round = 0; round < 10; ++round) {
    const Rows previous_rows = model_;
    const std::shared_ptr<IndexReader> snapshot = index_->create_snapshot();
    Writes writes = make_large_batch(std::to_string(round));
    writes["key1"].reset();
    write_batch(writes);
    EXPECT_EQ(*index_->get("key1"), std::nullopt);
    write_batch({{"key1", "small"}, {"key2", std::nullopt}});
    EXPECT_TRUE(read_rows(*index_) == model_);
    EXPECT_TRUE(read_rows(*snapshot) == previous_rows);
  }
  EXPECT_TRUE(read_rows(*empty_snapshot).empty());
}

TEST_F(RocksDbIndexTest, KeepsTheBatchesBeforeADurableLargeBatch) {
  write_batch({{"earlier", "value"}});
  write_batch(make_large_batch("value"));
  reopen_index();
  EXPECT_TRUE(read_rows(*index_) == model_);
}

TEST_F(RocksDbIndexTest, DoesNotWriteThroughALinkThatACrashLeft) {
  write_batch(make_large_batch("first"));
  const std::filesystem::path path = directory_.get_path() / "index";
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (entry.path().extension() == ".sst") create_hard_link(entry.path(), path / "ingested.tmp");
  }
  ASSERT_TRUE(exists(path / "ingested.tmp"));
  Writes writes = make_large_batch("second");
  writes.erase("key5");
  write_batch(writes);
  reopen_index();
  EXPECT_TRUE(read_rows(*index_) == model_);
}

}  // namespace
}  // namespace shoal
