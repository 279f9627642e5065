// The durable state of one replica: a metadata record, the log, and the Store built by applying the log.
//
// Invariants:
// - applied_index and durable_index are in [first_index - 1, last_index].
// - The saved state reflects only durable entries, even while applied_index exceeds durable_index.
// - Callbacks run from the event loop, never inside a call, except on_fatal_error.
// - The engine may be destroyed at any moment, which is equivalent to a crash of the process. Tasks,
//   checkpoints and installers that it returned must be destroyed before it.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime/disk.h"
#include "base/runtime/task.h"
#include "proto/raft.pb.h"
#include "storage/log/log_entry.h"
#include "storage/storage_options.h"
#include "storage/store.h"

namespace shoal {

constexpr std::size_t kMaxMetadataBytes = 8 * kKiB;

// What open_storage_engine found.
struct RecoveryReport {
  // The directory held no engine.
  bool is_new = false;
  // Entries that were synced may be missing, and the applied state may be empty. The metadata record is
  // intact. Reported again after every restart until clear_data_loss is called.
  bool has_data_loss = false;
  // Upper bound on the entries of an invalid last frame that may have been complete, or 0.
  LogIndex torn_last_index = 0;
  // Constant for a data directory and different in a copy of it.
  std::uint64_t disk_identity = 0;
};

struct StorageCallbacks {
  // get_durable_index has advanced.
  absl::AnyInvocable<void()> on_durable;
  // A write failed or the index is damaged. Called once, possibly inside a Store call that then returns
  // no data: the owner must send no further reply, and must destroy the engine later, not in the callback.
  absl::AnyInvocable<void(const Error&)> on_fatal_error;
  // Returns the whole blob of `key` from a peer. The engine verifies it, and calls again with the next
  // `attempt_index` (0 to 3) after a failure, so that the owner can try another peer. Only kNotFound and
  // kCorruption mean that the peer has no intact copy.
  absl::AnyInvocable<Task<Result<Bytes>>(std::string key, int attempt_index)> fetch_blob;
};

// The applied entry that a state reflects.
struct AppliedPosition {
  LogIndex index = 0;
  Term term = 0;
  std::string record;  // The last value of set_applied_record.
};

struct CheckpointBatch {
  Bytes content;            // Opaque and checksummed; the argument of CheckpointInstaller::write_batch.
  std::string next_cursor;  // Opaque.
  bool is_last = false;
  bool has_verified_keys = false;  // With is_last: the batches match a KeyChecksum of all keys.
};

// All state at one applied index. It delays the freeing of space while it exists; if that keeps the disk
// full, its reads start to fail with kUnavailable.
class Checkpoint {
 public:
  virtual ~Checkpoint() = default;
  [[nodiscard]] virtual const AppliedPosition& get_position() const = 0;
  // Reads about `max_bytes`, exceeded by at most one blob. The first cursor is empty; any may be repeated.
  virtual Task<Result<CheckpointBatch>> read_batch(std::string cursor, std::uint64_t max_bytes) = 0;
  // Equal on all replicas at the same applied index. Covers blobs by their content checksums.
  virtual Task<Result<std::uint64_t>> compute_digest() = 0;
};

// Builds a new state beside the current one. Destroying it before commit abandons the new state.
class CheckpointInstaller {
 public:
  virtual ~CheckpointInstaller() = default;
  // Call once per batch, in order, one call at a time.
  virtual Task<Status> write_batch(Bytes content) = 0;
  // Atomically and durably replaces the state and empties the log: every index becomes `position.index`.
  // Append, truncate and apply nothing while it runs. Call StateMachine::load_state afterwards.
  // Earlier checkpoints, log reads and blob reads complete on the old state or fail with kUnavailable.
  // Cancel it only to destroy the engine. Committing position 0 without batches discards the state, which
  // makes room for a rebuild that failed with kNoSpace. The caller records what the log held.
  virtual Task<Status> commit(AppliedPosition position) = 0;
};

struct LogRetention {
  LogIndex first_index = 0;
  bool ignore_size_limit = false;
};

struct EntrySelection {
  std::uint64_t group_id = 0;  // Only recorded.
  LogIndex first_index = 0;
  std::uint8_t kind = 0;
};

struct StorageSpace {
  std::uint64_t total_bytes = 0;
  // The space that live data does not take. It includes the reserve, and garbage that is not yet freed.
  std::uint64_t available_bytes = 0;
  // The space that is not allocated.
  std::uint64_t free_bytes = 0;
  // available_bytes without the reserve: how much more data fits.
  std::int64_t usable_bytes = 0;
  // How much data can be written before garbage has to be freed.
  std::int64_t writable_bytes = 0;
  bool is_out_of_space = false;  // Only about the reserve is available or free.
  // How much usable_bytes will grow with an overdue compaction of the index. 0 if that does not fit.
  std::uint64_t compactable_bytes = 0;
  LogIndex applied_index = 0;  // The other fields include the entries up to this one.
  // Only from a leader's ReplicatedLog: its own usable_bytes and compactable_bytes, which do not lag.
  std::int64_t leader_usable_bytes = 0;
};

struct StorageStatistics {
  std::uint64_t blob_bytes = 0;     // Live.
  std::uint64_t segment_bytes = 0;  // Allocated on disk.
  std::uint64_t segment_count = 0;
  // The segments that are not freed because their extent records contradict their usage records.
  std::uint64_t inconsistent_segment_count = 0;
  // The rest count from the start of the process.
  std::uint64_t logged_bytes = 0;
  std::uint64_t sync_count = 0;
  std::uint64_t index_flush_count = 0;
  std::uint64_t compacted_bytes = 0;
  std::uint64_t checksum_failure_count = 0;
  std::uint64_t repair_count = 0;
  std::uint64_t scrubbed_bytes = 0;
};

struct ScrubReport {
  static constexpr std::size_t kMaxListedKeyCount = 10000;

