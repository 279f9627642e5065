// Adds record checksums to an index of the formats 1 to 4, while the replica serves.
//
// The stored records before a cursor key have checksums, and the others have none. Each step rewrites the
// next records and advances the cursor in one atomic batch, so a crash repeats only unflushed steps. Every
// record that passes through this class has a checksum: it is removed or computed for the keys from the
// cursor on.
#pragma once

#include <mutex>

#include "storage/engine_context.h"

namespace shoal::storage {

class MigratingIndex final : public Index {
 public:
  // Returns null if every record of `index` has a checksum. Blocks.
  static Result<std::shared_ptr<MigratingIndex>> open(std::shared_ptr<Index> index);
  MigratingIndex(std::shared_ptr<Index> index, const std::string& cursor)
      : index_(std::move(index)), cursor_(cursor), next_cursor_(cursor) {}

  // Rewrites about `max_bytes` of records, and returns true once none is left. It counts as a call of write.
  Result<bool> migrate_batch(std::uint64_t max_bytes);

  Result<std::optional<std::string>> get(std::string_view key) override;
  Result<std::optional<std::string>> get_cached(std::string_view key) override;
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override;
  Status write(std::span<const IndexWrite> batch) override;
  std::shared_ptr<IndexReader> create_snapshot() override;

  [[nodiscard]] std::uint64_t get_miss_count() const override { return index_->get_miss_count(); }
  Status flush() override { return index_->flush(); }
  [[nodiscard]] std::uint64_t estimate_live_bytes() const override { return index_->estimate_live_bytes(); }
  Result<IndexSize> measure_size() override { return index_->measure_size(); }
  Status start_tombstone_compaction() override { return index_->start_tombstone_compaction(); }
  std::vector<std::string> list_files() override { return index_->list_files(); }
  Result<std::uint64_t> verify_file(const std::string& path) override { return index_->verify_file(path); }

 private:
  Result<std::optional<std::string>> read_record(std::string_view key, bool may_block);
  std::string get_cursor();
  bool is_migrated(std::string_view key);
  bool may_be_migrated(std::string_view key);

  std::shared_ptr<Index> index_;
  std::mutex mutex_;
  // The stored cursor is one of these two. They differ only while a step writes, or after its failure.
  std::string cursor_;
  std::string next_cursor_;
};

// Migrates all of `index` on the background queue. It pauses while space is short.
Task<Status> run_checksum_migration(EngineContext& context, std::shared_ptr<MigratingIndex> index);

}  // namespace shoal::storage
