#include "storage/legacy/checksum_migration.h"

#include "storage/index/index_keys.h"
#include "storage/index/key_checksum.h"
#include "storage/index/record_checksum.h"
#include "storage/space/space_monitor.h"

namespace shoal::storage {
namespace {

// Absent before the first step, and kFirstLocalKey after the last.
constexpr std::string_view kCursorKey =
    "\xFF"
    "m";
// At most 25 MiB/s, which leaves the queue and the index's compactions time for other writes.
constexpr std::uint64_t kBatchBytes = 256 * kKiB;
constexpr Duration kBatchPause = 10ms;

Result<std::string> read_cursor(IndexReader& index) {
  SHOAL_ASSIGN(const std::optional<std::string> cursor, index.get(kCursorKey));
  return cursor.value_or("");
}

std::string make_record(std::string_view key, std::string_view value) {
  std::string record(value);
  append_record_checksum(HashedKey(key), record);
  return record;
}

class MigratingSnapshot final : public IndexReader {
 public:
  explicit MigratingSnapshot(std::shared_ptr<IndexReader> snapshot) : snapshot_(std::move(snapshot)) {}

  Result<std::optional<std::string>> get(std::string_view key) override {
    SHOAL_ASSIGN(const std::string cursor, read_cursor(*snapshot_));
    SHOAL_ASSIGN(std::optional<std::string> stored, snapshot_->get(key));
    if (stored && key >= cursor) append_record_checksum(HashedKey(key), *stored);
    return stored;
  }

  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    SHOAL_ASSIGN(const std::string cursor, read_cursor(*snapshot_));
    return snapshot_->scan(begin, end, [&](std::string_view key, std::string_view stored) {
      return key < cursor ? visitor(key, stored) : visitor(key, make_record(key, stored));
    });
  }

 private:
  std::shared_ptr<IndexReader> snapshot_;
};

}  // namespace

Result<std::shared_ptr<MigratingIndex>> MigratingIndex::open(std::shared_ptr<Index> index) {
  SHOAL_ASSIGN(const std::optional<std::string> marker, index->get(kChecksummedIndexKey));
  if (marker) return std::shared_ptr<MigratingIndex>();
  SHOAL_ASSIGN(const std::string cursor, read_cursor(*index));
  return std::make_shared<MigratingIndex>(std::move(index), cursor);
}

std::string MigratingIndex::get_cursor() {
  const std::scoped_lock lock(mutex_);
  return cursor_;
}

bool MigratingIndex::is_migrated(std::string_view key) {
  const std::scoped_lock lock(mutex_);
  return key < cursor_;
}

bool MigratingIndex::may_be_migrated(std::string_view key) {
  const std::scoped_lock lock(mutex_);
  return key < next_cursor_;
}

Result<std::optional<std::string>> MigratingIndex::get(std::string_view key) {
  return read_record(key, /*may_block=*/true);
}

Result<std::optional<std::string>> MigratingIndex::get_cached(std::string_view key) {
  return read_record(key, /*may_block=*/false);
}

// A record has a checksum if it was migrated before the read, and none if no step has reached it after the
// read. Otherwise the read raced with a step, and is repeated on a snapshot, which has its own cursor.
Result<std::optional<std::string>> MigratingIndex::read_record(std::string_view key, bool may_block) {
  const bool has_checksum = is_migrated(key);
  SHOAL_ASSIGN(std::optional<std::string> stored, may_block ? index_->get(key) : index_->get_cached(key));
  if (!stored || has_checksum) return stored;
  if (!may_be_migrated(key)) return std::optional(make_record(key, *stored));
  if (!may_block) return ErrorCode::kWouldBlock;
  return create_snapshot()->get(key);
}