  std::uint64_t blob_count = 0;
  std::uint64_t blob_bytes = 0;
  std::uint64_t repaired_count = 0;
  std::uint64_t unrepairable_count = 0;
  std::vector<std::string> unrepairable_keys;  // The first kMaxListedKeyCount.
};

class StorageEngine : public Store {
 public:
  virtual void set_callbacks(StorageCallbacks callbacks) = 0;
  [[nodiscard]] virtual const RecoveryReport& get_recovery_report() const = 0;
  // Call once the replica holds every committed entry again.
  virtual void clear_data_loss() = 0;

  // Metadata: one opaque record (term, vote, member identity). Empty in a new directory.
  [[nodiscard]] virtual const std::string& get_metadata() const = 0;
  // Saves complete in call order, and before any entry that is appended later is durable. It costs two
  // syncs. A failure is fatal. The future may be discarded.
  virtual Future<Status> save_metadata(std::string metadata) = 0;

  // The log holds [first_index, last_index]. first_index advances in the background.
  [[nodiscard]] virtual LogIndex get_first_index() const = 0;
  [[nodiscard]] virtual LogIndex get_last_index() const = 0;
  [[nodiscard]] virtual LogIndex get_durable_index() const = 0;
  // Known for [first_index - 1, last_index]. Index 0 has term 0.
  [[nodiscard]] virtual std::optional<Term> get_term(LogIndex index) const = 0;
  // Requires entry->index == last_index + 1. Only buffers the entry: request_sync writes it.
  virtual void append(LogEntryPointer entry) = 0;
  // Writes and syncs all appended entries as one batch: at the end of this loop iteration, or after the
  // sync in progress.
  virtual void request_sync() = 0;
  // Bytes of entries that are appended and not yet durable, for admission control.
  [[nodiscard]] virtual std::uint64_t get_unsynced_bytes() const = 0;
  // Removes the entries from `first_removed_index` > applied_index on, and lowers durable_index at once.
  // The removal is durable when a later entry is.
  virtual void truncate_suffix(LogIndex first_removed_index) = 0;
  // Returns null unless the entry is in memory. Entries after durable_index always are.
  [[nodiscard]] virtual LogEntryPointer find_cached_entry(LogIndex index) const = 0;
  // Returns at least one consecutive entry from `first_index` on, and about `max_bytes` at most. Fails
  // with kOutOfRange if the log does not hold `first_index` or was truncated during the call, and with
  // kCorruption if the entry is damaged (a follower that needs it is then rebuilt from a checkpoint).
  virtual Task<Result<std::vector<LogEntryPointer>>> read_entries(LogIndex first_index,
                                                                  std::uint64_t max_bytes) = 0;
  // Keeps the entries from `index` on, unless space is short or they exceed max_retained_log_bytes. That
  // limit may be ignored while a replica is rebuilt. Retained entries delay the freeing of their payloads.
  // The initial index, 0, keeps as much as the limits allow.
  void set_retention_index(LogIndex index, bool ignore_size_limit = false) {
    set_retention({index, ignore_size_limit});
  }
  virtual void set_retention(LogRetention retention) = 0;
  // Durably copies the log's readable entries that `selection` names to a file, unless there are none. The
  // log must not change meanwhile. Only an administrator removes the file: erase_storage_engine keeps it.
  virtual Task<Status> save_dropped_entries(EntrySelection selection) = 0;
  // The paths of those files in the data directory. Follows a removal within reclaim_interval.
  [[nodiscard]] virtual const std::vector<std::string>& get_dropped_entry_files() const = 0;

