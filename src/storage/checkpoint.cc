#include "storage/checkpoint.h"

namespace shoal::storage {
namespace {

constexpr std::uint64_t kScanBatchBytes = 4 * kMiB;
// The throttle counts a read as at least this large, which limits the rate of small reads.
constexpr std::uint64_t kScrubBytesPerRead = 16 * kKiB;

class GenerationCheckpoint final : public Checkpoint {
 public:
  GenerationCheckpoint(EngineContext& context, std::shared_ptr<Generation> generation)
      : context_(context),
        generation_(std::move(generation)),
        position_(generation_->get_state().get_position()),
        snapshot_(generation_->get_state().create_snapshot()),
        pin_(generation_->get_state().get_pins().acquire_revocable_pin(context.loop.now())) {}

  [[nodiscard]] const AppliedPosition& get_position() const override { return position_; }

  Task<Result<CheckpointBatch>> read_batch(std::string cursor, std::uint64_t max_bytes) override {
    const ReadPin pin = pin_->pin;
    pin_->used_at = context_.loop.now();
    if (!pin)
      co_return make_error(ErrorCode::kUnavailable, "checkpoint was released to free disk space: index={}",
                           position_.index);
    SHOAL_CO_ASSIGN(StateBatch batch, co_await generation_->read_batch(snapshot_, std::move(cursor),
                                                                       max_bytes, BatchContent::kBlobs));
    Bytes content = co_await context_.run_on_disk(
        DiskQueue::kBackground, [records = std::move(batch.records)] { return encode_records(records); });
    co_return CheckpointBatch{std::move(content), batch.next_key.value_or(""), !batch.next_key};
  }

  Task<Result<std::uint64_t>> compute_digest() override {
    std::uint64_t digest = 0;
    for (std::optional<std::string> cursor = ""; cursor;) {
      SHOAL_CO_ASSIGN(StateBatch batch, co_await generation_->read_batch(snapshot_, *cursor, kScanBatchBytes,
                                                                         BatchContent::kLocations));
      cursor = std::move(batch.next_key);
      digest = co_await context_.run_on_disk(DiskQueue::kBackground,
                                             [digest, records = std::move(batch.records)]() mutable {
                                               return update_digest(digest, std::exchange(records, {}));
                                             });
    }
    co_return digest;
  }

 private:
  EngineContext& context_;
  std::shared_ptr<Generation> generation_;
  AppliedPosition position_;
  std::shared_ptr<IndexReader> snapshot_;
  std::shared_ptr<RevocablePin> pin_;
};

// Advances `cursor`, and returns the cost of the batch in bytes.
Task<Result<std::uint64_t>> scrub_batch(std::shared_ptr<Generation> generation,
                                        std::optional<std::string>& cursor, ScrubReport& report) {
  AppliedState& state = generation->get_state();
  const ReadPin pin = state.get_pins().acquire_pin();
  SHOAL_CO_ASSIGN(StateBatch batch,
                  co_await generation->read_batch(state.create_snapshot(), cursor.value_or(""),
                                                  kScanBatchBytes, BatchContent::kBlobsFromDisk));
  cursor = std::move(batch.next_key);
  report.repaired_count += batch.repaired_count;
  std::uint64_t blob_count = 0;
  for (const StateRecord& record : batch.records) {
    if (!record.location) continue;
    ++blob_count;
    report.blob_bytes += record.location->size;
    // Peers no longer have a blob that was removed or replaced during the repair, and nobody needs it.
    if (record.is_damaged && state.get_index().find(record.key) == encode_location(*record.location))
      ++report.unrepairable_count;
  }
  report.blob_count += blob_count;
  co_return std::max(batch.byte_count, blob_count * kScrubBytesPerRead);
}

}  // namespace

std::unique_ptr<Checkpoint> create_checkpoint(EngineContext& context,
                                              std::shared_ptr<Generation> generation) {
  return std::make_unique<GenerationCheckpoint>(context, std::move(generation));
}

Task<Result<ScrubReport>> scrub_state(EngineContext& context, const std::shared_ptr<Generation>& generation,
                                      std::uint64_t bytes_per_second) {
  ScrubReport report;
  for (std::optional<std::string> cursor = ""; cursor;) {
    const std::uint64_t previous_blob_bytes = report.blob_bytes;
    SHOAL_CO_ASSIGN(const std::uint64_t cost_bytes, co_await scrub_batch(generation, cursor, report));
    context.statistics.scrubbed_bytes += report.blob_bytes - previous_blob_bytes;
    if (bytes_per_second > 0) co_await sleep_for(context.loop, Duration(1s) * cost_bytes / bytes_per_second);
  }
  co_return report;
}

}  // namespace shoal::storage
