#include "storage/index/tombstone_collector.h"

#include "base/common/units.h"
#include "storage/index/index_keys.h"

namespace shoal::storage {
namespace {

// This many consecutive tombstones are a group. It is dense if its key range holds at most
// kMaxDenseGroupBytes.
constexpr std::uint64_t kGroupSize = 4096;
constexpr std::uint64_t kMaxDenseGroupBytes = kGroupSize * kKiB;

// RocksDB calls it without the database's mutex, and ends those calls before it closes the database.
class TombstoneCollector final : public rocksdb::TablePropertiesCollector {
 public:
  TombstoneCollector(rocksdb::DB* database, bool has_all_kinds)
      : database_(database), has_all_kinds_(has_all_kinds) {}

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence_number*/,
                             std::uint64_t /*file_size*/) override {
    ++entry_count_;
    // A scan of the engine's local keys covers one segment at most.
    if (type != rocksdb::kEntryDelete || key.ToStringView() >= kFirstLocalKey) return {};
    if (tombstone_count_ % kGroupSize == 0) first_group_key_ = key.ToStringView();
    if (++tombstone_count_ % kGroupSize == 0 && is_dense({first_group_key_, key})) dense_count_ += kGroupSize;
    return {};
  }

  // Lease marks and decisions leave a dense group in most flushes.
  [[nodiscard]] bool NeedCompact() const override {
    return dense_count_ > (has_all_kinds_ ? entry_count_ / 2 : 0);
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return {}; }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  [[nodiscard]] const char* Name() const override { return "TombstoneCollector"; }

 private:
  bool is_dense(const rocksdb::Range& range) {
    std::uint64_t byte_count = 0;
    return database_ != nullptr && database_->GetApproximateSizes(&range, 1, &byte_count).ok() &&
           byte_count <= kMaxDenseGroupBytes;
  }

  rocksdb::DB* database_;
  bool has_all_kinds_;
  std::string first_group_key_;
  std::uint64_t entry_count_ = 0;
  std::uint64_t tombstone_count_ = 0;
  std::uint64_t dense_count_ = 0;  // The tombstones of dense groups.
};

}  // namespace

rocksdb::TablePropertiesCollector* TombstoneCollectorFactory::CreateTablePropertiesCollector(
    Context context) {
  return std::make_unique<TombstoneCollector>(database_, /*has_all_kinds=*/context.level_at_creation <= 0)
      .release();
}

}  // namespace shoal::storage