// As read_record, for each record.
Status MigratingIndex::scan(std::string_view begin, std::string_view end, ScanVisitor visitor) {
  const std::string cursor = get_cursor();
  std::optional<std::string> raced_key;
  SHOAL_TRY(index_->scan(begin, end, [&](std::string_view key, std::string_view stored) {
    if (key < cursor) return visitor(key, stored);
    if (!may_be_migrated(key)) return visitor(key, make_record(key, stored));
    raced_key = key;
    return false;
  }));
  return raced_key ? create_snapshot()->scan(*raced_key, end, visitor) : Status();
}

Status MigratingIndex::write(std::span<const IndexWrite> batch) {
  // A step that has reported a failure may have been stored.
  SHOAL_ASSIGN(const std::string cursor, read_cursor(*index_));
  std::vector<IndexWrite> stored_batch(batch.begin(), batch.end());
  for (IndexWrite& write : stored_batch) {
    if (!write.value || write.key < cursor) continue;
    SHOAL_ASSIGN(write.value, verify_record(HashedKey(write.key), *write.value));
  }
  return index_->write(stored_batch);
}

std::shared_ptr<IndexReader> MigratingIndex::create_snapshot() {
  return std::make_shared<MigratingSnapshot>(index_->create_snapshot());
}

Result<bool> MigratingIndex::migrate_batch(std::uint64_t max_bytes) {
  // A snapshot's scan does not evict the block cache.
  const std::shared_ptr<IndexReader> snapshot = index_->create_snapshot();
  SHOAL_ASSIGN(const std::string cursor, read_cursor(*snapshot));
  std::string next_cursor(kFirstLocalKey);
  std::vector<std::pair<std::string, std::string>> records;
  std::uint64_t byte_count = 0;
  SHOAL_TRY(snapshot->scan(cursor, kFirstLocalKey, [&](std::string_view key, std::string_view value) {
    if (byte_count >= max_bytes) {
      next_cursor = key;
      return false;
    }
    records.emplace_back(key, make_record(key, value));
    byte_count += key.size() + value.size();
    return true;
  }));
  const bool is_last = next_cursor == kFirstLocalKey;
  std::vector<IndexWrite> batch;
  batch.reserve(records.size() + 3);
  for (const auto& [key, record] : records) batch.push_back({key, record});
  batch.push_back({kCursorKey, next_cursor});
  SHOAL_ASSIGN(KeyChecksum key_checksum, load_key_checksum(*snapshot));
  if (key_checksum.end_key == cursor) {
    key_checksum.end_key = next_cursor;
    for (const auto& [key, record] : records) key_checksum.add_key(key, get_stored_checksum(record));
  }
  const std::string encoded_checksum = encode_key_checksum(key_checksum);
  batch.push_back({kKeyChecksumKey, encoded_checksum});
  if (is_last) batch.push_back({kChecksummedIndexKey, ""});
  {
    const std::scoped_lock lock(mutex_);
    next_cursor_ = next_cursor;
  }
  SHOAL_TRY(index_->write(batch));
  const std::scoped_lock lock(mutex_);
  cursor_ = next_cursor;
  return is_last;
}

Task<Status> run_checksum_migration(EngineContext& context, std::shared_ptr<MigratingIndex> index) {
  context.loop.get_logger().info("adding record checksums in the background: index_bytes={}",
                                 index->estimate_live_bytes());
  const auto run_step = [index]() -> Result<bool> {
    SHOAL_ASSIGN(const bool is_complete, index->migrate_batch(kBatchBytes));
    if (is_complete) SHOAL_TRY(index->flush());
    return is_complete;
  };
  while (!context.has_failed) {
    Result<bool> is_complete = ErrorCode::kNoSpace;
    if (!is_short_of_space(context))
      is_complete = co_await context.run_on_disk(DiskQueue::kBackground, run_step);
    if (is_complete.code() == ErrorCode::kNoSpace) {
      co_await sleep_for(context.loop, context.options.reclaim_interval);
      continue;
    }
    SHOAL_CO_TRY(is_complete);
    if (*is_complete) {
      context.loop.get_logger().info("every record has a checksum");
      break;
    }
    co_await sleep_for(context.loop, kBatchPause);
  }
  co_return {};
}

}  // namespace shoal::storage
