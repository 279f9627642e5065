#include "storage/storage_engine.h"

#include "base/common/escape.h"
#include "base/common/hash.h"
#include "storage/checkpoint.h"
#include "storage/disk_watchdog.h"
#include "storage/engine_startup.h"
#include "storage/generation_manager.h"
#include "storage/index/index_keys.h"
#include "storage/log/dropped_entry_files.h"
#include "storage/scrubber.h"
#include "storage/space/space_monitor.h"

namespace shoal {
namespace storage {
namespace {

class Engine final : public StorageEngine {
 public:
  Engine(EngineContext context, StartupState startup)
      : context_(std::move(context)),
        report_(startup.report),
        generations_(context_, std::move(startup.superblock), std::move(startup.generation)) {}

  Status start() {
    context_.keeps_garbage = report_.has_data_loss;
    SHOAL_TRY(dropped_entry_files_.load_paths());
    SHOAL_ASSIGN(const IndexSize index_size, get_generation().get_unbuffered_index()->measure_size());
    SHOAL_ASSIGN(context_.capacity, measure_capacity(context_.disk, context_.options,
                                                     get_statistics().segment_bytes, index_size));
    update_usage();
    tasks_.spawn(run_ticks());
    tasks_.spawn(watchdog_.run_checks());
    if (context_.options.scrub_bytes_per_second > 0) tasks_.spawn(scrubber_.run_background_passes());
    return {};
  }

  Result<std::optional<std::string_view>> find(std::string_view key) override {
    return get_state().get_index().find(key);
  }

  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return get_state().get_index().scan(begin, std::min(end, kFirstLocalKey), visitor);
  }

  [[nodiscard]] bool needs_prefetch() override { return get_state().get_index().needs_prefetch(); }

  Task<> prefetch_keys(std::vector<std::string> keys) override {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    co_await generation->get_state().get_index().prefetch_keys(std::move(keys));
  }

  Task<> preload_values(std::vector<std::string> keys) override {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    co_await generation->get_state().get_index().preload_values(std::move(keys));
  }

  Task<> prefetch_range(std::string begin, std::string end, std::size_t max_key_count) override {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    co_await generation->get_state().get_index().prefetch_range(std::move(begin), std::move(end),
                                                                max_key_count);
  }

  [[nodiscard]] bool has_failed() const override { return context_.has_failed; }

  void put(std::string_view key, std::string_view value) override {
    check_writable(key);
    SHOAL_CHECK(!is_blob_key(key), "key={}", escape_name(key));
    add_to_write_checksum(key, hash_bytes(value));
    get_state().get_index().put(key, value);
  }

  void put_blob(std::string_view key, std::size_t payload_index) override {
    SHOAL_CHECK(is_blob_key(key), "key={}", escape_name(key));
    get_generation().put_blob(key, payload_index);
    if (const Result<BlobLocation> location = find_location(key))
      add_to_write_checksum(key, hash_bytes(location->checksums, location->size));
  }

  void invalidate_blob_block(std::string_view key, std::uint64_t offset) override {
    add_to_write_checksum(key, offset);
    get_generation().invalidate_blob_block(key, offset);
  }

  void remove(std::string_view key) override {
    check_writable(key);
    add_to_write_checksum(key, 0);
    if (is_blob_key(key)) {
      get_state().get_catalog().remove_blob(key);
    } else {
      get_state().get_index().remove(key);
    }
  }

  [[nodiscard]] std::uint64_t get_blob_size(std::string_view location) const override {
    return decode_location(location).value_or(BlobLocation()).size;
  }

  Future<Result<Bytes>> read_blob(std::string_view key, std::uint64_t offset, std::uint64_t length) override {
    const Promise<Result<Bytes>> promise(context_.loop);
    if (Result<BlobLocation> location = find_location(key); !location) {
      promise.set_value(location.error());
    } else {
      offset = std::min<std::uint64_t>(offset, location->size);
      length = std::min(length, location->size - offset);
      BlobReader& reader = get_generation().get_blob_reader();
      if (const std::optional<Bytes> blob = reader.find_cached_blob(*location, offset, length);
          blob || length == 0) {
        promise.set_value(blob ? blob->slice(offset, length) : Bytes());
      } else {
        tasks_.spawn(run_pinned_read(
            reader.read_or_repair(std::string(key), *std::move(location), offset, length), promise));
      }
    }
    return promise.get_future();
  }

