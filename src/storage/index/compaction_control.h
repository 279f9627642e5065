// Keeps a RocksDB index writable on a disk that lacks the space for one of its compactions, since only
// removals can make that space.
//
// RocksDB would repeat that compaction and start no other. Its limits would then stop writes, and after any
// failed flush the compaction's error does too, until the size of the compaction's input is free.
#pragma once

#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/sst_file_manager.h>

#include <chrono>
#include <mutex>
#include <optional>

namespace shoal::storage {

class CompactionControl final : public rocksdb::EventListener {
 public:
  // Adds a new instance to the `options` of one database.
  static std::shared_ptr<CompactionControl> add_to_options(rocksdb::Options& options,
                                                           std::uint64_t disk_bytes);

  // Call before each write, so that overwritten values cannot take the space that compactions need. It does
  // not wait for a compaction that fails. Returns NoSpace if RocksDB would.
  rocksdb::Status wait_for_compactions(rocksdb::DB& database);
  // Also updates the limit on the size of compactions.
  bool check_for_failures(rocksdb::DB& database);
  // True if the tables above the last level should be merged into it, to drop the values that they hide.
  static bool is_full_compaction_due(rocksdb::DB& database);
  // Compacts as many of the newest tables as fit, which drops the values that were overwritten since. Blocks.
  static rocksdb::Status merge_newest_tables(rocksdb::DB& database);

  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;

 private:
  using Clock = std::chrono::steady_clock;

  // Ends the limit at its expiry, or once the live data fits in the free space.
  void update_input_limit(rocksdb::DB& database, Clock::time_point now);
  void limit_compaction_input(std::uint64_t max_bytes);

  std::shared_ptr<rocksdb::SstFileManager> file_manager_;
  std::uint64_t max_pending_bytes_ = 0;
  int max_level0_table_count_ = 0;
  std::mutex mutex_;  // Guards the rest.
  std::optional<Clock::time_point> limit_expiry_time_;
  Clock::time_point next_early_expiry_time_;
  std::uint64_t error_count_ = 0;
  Clock::time_point error_expiry_time_;
};

}  // namespace shoal::storage
