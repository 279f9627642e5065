#include "storage/checkpoint.h"

#include "base/common/big_endian.h"
#include "storage/index/key_checksum.h"

namespace shoal::storage {
namespace {

constexpr std::uint64_t kScanBatchBytes = 4 * kMiB;

// Adds the keys that its scans have passed to a checksum, which starts at `previous_sum`. The key at which
// a visitor ends a scan belongs to the next one.
class KeySummingReader final : public IndexReader {
 public:
  KeySummingReader(std::shared_ptr<IndexReader> snapshot, std::uint64_t previous_sum)
      : snapshot_(std::move(snapshot)), scanned_{.sum = previous_sum} {}

  Result<std::optional<std::string>> get(std::string_view key) override { return snapshot_->get(key); }

  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    SHOAL_ASSIGN(stored_, load_key_checksum(*snapshot_));
    scanned_.end_key = stored_.end_key;
    return snapshot_->scan(begin, end, [&](std::string_view key, std::string_view value) {
      const bool should_continue = visitor(key, value);
      if (should_continue) scanned_.add_key(key, get_stored_checksum(value));
      return should_continue;
    });
  }

  [[nodiscard]] std::uint64_t get_scanned_sum() const { return scanned_.sum; }
  [[nodiscard]] std::uint64_t get_stored_sum() const { return stored_.sum; }
  [[nodiscard]] bool covers_all_keys() const { return stored_.end_key == kFirstLocalKey; }

 private:
  std::shared_ptr<IndexReader> snapshot_;
  KeyChecksum scanned_;
  KeyChecksum stored_;
};

// A cursor is empty, or the sum of the keys scanned so far followed by the next key.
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
    cursor.resize(std::max(cursor.size(), sizeof(std::uint64_t)));
    const auto index =
        std::make_shared<KeySummingReader>(snapshot_.index, read_big_endian<std::uint64_t>(cursor, 0));
    const std::shared_ptr<IndexReader> reader = LayeredSnapshot{snapshot_.layers, index}.create_reader();
    const std::string first_key = cursor.substr(sizeof(std::uint64_t));
    SHOAL_CO_ASSIGN(StateBatch batch,
                    co_await generation_->read_batch(reader, first_key, max_bytes, BatchContent::kBlobs));
    std::string next_cursor;
    if (batch.next_key) {
      append_big_endian(next_cursor, index->get_scanned_sum());
      next_cursor += *batch.next_key;
    } else if (index->get_scanned_sum() != index->get_stored_sum()) {
      // The member keeps running: if a bug had made the stored sum wrong, every source would stop in turn.
      co_return make_error(ErrorCode::kCorruption,
                           "the source's scan differs from its written records: checksum={:x} expected={:x}",
                           index->get_scanned_sum(), index->get_stored_sum());
    }
    Bytes content = co_await context_.run_on_disk(
        DiskQueue::kBackground, [records = std::move(batch.records)] { return encode_records(records); });
    co_return CheckpointBatch{std::move(content), std::move(next_cursor), !batch.next_key,
                              !batch.next_key && index->covers_all_keys()};
  }

  Task<Result<std::uint64_t>> compute_digest() override {
    std::uint64_t digest = 0;
    const std::shared_ptr<IndexReader> reader = snapshot_.create_reader();
    for (std::optional<std::string> cursor = ""; cursor;) {
      SHOAL_CO_ASSIGN(StateBatch batch, co_await generation_->read_batch(reader, *cursor, kScanBatchBytes,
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
  LayeredSnapshot snapshot_;
  std::shared_ptr<RevocablePin> pin_;
};

}  // namespace

std::unique_ptr<Checkpoint> create_checkpoint(EngineContext& context,
                                              std::shared_ptr<Generation> generation) {
  return std::make_unique<GenerationCheckpoint>(context, std::move(generation));
}

}  // namespace shoal::storage