  Future<Result<std::vector<Bytes>>> read_blobs(std::vector<BlobRecord> blobs) override {
    const Promise<Result<std::vector<Bytes>>> promise(context_.loop);
    tasks_.spawn(run_pinned_read(get_generation().get_blob_reader().read_batch(std::move(blobs)), promise));
    return promise.get_future();
  }

  void set_callbacks(StorageCallbacks callbacks) override { context_.callbacks = std::move(callbacks); }
  [[nodiscard]] const RecoveryReport& get_recovery_report() const override { return report_; }

  void clear_data_loss() override {
    if (std::exchange(report_.has_data_loss, false)) scrubber_.record_recovery();
    context_.keeps_garbage = false;
    generations_.clear_data_loss();
  }

  [[nodiscard]] const std::string& get_metadata() const override {
    return generations_.get_superblock().metadata();
  }
  Future<Status> save_metadata(std::string metadata) override {
    return generations_.save_metadata(std::move(metadata));
  }

  [[nodiscard]] LogIndex get_first_index() const override {
    return get_log().get_directory().get_first_index();
  }
  [[nodiscard]] LogIndex get_last_index() const override { return get_log().get_last_index(); }
  [[nodiscard]] LogIndex get_durable_index() const override {
    return get_log().get_directory().get_last_index();
  }
  [[nodiscard]] std::optional<Term> get_term(LogIndex index) const override {
    return get_log().get_term(index);
  }
  void append(LogEntryPointer entry) override {
    context_.keeps_garbage = false;
    unmeasured_bytes_ += entry->get_byte_count();
    get_log().append(std::move(entry));
    if (measurement_task_.empty() && is_measurement_due(context_, unmeasured_bytes_))
      measurement_task_.spawn(refresh_space());
  }
  void request_sync() override { get_log().request_sync(); }
  [[nodiscard]] std::uint64_t get_unsynced_bytes() const override { return get_log().get_unsynced_bytes(); }
  void truncate_suffix(LogIndex first_removed_index) override {
    get_log().truncate_suffix(first_removed_index);
  }
  [[nodiscard]] LogEntryPointer find_cached_entry(LogIndex index) const override {
    return get_log().find_cached_entry(index);
  }
  void set_retention(LogRetention retention) override { retention_ = retention; }

  Task<Result<std::vector<LogEntryPointer>>> read_entries(LogIndex first_index,
                                                          std::uint64_t max_bytes) override {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    const ReadPin pin = generation->get_state().get_pins().acquire_pin();
    Result<std::vector<LogEntryPointer>> entries =
        co_await generation->get_log().read_entries(first_index, max_bytes);
    if (generation != generations_.get_current()) {
      co_return make_error(ErrorCode::kUnavailable, "the log was replaced during a read: index={}",
                           first_index);
    }
    co_return entries;
  }

  Task<Status> save_dropped_entries(EntrySelection selection) override {
    return dropped_entry_files_.save_entries(*this, selection);
  }
  [[nodiscard]] const std::vector<std::string>& get_dropped_entry_files() const override {
    return dropped_entry_files_.get_paths();
  }

  [[nodiscard]] const AppliedPosition& get_applied_position() const override {
    return get_state().get_position();
  }
  [[nodiscard]] bool has_write_backlog() const override { return get_state().get_index().is_backlogged(); }
  [[nodiscard]] bool can_apply_before_sync() const override {
    return get_generation().can_apply_before_sync();
  }
  void begin_entry(LogIndex index) override {
    write_checksum_ = 0;
    get_generation().begin_entry(index);
  }
  [[nodiscard]] std::uint64_t get_write_checksum() const override { return write_checksum_; }
  void set_applied_record(std::string record) override { get_state().set_record(std::move(record)); }
  void finish_entry() override { get_generation().finish_entry(); }

