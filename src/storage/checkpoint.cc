#include "storage/checkpoint.h"

namespace shoal::storage {
namespace {

constexpr std::uint64_t kScanBatchBytes = 4 * kMiB;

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

}  // namespace

std::unique_ptr<Checkpoint> create_checkpoint(EngineContext& context,
                                              std::shared_ptr<Generation> generation) {
  return std::make_unique<GenerationCheckpoint>(context, std::move(generation));
}

}  // namespace shoal::storage
