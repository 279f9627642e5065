#include "storage/scrubber.h"

namespace shoal::storage {
namespace {

constexpr std::uint64_t kBatchBytes = 4 * kMiB;
// The rate limit counts a read as at least this large, which limits the rate of small reads.
constexpr std::uint64_t kMinBytesPerRead = 16 * kKiB;
// Bounds the work that a crash repeats. A save delays the log by two syncs.
constexpr Duration kSaveInterval = 10s;
// The superblock has a fixed size. A prefix sorts before its key, so resuming at it skips nothing.
constexpr std::size_t kMaxSavedKeySize = 512;

struct ScrubbedBatch {
  std::optional<std::string> next_key;  // Absent at the end.
  std::uint64_t cost_bytes = 0;
  SkippedKeyRange skipped_range;  // For the next batch.
};

// Adds the results to `report`, except for repaired_count.
Task<Result<ScrubbedBatch>> scrub_batch(EngineContext& context, std::shared_ptr<Generation> generation,
                                        std::string first_key, SkippedKeyRange skipped_range,
                                        ScrubReport& report) {
  AppliedState& state = generation->get_state();
  const ReadPin pin = state.get_pins().acquire_pin();
  const std::shared_ptr<IndexReader> snapshot = state.create_snapshot().create_reader();
  SHOAL_CO_ASSIGN(StateBatch batch, co_await generation->read_batch(
                                        create_skipping_reader(snapshot, skipped_range), std::move(first_key),
                                        kBatchBytes, BatchContent::kBlobsFromDisk));
  std::uint64_t blob_count = 0;
  for (const StateRecord& record : batch.records) {
    if (!record.location) continue;
    ++blob_count;
    // As in StorageStatistics::blob_bytes, against which the progress is measured.
    const std::uint64_t size = record.location->is_inline() ? 0 : record.location->size;
    report.blob_bytes += size;
    context.statistics.scrubbed_bytes += size;
    if (!record.is_damaged) continue;
    const BlobReader::DamagedBlob blob{record.key, *record.location};
    if (!co_await generation->get_blob_reader().find_remaining_damage(blob)) continue;
    ++report.unrepairable_count;
    if (report.unrepairable_keys.size() < ScrubReport::kMaxListedKeyCount)
      report.unrepairable_keys.push_back(record.key);
  }
  report.blob_count += blob_count;
  if (batch.next_key && *batch.next_key >= skipped_range.end) {
    Future<Result<SkippedKeyRange>> search = context.run_on_disk(
        DiskQueue::kBackground,
        [snapshot, key = *batch.next_key] { return find_unused_group_end(*snapshot, key); });
    Result<SkippedKeyRange> range = co_await search;
    if (!range) state.get_index().report_error(range.error());
    SHOAL_CO_ASSIGN(skipped_range, std::move(range));
  }
  co_return ScrubbedBatch{std::move(batch.next_key),
                          std::max(batch.byte_count, blob_count * kMinBytesPerRead),
                          std::move(skipped_range)};
}

}  // namespace

Scrubber::Scrubber(EngineContext& context, GenerationManager& generations)
    : context_(context),
      generations_(generations),
      record_(generations.get_superblock().scrub()),
      pass_restarted_(context.loop) {
  generations.set_switch_handler([this](std::uint64_t damaged_blob_count) {
    handle_rebuild(damaged_blob_count);
    return make_saved_record();
  });
}

void Scrubber::handle_rebuild(std::uint64_t damaged_blob_count) {
  record_.set_unrepairable_count(damaged_blob_count);
  if (record_.has_pass()) record_.mutable_pass()->clear_unrepairable_count();
  if (damaged_blob_count == 0) return;
  context_.loop.get_logger().error(
      "the rebuild lacks blobs that no member could supply: damaged_blob_count={}", damaged_blob_count);
  record_.mutable_pass()->Clear();
  pass_restarted_.notify_all();
}

Task<> Scrubber::run_background_passes() {
  // The owner sets StorageCallbacks::fetch_blob after the engine has started.
  co_await sleep_for(context_.loop, context_.options.reclaim_interval);
  while (!context_.has_failed) {
    if (!record_.has_pass()) {
      const std::uint64_t pass_count = record_.pass_count();
      co_await pass_restarted_.wait_for(choose_pause());
      if (pass_count != record_.pass_count()) continue;
    }
    co_await run_background_batch();
  }
}

// The time before a restart counts, so that frequent restarts do not prevent the next pass.
Duration Scrubber::choose_pause() const {
  // The jitter keeps the servers that share a disk from scrubbing together.
  const Duration interval = context_.options.scrub_interval;
  const Duration pause = interval / 2 + generate_jitter(context_.loop, interval);
  if (record_.pass_count() == 0) return pause;
  const Duration elapsed(context_.loop.get_wall_time_ns() - record_.last_pass_time());
  return pause - std::clamp(elapsed, Duration::zero(), pause);
}

Task<> Scrubber::run_background_batch() {
  ScrubReport report;
  std::shared_ptr<Generation> generation = generations_.get_current();
  if (record_.mutable_pass()->next_key().empty()) skipped_range_ = {};
  const Result<ScrubbedBatch> batch =
      co_await scrub_batch(context_, generation, record_.pass().next_key(), skipped_range_, report);
  if (!batch) co_return;
  if (!batch->next_key && !co_await generation->verify_index(context_.options.scrub_bytes_per_second))
    co_return;
  if (std::exchange(generation, nullptr)->is_stopped() || !record_.has_pass()) co_return;
  pb::ScrubRecord::Pass& pass = *record_.mutable_pass();
  pass.set_verified_bytes(pass.verified_bytes() + report.blob_bytes);
  pass.set_unrepairable_count(pass.unrepairable_count() + report.unrepairable_count);
  if (const std::optional<std::string>& next_key = batch->next_key) {
    pass.set_next_key(*next_key);
    skipped_range_ = batch->skipped_range;
  } else {
    finish_pass(pass.unrepairable_count());
  }
  co_await sleep_for(context_.loop,
                     Duration(1s) * batch->cost_bytes / context_.options.scrub_bytes_per_second);
}

Task<Result<ScrubReport>> Scrubber::run_requested_pass() {
  const auto report = std::make_shared<ScrubReport>();
  requested_report_ = report;
  const std::uint64_t initial_repair_count = context_.statistics.repair_count;
  SkippedKeyRange skipped_range;
  for (std::optional<std::string> next_key = ""; next_key;) {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    SHOAL_CO_ASSIGN(ScrubbedBatch batch,
                    co_await scrub_batch(context_, generation, *next_key, skipped_range, *report));
    skipped_range = std::move(batch.skipped_range);
    next_key = std::move(batch.next_key);
    if (!next_key) SHOAL_CO_TRY(co_await generation->verify_index(0));
    // The report must describe the generation that a rebuild has installed meanwhile.
    if (generation->is_stopped()) {
      next_key = "";
      skipped_range = {};
      *report = {};
    }
  }
  // A read or the background pass may have reached a damaged blob first.
  report->repaired_count = context_.statistics.repair_count - initial_repair_count;
  finish_pass(report->unrepairable_count);
  SHOAL_CO_TRY(co_await save_record());
  co_return *report;
}

void Scrubber::finish_pass(std::uint64_t unrepairable_count) {
  record_.clear_pass();
  record_.set_pass_count(record_.pass_count() + 1);
  record_.set_last_pass_time(context_.loop.get_wall_time_ns());
  record_.set_unrepairable_count(unrepairable_count);
}

void Scrubber::record_recovery() {
  record_.set_recovery_count(record_.recovery_count() + 1);
  record_.set_last_repair_time(context_.loop.get_wall_time_ns());
}

void Scrubber::count_repairs() {
  const std::uint64_t repair_count = context_.statistics.repair_count - recorded_repair_count_;
  if (repair_count == 0) return;
  recorded_repair_count_ += repair_count;
  record_.set_repaired_count(record_.repaired_count() + repair_count);
  record_.set_last_repair_time(context_.loop.get_wall_time_ns());
}

void Scrubber::handle_tick() {
  count_repairs();
  if (context_.loop.now() < next_save_time_ || !save_task_.empty()) return;
  next_save_time_ = context_.loop.now() + kSaveInterval;
  save_task_.spawn(save_record());
}

pb::ScrubRecord Scrubber::make_saved_record() const {
  pb::ScrubRecord record = record_;
  if (record.pass().next_key().size() > kMaxSavedKeySize)
    record.mutable_pass()->mutable_next_key()->resize(kMaxSavedKeySize);
  return record;
}

Task<Status> Scrubber::save_record() {
  count_repairs();
  pb::ScrubRecord record = make_saved_record();
  if (const std::uint64_t repair_count = recorded_repair_count_; repair_count != flushed_repair_count_) {
    const std::shared_ptr<Generation> generation = generations_.get_current();
    SHOAL_CO_TRY(co_await generation->flush_applied_state());
    flushed_repair_count_ = repair_count;
  }
  if (record.SerializeAsString() == generations_.get_superblock().scrub().SerializeAsString()) co_return {};
  co_return co_await generations_.save_scrub_record(std::move(record));
}

pb::ScrubStatus Scrubber::get_status() const {
  pb::ScrubStatus status;
  const std::shared_ptr<const ScrubReport> requested = requested_report_.lock();
  status.set_is_running(requested || (record_.has_pass() && context_.options.scrub_bytes_per_second > 0));
  status.set_total_bytes(generations_.get_current()->get_state().get_catalog().get_totals().live_bytes);
  // Verified blobs may have been removed since.
  status.set_verified_bytes(
      std::min(requested ? requested->blob_bytes : record_.pass().verified_bytes(), status.total_bytes()));
  status.set_read_bytes(context_.statistics.scrubbed_bytes);
  status.set_pass_count(record_.pass_count());
  status.set_last_pass_time(record_.last_pass_time());
  status.set_unrepairable_count(std::max(record_.unrepairable_count(), record_.pass().unrepairable_count()));
  const std::uint64_t new_repair_count = context_.statistics.repair_count - recorded_repair_count_;
  status.set_repaired_count(record_.repaired_count() + new_repair_count);
  status.set_inconsistent_segment_count(context_.statistics.inconsistent_segment_count);
  status.set_recovery_count(record_.recovery_count());
  status.set_last_repair_time(new_repair_count > 0 ? context_.loop.get_wall_time_ns()
                                                   : record_.last_repair_time());
  return status;
}

}  // namespace shoal::storage
