#include "storage/generation.h"

#include <algorithm>
#include <utility>

#include "storage/legacy/checksum_migration.h"
#include "storage/rebuild_log_limits.h"
#include "storage/space/space_monitor.h"

namespace shoal::storage {
namespace {

// Replaying an entry takes about as long as reading this much log.
constexpr std::uint64_t kReplayBytesPerEntry = 4 * kKiB;
// Bound the memory of the entries that are applied before their sync.
constexpr std::uint64_t kUnsyncedMemoryDivisor = 8;  // Of StorageOptions::memory_bytes.
constexpr std::uint64_t kMaxUnsyncedBytes = 16 * kMiB;
constexpr std::uint64_t kUnsyncedEntryOverheadBytes = 512;
constexpr std::uint64_t kWritableBytesPerUnsyncedByte = 8;

}  // namespace

Generation::Generation(EngineContext& context, std::uint64_t salt, LoadedGeneration loaded,
                       SpaceReclaimer::PassNumberSaver save_pass_number)
    : context_(context),
      files_(std::move(loaded.files.segments)),
      index_(std::move(loaded.files.index)),
      migrating_index_(std::move(loaded.migrating_index)),
      state_(context, index_, files_, std::move(loaded.usage_table), std::move(loaded.position)),
      allocator_(context, files_, state_.get_catalog(), std::move(loaded.first_segment)),
      log_(context, files_, salt, std::move(loaded.directory), allocator_, state_.get_index(),
           [this] { handle_frame(); }),
      repair_pack_(context, files_, state_.get_catalog()),
      blob_reader_(context, files_, state_, repair_pack_),
      reclaimer_(context, files_, state_, log_, allocator_, repair_pack_, loaded.cleaning_pass_number,
                 std::move(save_pass_number)),
      logged_bytes_at_flush_(context.statistics.logged_bytes),
      applied_index_at_flush_(state_.get_position().index) {
  state_.get_index().set_synced_index(state_.get_position().index);
}

bool Generation::can_apply_before_sync() {
  const LogIndex index = state_.get_position().index + 1;
  const std::uint64_t byte_count =
      log_.get_unsynced_bytes() +
      (index - log_.get_directory().get_last_index()) * kUnsyncedEntryOverheadBytes;
  // Unsynced payloads are not charged to any segment yet. And freeing space needs an index flush, which waits
  // for the sync of every applied entry, so that sync must not depend on freeing space.
  const StorageSpace space = compute_space(context_, state_.get_catalog().get_totals());
  if (is_short_of_space(context_) || std::cmp_greater(byte_count * kWritableBytesPerUnsyncedByte,
                                                      std::min(space.usable_bytes, space.writable_bytes)))
    return false;
  return byte_count <= std::min(context_.options.memory_bytes / kUnsyncedMemoryDivisor, kMaxUnsyncedBytes) &&
         !state_.get_index().is_backlogged() &&
         std::ranges::none_of(log_.find_cached_entry(index)->payloads,
                              [](const Bytes& payload) { return is_bulk(payload.size()); });
}

void Generation::begin_entry(LogIndex index) {
  LogDirectory& directory = log_.get_directory();
  const std::optional<Term> term = log_.get_term(index);
  const bool is_durable = index <= directory.get_last_index();
  SHOAL_CHECK(term && index == state_.get_position().index + 1 && (is_durable || can_apply_before_sync()),
              "index={} applied_index={} durable_index={}", index, state_.get_position().index,
              directory.get_last_index());
  state_.begin_entry(*term);
  if (is_durable) {
    payload_locations_ = directory.pop_unapplied_entry();
    state_.get_index().set_synced_index(index);
    return;
  }
  const LogEntryPointer entry = log_.find_cached_entry(index);
  for (const Bytes& payload : entry->payloads) {
    payload_locations_.push_back({.position = {.offset = ++last_temporary_offset_},
                                  .size = static_cast<std::uint32_t>(payload.size()),
                                  .checksums = compute_checksums(payload.view())});
  }
}

void Generation::put_blob(std::string_view key, std::size_t payload_index) {
  SHOAL_CHECK(payload_index < payload_locations_.size() &&
                  payload_locations_[payload_index].position != SegmentPosition(),
              "payload is missing or already has a key: payload_index={}", payload_index);
  BlobLocation location = std::exchange(payload_locations_[payload_index], {});
  // The payloads of an entry that is not cached, as in a replay, stay in the log whatever their size.
  if (const LogEntryPointer entry = log_.find_cached_entry(state_.get_position().index + 1)) {
    const Bytes& content = entry->payloads[payload_index];
    if (content.size() <= context_.options.max_inline_blob_bytes) {
      location.inline_content = content.view();
    } else if (entry->index > log_.get_directory().get_last_index()) {
      location.inline_content = content.view();
      unsynced_blobs_.push_back({entry->index, payload_index, std::string(key), location.position});
    } else {
      blob_reader_.add_to_cache(location.position, content);
    }
  }
  state_.get_catalog().put_blob(key, location);
}

void Generation::invalidate_blob_block(std::string_view key, std::uint64_t offset) {
  Result<BlobLocation> location = state_.get_catalog().find_blob(key);
  if (!location || offset >= location->size) return;
  location->checksums[get_checksums_size(offset + 1) - 1] ^= 1;
  blob_reader_.remove_from_cache(location->position);
  state_.get_catalog().put_blob(key, *location);
}

void Generation::handle_frame() {
  LogDirectory& directory = log_.get_directory();
  while (directory.get_applied_index() < std::min(state_.get_position().index, directory.get_last_index())) {
    const std::vector<BlobLocation> locations = directory.pop_unapplied_entry();
    for (; !unsynced_blobs_.empty() && unsynced_blobs_.front().index == directory.get_applied_index();
         unsynced_blobs_.pop_front()) {
      move_blob_to_log(unsynced_blobs_.front(), locations[unsynced_blobs_.front().payload_index]);
    }
  }
  state_.get_index().set_synced_index(directory.get_applied_index());
}

void Generation::move_blob_to_log(const UnsyncedBlob& blob, const BlobLocation& location) {
  Result<BlobLocation> current = state_.get_catalog().find_blob(blob.key);
  if (!current || current->position != blob.temporary_position) return;
  // The checksums differ after invalidate_blob_block.
  if (current->checksums == location.checksums)
    blob_reader_.add_to_cache(location.position, Bytes(std::move(current->inline_content)));
  state_.get_catalog().put_blob(blob.key, {location.position, location.size, current->checksums});
}

void Generation::finish_entry() {
  payload_locations_.clear();
  state_.finish_entry();
  start_flush_if_due(context_.options.index_flush_log_bytes);
}

void Generation::start_flush_if_due(std::uint64_t threshold_bytes) {
  const std::uint64_t entry_count = state_.get_position().index - applied_index_at_flush_;
  const std::uint64_t replay_bytes =
      std::max(context_.statistics.logged_bytes - logged_bytes_at_flush_, entry_count * kReplayBytesPerEntry);
  if (entry_count > 0 && replay_bytes >= threshold_bytes && flush_task_.empty())
    flush_task_.spawn(flush_applied_state());
}

Task<Status> Generation::flush_applied_state() {
  logged_bytes_at_flush_ = context_.statistics.logged_bytes;
  applied_index_at_flush_ = state_.get_position().index;
  state_.store_recovery_point(log_.get_directory().get_recovery_point());
  co_return co_await state_.get_index().flush();
}

Task<Result<StateBatch>> Generation::read_batch(std::shared_ptr<IndexReader> snapshot, std::string first_key,
                                                std::uint64_t max_bytes, BatchContent content) {
  Result<StateBatch> batch = co_await context_.run_on_disk(
      DiskQueue::kBackground, [snapshot, files = files_, first_key, max_bytes, content] {
        return read_state_batch(*snapshot, *files, first_key, max_bytes, content);
      });
  if (!batch) state_.get_index().report_error(batch.error());
  if (context_.has_failed) co_return make_error(ErrorCode::kIo, "the storage engine has stopped");
  std::vector<StateRecord*> damaged_records;
  std::vector<BlobReader::DamagedBlob> damaged_blobs;
  for (StateRecord& record : batch->records) {
    if (!record.is_damaged || !record.location) continue;
    damaged_records.push_back(&record);
    damaged_blobs.push_back({record.key, *record.location});
  }
  std::vector<BlobReader::Repair> repairs = co_await blob_reader_.repair_blobs(std::move(damaged_blobs));
  if (content != BatchContent::kBlobs) co_return batch;
  for (std::size_t index = 0; index < repairs.size(); ++index) {
    StateRecord& record = *damaged_records[index];
    const Status& status = repairs[index].status;
    // A rebuild waits while any member may hold an intact copy, which the damage could otherwise replace.
    if (!status && (record.has_transient_error || status.code() != ErrorCode::kCorruption))
      co_return Error{ErrorCode::kUnavailable, status.error().message};
    record.content = std::move(repairs[index].content);
    record.is_damaged = !status;
  }
  co_return batch;
}

Task<Status> Generation::verify_index(std::uint64_t bytes_per_second) {
  for (const std::string& path : index_->list_files()) {
    const Result<std::uint64_t> size = co_await context_.run_on_disk(
        DiskQueue::kRead, [index = index_, path] { return index->verify_file(path); }, /*is_long=*/true);
    if (is_stopped_) break;
    if (!size) {
      state_.get_index().report_error(size.error());
      co_return size.error();
    }
    if (bytes_per_second > 0) co_await sleep_for(context_.loop, Duration(1s) * *size / bytes_per_second);
  }
  co_return {};
}

std::uint64_t Generation::get_max_retained_bytes(LogRetention retention) const {
  std::uint64_t disk_limit = retention.ignore_size_limit ? get_rebuild_log_limit(context_.space)
                                                         : get_lagging_log_limit(context_.space);
  // Two segments still cover a replica that lags only by the entries in flight.
  if (!can_retain_log(context_)) disk_limit = 2 * get_max_segment_bytes(context_);
  return retention.ignore_size_limit ? disk_limit
                                     : std::min(disk_limit, context_.options.max_retained_log_bytes);
}

void Generation::handle_tick(LogRetention retention) {
  if (is_stopped_) return;
  log_.get_directory().drop_prefix(retention.first_index, get_max_retained_bytes(retention));
  allocator_.handle_tick(reclaimer_.can_free_earlier_segments());
  log_.handle_tick();
  // When the load ends, a flush releases the write buffers and lets the index drop its tombstones.
  const bool is_idle =
      std::exchange(applied_index_at_tick_, state_.get_position().index) == state_.get_position().index;
  if (is_idle) start_flush_if_due(context_.options.min_segment_bytes);
  if (reclaim_task_.empty() && !context_.keeps_garbage) reclaim_task_.spawn(reclaimer_.free_space());
  if (compaction_task_.empty() && context_.capacity.index_headroom_bytes > 0 && is_short_of_space(context_))
    compaction_task_.spawn(start_tombstone_compaction());
  if (migrating_index_) migration_task_.spawn(add_record_checksums(std::exchange(migrating_index_, nullptr)));
}

Task<> Generation::add_record_checksums(std::shared_ptr<MigratingIndex> index) {
  const Status status = co_await run_checksum_migration(context_, std::move(index));
  if (!status) state_.get_index().report_error(status.error());
}

Task<> Generation::start_tombstone_compaction() {
  // A few entries can remove most keys, and only flushed tombstones are compacted.
  start_flush_if_due(0);
  const Status status = co_await context_.run_on_disk(
      DiskQueue::kRead, [index = index_] { return index->start_tombstone_compaction(); }, /*is_long=*/true);
  if (!status) state_.get_index().report_error(status.error());
}

void Generation::stop() {
  is_stopped_ = true;
  log_.stop();
  state_.get_index().handle_stopped_log();
  flush_task_.cancel_all();
  reclaim_task_.cancel_all();
  compaction_task_.cancel_all();
  migration_task_.cancel_all();
}

}  // namespace shoal::storage
