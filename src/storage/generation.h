// One open generation: its log, its applied state, and their background maintenance.
// A replaced generation stays readable for as long as a checkpoint or a read refers to it.
#pragma once

#include <deque>

#include "storage/blob/blob_reader.h"
#include "storage/generation_files.h"
#include "storage/log/segmented_log.h"
#include "storage/space/space_reclaimer.h"
#include "storage/state_batch.h"

namespace shoal::storage {

class Generation {
 public:
  Generation(EngineContext& context, std::uint64_t salt, LoadedGeneration loaded,
             SpaceReclaimer::PassNumberSaver save_pass_number);

  SegmentedLog& get_log() { return log_; }
  AppliedState& get_state() { return state_; }
  [[nodiscard]] const std::shared_ptr<Index>& get_unbuffered_index() const { return index_; }
  BlobReader& get_blob_reader() { return blob_reader_; }
  [[nodiscard]] std::uint64_t estimate_index_bytes() const { return index_->estimate_live_bytes(); }

  // As in StorageEngine and Store.
  [[nodiscard]] bool can_apply_before_sync();
  void begin_entry(LogIndex index);
  void put_blob(std::string_view key, std::size_t payload_index);
  void invalidate_blob_block(std::string_view key, std::uint64_t offset);
  void finish_entry();
  Task<Status> flush_applied_state();

  // Reads a batch of `snapshot` in the background, and repairs its damaged blobs. A record that is still
  // marked as damaged could not be repaired. The caller holds a pin for the snapshot.
  Task<Result<StateBatch>> read_batch(std::shared_ptr<IndexReader> snapshot, std::string first_key,
                                      std::uint64_t max_bytes, BatchContent content);
  // Verifies the index's files on the disk, without a rate limit if `bytes_per_second` is 0. A failure stops
  // the engine.
  Task<Status> verify_index(std::uint64_t bytes_per_second);

  // Call once per reclaim_interval.
  void handle_tick(LogRetention retention);
  // Ends the writing of the log and the maintenance.
  void stop();
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

 private:
  // A payload of an entry that is applied and not durable. It is inline in the index until its frame is
  // synced.
  struct UnsyncedBlob {
    LogIndex index;
    std::size_t payload_index;
    std::string key;
    SegmentPosition
        temporary_position;  // Unique, in segment 0. It shows whether `key` still names this blob.
  };

  void handle_frame();
  void move_blob_to_log(const UnsyncedBlob& blob, const BlobLocation& location);
  [[nodiscard]] std::uint64_t get_max_retained_bytes(LogRetention retention) const;
  void start_flush_if_due(std::uint64_t threshold_bytes);
  Task<> start_tombstone_compaction();
  Task<> add_record_checksums(std::shared_ptr<MigratingIndex> index);

  EngineContext& context_;
  std::shared_ptr<SegmentFiles> files_;
  std::shared_ptr<Index> index_;
  std::shared_ptr<MigratingIndex> migrating_index_;  // Null unless its migration has yet to start.
  AppliedState state_;
  SegmentAllocator allocator_;
  SegmentedLog log_;
  RepairPack repair_pack_;
  BlobReader blob_reader_;
  SpaceReclaimer reclaimer_;

  std::vector<BlobLocation> payload_locations_;  // Of the entry being applied.
  std::deque<UnsyncedBlob> unsynced_blobs_;
  std::uint64_t last_temporary_offset_ = 0;
  // The replay work since the last flush is the larger of the logged bytes and a charge per entry.
  std::uint64_t logged_bytes_at_flush_;
  LogIndex applied_index_at_flush_;
  LogIndex applied_index_at_tick_ = 0;
  bool is_stopped_ = false;
  TaskScope flush_task_;
  TaskScope reclaim_task_;
  TaskScope compaction_task_;
  TaskScope migration_task_;
};

}  // namespace shoal::storage