  Task<Status> flush_applied_state() override {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    SHOAL_CO_TRY(co_await generation->flush_applied_state());
    co_return co_await scrubber_.save_record();
  }

  std::unique_ptr<Checkpoint> create_checkpoint() override {
    return storage::create_checkpoint(context_, generations_.get_current());
  }
  Task<Result<std::unique_ptr<CheckpointInstaller>>> create_installer() override {
    return generations_.create_installer();
  }

  Task<Result<Bytes>> read_local_blob(std::string key) override {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    const ReadPin pin = generation->get_state().get_pins().acquire_pin();
    SHOAL_CO_ASSIGN(const BlobLocation location, find_location(key));
    if (std::optional<Bytes> blob = generation->get_blob_reader().find_cached_blob(location))
      co_return *std::move(blob);
    Result<Bytes> blob = co_await generation->get_blob_reader().read_from_disk(location, 0, location.size);
    if (blob.code() != ErrorCode::kCorruption) co_return blob;
    // The peer verifies each block, and may have the others.
    co_return co_await generation->get_blob_reader().read_intact_blocks(location);
  }

  Task<Result<ScrubReport>> scrub() override { return scrubber_.run_requested_pass(); }
  [[nodiscard]] pb::ScrubStatus get_scrub_status() const override { return scrubber_.get_status(); }
  [[nodiscard]] std::uint64_t get_oldest_read_id() const override {
    return context_.pending_read_ids->empty() ? 0 : *context_.pending_read_ids->begin();
  }
  [[nodiscard]] pb::SyncLatency get_sync_latency() const override {
    pb::SyncLatency latency = context_.sync_latencies.get_status(context_.loop.now());
    latency.set_hung_seconds(watchdog_.get_hung_seconds());
    return latency;
  }

  [[nodiscard]] StorageSpace get_space() const override {
    UsageTotals usage = get_state().get_catalog().get_totals();
    usage.allocated_bytes += get_unsynced_bytes();
    StorageSpace space = compute_space(context_, usage);
    space.applied_index = get_state().get_position().index;
    return space;
  }

  [[nodiscard]] std::uint64_t estimate_index_bytes() const override {
    return get_generation().estimate_index_bytes();
  }

  [[nodiscard]] StorageStatistics get_statistics() const override {
    StorageStatistics statistics = context_.statistics;
    const BlobCatalog& catalog = get_state().get_catalog();
    const UsageTotals usage = catalog.get_totals();
    statistics.blob_bytes = usage.live_bytes;
    statistics.segment_bytes = usage.allocated_bytes;
    statistics.segment_count = catalog.get_usage_table().size();
    return statistics;
  }

 private:
  [[nodiscard]] Generation& get_generation() const { return *generations_.get_current(); }
  [[nodiscard]] AppliedState& get_state() const { return get_generation().get_state(); }
  [[nodiscard]] SegmentedLog& get_log() const { return get_generation().get_log(); }

  void check_writable(std::string_view key) const {
    SHOAL_CHECK(get_state().is_applying() && key < kFirstLocalKey, "key={}", escape_name(key));
  }

  void add_to_write_checksum(std::string_view key, std::uint64_t value_hash) {
    write_checksum_ += hash_bytes(key, value_hash + get_applied_position().index);
  }

  Result<BlobLocation> find_location(std::string_view key) {
    if (!is_blob_key(key)) return ErrorCode::kNotFound;
    return get_state().get_catalog().find_blob(key);
  }

  // `read` is a task of the current generation's BlobReader.
  template <typename Value>
  Task<> run_pinned_read(Task<Value> read, Promise<Value> promise) {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    const ReadPin pin = generation->get_state().get_pins().acquire_pin();
    promise.set_value(co_await Task<Value>(std::move(read)));
  }

  void update_usage() {
    context_.statistics = get_statistics();
    context_.space = get_space();
  }

  [[nodiscard]] bool has_other_generation() const {
    return !generations_.get_superblock().obsolete_generations().empty();
  }