  // Applying. After a restart the position may be older than before; the log holds the entries after it.
  [[nodiscard]] virtual const AppliedPosition& get_applied_position() const = 0;
  // True while applied writes that the index has not taken exceed their share of memory. It ends by itself.
  [[nodiscard]] virtual bool has_write_backlog() const = 0;
  // True if entry applied_index + 1, which must be appended and not durable, may be applied already. Its
  // payloads then stay in memory, so the result is false for a bulk payload and beyond a few MiB.
  [[nodiscard]] virtual bool can_apply_before_sync() const = 0;
  // Starts the atomic write of entry `index` == applied_index + 1, which is durable unless
  // can_apply_before_sync. Store writes and set_applied_record are valid until finish_entry, which must be
  // called before returning to the loop.
  virtual void begin_entry(LogIndex index) = 0;
  virtual void set_applied_record(std::string record) = 0;
  virtual void finish_entry() = 0;
  // Of the Store writes of the last applied entry, in any order. Covers blobs by their content checksums.
  [[nodiscard]] virtual std::uint64_t get_write_checksum() const = 0;
  // Makes the applied state and the scrub position durable, so that the next start repeats nothing. For a
  // planned stop.
  virtual Task<Status> flush_applied_state() = 0;

  // Rebuild. The checkpoint is at the current applied index; create it between entries.
  // At most one installer exists at a time.
  virtual std::unique_ptr<Checkpoint> create_checkpoint() = 0;
  virtual Task<Result<std::unique_ptr<CheckpointInstaller>>> create_installer() = 0;

  // Returns the whole blob of `key` for a peer's repair, without repairing it from a peer.
  virtual Task<Result<Bytes>> read_local_blob(std::string key) = 0;
  // Verifies the index and every blob at full speed, and repairs damaged blobs durably.
  virtual Task<Result<ScrubReport>> scrub() = 0;

  // Follows applied entries at once, and the index and other programs within reclaim_interval.
  [[nodiscard]] virtual StorageSpace get_space() const = 0;
  [[nodiscard]] virtual StorageStatistics get_statistics() const = 0;
  [[nodiscard]] virtual std::uint64_t estimate_index_bytes() const = 0;
  [[nodiscard]] virtual pb::ScrubStatus get_scrub_status() const = 0;
  [[nodiscard]] virtual pb::SyncLatency get_sync_latency() const = 0;
  // Identifies the oldest unfinished disk read, or returns 0. Reads start in order, so the result stays the
  // same only while that read waits for the disk, however long the queue is.
  [[nodiscard]] virtual std::uint64_t get_oldest_read_id() const = 0;
};

// Opens or creates the engine in `disk`, blocking on its I/O. The arguments must outlive the engine, and
// `disk` and `index_factory` also the work that it submitted. Fails with kCorruption if both copies of the
// metadata record are damaged, and with kUnsupported for an unknown format version.
Result<std::unique_ptr<StorageEngine>> open_storage_engine(EventLoop& loop, Disk& disk,
                                                           IndexFactory& index_factory,
                                                           const StorageOptions& options);

// Removes the metadata record, the log and the state, so that the directory opens as new. After a crash
// during the call it opens as new or unchanged. Blocks. Requires that no engine and none of its work exist.
Status erase_storage_engine(Disk& disk, IndexFactory& index_factory);

}  // namespace shoal
