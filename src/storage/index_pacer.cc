#include "../x/trace.h" //TRACE
#include "storage/index_pacer.h"

#include <absl/strings/numbers.h>
#include <rocksdb/rate_limiter.h>
#include <rocksdb/sst_file_manager.h>

#include <algorithm>

#include "common/units.h"

namespace shoal::storage {
namespace {

constexpr std::uint64_t kMinBytesPerSecond = 8 * kMiB;
constexpr std::int64_t kUnlimitedBytesPerSecond = 64 * kGiB;
// The limit lets a flush and the pending compactions finish in these times.
constexpr Duration kFlushDuration = 1s;
constexpr Duration kCompactionDuration = 8s;
// Compaction starts at 4 tables, and RocksDB delays writes at 20.
constexpr std::uint64_t kMaxLevel0TableCount = 6;
constexpr Duration kRefillPeriod = 10ms;
constexpr std::uint64_t kWriteStepBytes = 128 * kKiB;
constexpr std::uint64_t kDeletionStepBytes = kMiB;
// Tables are deleted at once while those that await deletion exceed this share of all tables.
constexpr double kMaxObsoleteShare = 0.6;

}  // namespace

std::optional<std::uint64_t> compute_index_rate_limit(const IndexBacklog& backlog) {
  if (backlog.memtable_bytes > backlog.memtable_capacity / 2 ||
      backlog.level0_table_count > kMaxLevel0TableCount) {
    return std::nullopt;
  }
  return std::max(kMinBytesPerSecond, backlog.memtable_bytes / (kFlushDuration / 1s) +
                                          backlog.pending_compaction_bytes / (kCompactionDuration / 1s));
}

void add_index_rate_limiters(rocksdb::Options& options) {
  options.bytes_per_sync = kWriteStepBytes;
  options.rate_limiter.reset(rocksdb::NewGenericRateLimiter(kUnlimitedBytesPerSecond, kRefillPeriod / 1us));
  // The thread that deletes starts with the first limit.
  options.sst_file_manager.reset(rocksdb::NewSstFileManager(
      options.env, options.info_log, /*trash_dir=*/"", /*rate_bytes_per_sec=*/0,
      /*delete_existing_trash=*/true, /*status=*/nullptr, kMaxObsoleteShare, kDeletionStepBytes));
}

void update_index_rate_limit(rocksdb::DB& database, const rocksdb::Options& options) {
  if (KNOB(NOPACE, 0)) return; //TRACE
  using Properties = rocksdb::DB::Properties;
  IndexBacklog backlog{.memtable_capacity = options.write_buffer_size};
  std::string table_count;
  const bool is_known =
      database.GetIntProperty(Properties::kCurSizeAllMemTables, &backlog.memtable_bytes) &&
      database.GetIntProperty(Properties::kEstimatePendingCompactionBytes, &backlog.pending_compaction_bytes) &&
      database.GetProperty(Properties::kNumFilesAtLevelPrefix + "0", &table_count) &&
      absl::SimpleAtoi(table_count, &backlog.level0_table_count);
  const std::optional<std::int64_t> limit = is_known ? compute_index_rate_limit(backlog) : std::nullopt;
  options.rate_limiter->SetBytesPerSecond(limit.value_or(kUnlimitedBytesPerSecond));
  const bool has_large_tables = options.sst_file_manager->GetTotalSize() > kDeletionStepBytes;
  options.sst_file_manager->SetDeleteRateBytesPerSecond(has_large_tables ? limit.value_or(0) : 0);
}

}  // namespace shoal::storage
