#include "storage/index/compaction_control.h"

#include <algorithm>
#include <span>
#include <thread>
#include <utility>

#include "base/common/units.h"
#include "storage/space/ballast_file_system.h"

namespace shoal::storage {
namespace {

using Properties = rocksdb::DB::Properties;

constexpr std::uint64_t kDiskBytesPerPendingByte = 16;
constexpr std::uint64_t kMaxPendingBytes = 256 * kGiB;
constexpr std::chrono::milliseconds kPollPeriod(1);
// RocksDB repeats a failed or refused compaction each second, and counts an error each time.
constexpr std::chrono::seconds kErrorLifetime(2);
// For this long after a compaction has filled the disk, one starts only if its input fits. Later any may
// start again, because its output can be much smaller.
constexpr std::chrono::seconds kInputLimitLifetime(30);
// SstFileManager limits compactions only relative to a limit on all tables. No index reaches this one.
constexpr std::uint64_t kMaxIndexBytes = std::uint64_t{1} << 62U;
// These two limit the cost of full compactions: for each change, and for each second.
constexpr std::uint64_t kMaxCompactedEntriesPerChange = 32;
constexpr std::uint64_t kMaxCompactedBytesPerSecond = 4 * kMiB;
constexpr std::uint64_t kMinChangeAgeSeconds = 10;

std::uint64_t get_property(rocksdb::DB& database, const std::string& name) {
  std::uint64_t value = 0;
  database.GetIntProperty(name, &value);
  return value;
}

int count_level0_tables(rocksdb::DB& database) {
  std::string count = "0";
  database.GetProperty(Properties::kNumFilesAtLevelPrefix + "0", &count);
  return std::stoi(count);
}

// Leaves 1/8 of the free space for the log and for flushes. Returns 0 if the disk cannot be measured.
std::uint64_t measure_compaction_space(rocksdb::DB& database) {
  std::uint64_t free_bytes = 0;
  return database.GetEnv()->GetFreeSpace(database.GetName(), &free_bytes).ok() ? free_bytes / 8 * 7 : 0;
}

// The free space includes the emergency ballast, which a compaction gets only while it delays writes.
std::uint64_t measure_output_space(rocksdb::DB& database) {
  const std::uint64_t byte_count = measure_compaction_space(database);
  std::uint64_t ballast_bytes = 0;
  if (get_property(database, Properties::kActualDelayedWriteRate) != 0 ||
      !database.GetEnv()->GetFileSize(get_ballast_path(database.GetName()), &ballast_bytes).ok())
    return byte_count;
  return byte_count - std::min(byte_count, ballast_bytes / 8 * 7);
}

}  // namespace

std::shared_ptr<CompactionControl> CompactionControl::add_to_options(rocksdb::Options& options,
                                                                     std::uint64_t disk_bytes) {
  auto control = std::make_shared<CompactionControl>();
  control->file_manager_.reset(rocksdb::NewSstFileManager(options.env, options.info_log));
  control->file_manager_->SetMaxAllowedSpaceUsage(kMaxIndexBytes);
  control->max_pending_bytes_ = std::min(kMaxPendingBytes, disk_bytes / kDiskBytesPerPendingByte);
  control->max_level0_table_count_ = options.level0_stop_writes_trigger - options.max_write_buffer_number;
  options.hard_pending_compaction_bytes_limit = 0;
  options.sst_file_manager = control->file_manager_;
  options.listeners.push_back(control);
  return control;
}

rocksdb::Status CompactionControl::wait_for_compactions(rocksdb::DB& database) {
  while (true) {
    const bool is_level0_full = count_level0_tables(database) >= max_level0_table_count_;
    if (check_for_failures(database)) return is_level0_full ? rocksdb::Status::NoSpace() : rocksdb::Status();
    const bool has_backlog =
        is_level0_full ||
        get_property(database, Properties::kEstimatePendingCompactionBytes) >= max_pending_bytes_;
    if (!has_backlog || get_property(database, Properties::kNumRunningCompactions) == 0) return {};
    std::this_thread::sleep_for(kPollPeriod);
  }
}

bool CompactionControl::check_for_failures(rocksdb::DB& database) {
  const std::uint64_t error_count = get_property(database, Properties::kBackgroundErrors);
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  if (limit_expiry_time_) update_input_limit(database, now);
  if (std::exchange(error_count_, error_count) != error_count) error_expiry_time_ = now + kErrorLifetime;
  return now < error_expiry_time_;
}

// A tombstone or a small value can hide a value of any size, so no count or size of changes is negligible.
bool CompactionControl::is_full_compaction_due(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  if (tables.empty() || std::ranges::any_of(tables, &rocksdb::LiveFileMetaData::being_compacted))
    return false;
  const int last_level = std::ranges::max_element(tables, {}, &rocksdb::LiveFileMetaData::level)->level;
  const std::uint64_t now_seconds = database.GetEnv()->NowMicros() / std::micro::den;
  std::uint64_t byte_count = 0;
  std::uint64_t entry_count = 0;
  std::uint64_t change_count = 0;
  std::uint64_t max_age_seconds = 0;
  for (const rocksdb::LiveFileMetaData& table : tables) {
    byte_count += table.size;
    entry_count += table.num_entries;
    if (table.level == last_level) continue;
    change_count += table.num_entries;
    // The wall clock may have been set back.
    const auto [earlier_time, later_time] = std::minmax(table.oldest_ancester_time, now_seconds);
    max_age_seconds = std::max(max_age_seconds, later_time - earlier_time);
  }
  return change_count * kMaxCompactedEntriesPerChange > entry_count ||
         max_age_seconds >= std::max(kMinChangeAgeSeconds, byte_count / kMaxCompactedBytesPerSecond);
}

rocksdb::Status CompactionControl::merge_newest_tables(rocksdb::DB& database) {
  const std::uint64_t max_input_bytes = measure_output_space(database);
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  std::uint64_t input_bytes = 0;
  std::vector<std::string> names;
  int run_count = 0;
  int output_level = 0;
  const auto add_sorted_run = [&](int level, std::span<const rocksdb::SstFileMetaData> tables) {
    for (const rocksdb::SstFileMetaData& table : tables) input_bytes += table.size;
    if (tables.empty() || input_bytes > max_input_bytes) return;
    for (const rocksdb::SstFileMetaData& table : tables) names.push_back(table.name);
    ++run_count;
    output_level = level;
  };
  for (const rocksdb::SstFileMetaData& table : metadata.levels.front().files) add_sorted_run(0, {&table, 1});
  for (const rocksdb::LevelMetaData& level : std::span(metadata.levels).subspan(1))
    add_sorted_run(level.level, level.files);
  if (run_count < 2) return {};
  const rocksdb::Options database_options = database.GetOptions();
  rocksdb::CompactionOptions options;
  options.compression = database_options.compression;
  if (output_level > 0) options.output_file_size_limit = database_options.target_file_size_base;
  const rocksdb::Status status = database.CompactFiles(options, names, output_level);
  // Another compaction may have taken the tables or the space. The next write reports an I/O error.
  return status.IsCorruption() ? status : rocksdb::Status();
}

void CompactionControl::OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) {
  if (reason != rocksdb::BackgroundErrorReason::kCompaction || !error->IsNoSpace()) return;
  *error = rocksdb::Status::OK();
  const std::scoped_lock lock(mutex_);
  limit_expiry_time_ = Clock::now() + kInputLimitLifetime;
  limit_compaction_input(0);
}

void CompactionControl::update_input_limit(rocksdb::DB& database, Clock::time_point now) {
  // No output exceeds the live data. Its estimate can be too low, so such attempts are limited too.
  if (now >= next_early_expiry_time_ &&
      get_property(database, Properties::kEstimateLiveDataSize) < measure_output_space(database)) {
    next_early_expiry_time_ = now + kInputLimitLifetime;
    limit_expiry_time_ = now;
  }
  if (now < *limit_expiry_time_) return limit_compaction_input(measure_compaction_space(database));
  limit_expiry_time_.reset();
  file_manager_->SetCompactionBufferSize(0);
}

// The limit follows the tables that are written or removed afterwards.
void CompactionControl::limit_compaction_input(std::uint64_t max_bytes) {
  file_manager_->SetCompactionBufferSize(kMaxIndexBytes - file_manager_->GetTotalSize() - max_bytes);
}

}  // namespace shoal::storage