  Task<> refresh_capacity() {
    const bool had_other_generation = has_other_generation();
    const std::uint64_t ended_cleaning_bytes = context_.ended_cleaning_bytes;
    // Not on the background queue, where a write may be waiting for the ballast to be released.
    const Result<DiskCapacity> capacity = co_await context_.run_on_disk(
        DiskQueue::kRead,
        [&disk = context_.disk, options = context_.options, index = get_generation().get_unbuffered_index(),
         allocated_bytes = get_statistics().segment_bytes]() -> Result<DiskCapacity> {
          SHOAL_ASSIGN(const IndexSize index_size, index->measure_size());
          return measure_capacity(disk, options, allocated_bytes, index_size);
        });
    if (!capacity) {
      context_.loop.get_logger().warn("cannot measure the disk space: {}", capacity.error().to_string());
      co_return;
    }
    // Garbage that was freed meanwhile may have been counted both as allocated and as free.
    const std::uint64_t max_bytes = capacity->segment_bytes;
    const std::uint64_t min_bytes =
        max_bytes - std::min(max_bytes, context_.started_cleaning_bytes - ended_cleaning_bytes);
    const std::uint64_t segment_bytes = std::clamp(context_.capacity.segment_bytes, min_bytes, max_bytes);
    if (had_other_generation || has_other_generation()) {
      context_.capacity.total_bytes = capacity->total_bytes;
      context_.capacity.divide_between_generations(segment_bytes);
    } else {
      context_.capacity = {capacity->total_bytes, segment_bytes};
    }
    context_.capacity.index_headroom_bytes = capacity->index_headroom_bytes;
    context_.capacity.index_garbage_bytes = capacity->index_garbage_bytes;
  }

  Task<> refresh_space() {
    unmeasured_bytes_ = 0;
    co_await refresh_capacity();
    update_usage();
  }

  Task<> run_ticks() {
    while (true) {
      co_await sleep_for(context_.loop, context_.options.reclaim_interval);
      co_await refresh_space();
      if (context_.has_failed) co_return;
      get_generation().handle_tick(retention_);
      scrubber_.handle_tick();
      if (listing_task_.empty() && !get_dropped_entry_files().empty())
        listing_task_.spawn(dropped_entry_files_.refresh_paths());
      if (cleanup_task_.empty()) cleanup_task_.spawn(generations_.remove_obsolete_generations());
    }
  }

  EngineContext context_;
  RecoveryReport report_;
  GenerationManager generations_;
  Scrubber scrubber_{context_, generations_};
  DiskWatchdog watchdog_{context_, generations_};
  DroppedEntryFiles dropped_entry_files_{context_};
  LogRetention retention_;
  std::uint64_t write_checksum_ = 0;
  std::uint64_t unmeasured_bytes_ = 0;  // Appended since the last measurement of the disk.
  TaskScope measurement_task_;
  TaskScope listing_task_;
  TaskScope cleanup_task_;
  TaskScope tasks_;
};

}  // namespace
}  // namespace storage

Result<std::unique_ptr<StorageEngine>> open_storage_engine(EventLoop& loop, Disk& disk,
                                                           IndexFactory& index_factory,
                                                           const StorageOptions& options) {
  if (options.min_segment_bytes < kDiskBlockSize || options.min_segment_bytes > options.max_segment_bytes ||
      options.reclaim_interval <= Duration::zero()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "invalid storage options: min_segment_bytes={} max_segment_bytes={} reclaim_interval={}ns",
        options.min_segment_bytes, options.max_segment_bytes, options.reclaim_interval.count());
  }
  SHOAL_ASSIGN(storage::StartupState startup,
               storage::load_data_directory(loop, disk, index_factory, options));
  auto engine = std::make_unique<storage::Engine>(
      storage::EngineContext{.loop = loop, .disk = disk, .index_factory = index_factory, .options = options},
      std::move(startup));
  SHOAL_TRY(engine->start());
  return std::unique_ptr<StorageEngine>(std::move(engine));
}

}  // namespace shoal
