#include "server/migration/move_pacer.h"

#include <algorithm>

#include "protocol/protocol_limits.h"

namespace shoal {
namespace {

// Under a rate limit, batches shrink so that the rate is even.
constexpr std::uint64_t kMinBatchBytes = 4 * kKiB;
constexpr std::uint64_t kLimitedBatchesPerSecond = 10;
// A batch grows by this multiple of the last period's writes.
constexpr std::uint64_t kCopiedBytesPerWrittenByte = 2;
constexpr std::uint64_t kMaxWrittenBytes = MovePacer::kMaxBatchBytes / kCopiedBytesPerWrittenByte;
// The longest that a paused move or a failed destination delays a write, unless batches are as slow.
constexpr Duration kWriteLimitTimeout = 1s;
// A set that serves this many requests during one batch is busy, and sleeps for as long as the batch took.
// Batches take longer when the sets are loaded, so the rate follows foreground latency.
constexpr std::uint64_t kBusyRequestCount = 8;
constexpr Duration kMaxBusySleep = 100ms;

}  // namespace

void MovePacer::set_rate_limit(std::uint64_t max_bytes_per_second) {
  if (std::exchange(max_bytes_per_second_, max_bytes_per_second) != max_bytes_per_second)
    sleep_interrupted_.notify_all();
}

bool MovePacer::try_reserve_bytes(std::uint64_t byte_count) {
  if (byte_count >= kMinBulkContentSize && written_bytes_ >= kMaxWrittenBytes &&
      loop_.now() < write_limit_expiry_)
    return false;
  written_bytes_ += byte_count;
  return true;
}

bool MovePacer::try_reserve_mutation(std::uint64_t byte_count) {
  if ((remaining_mutation_count_ == 0 && loop_.now() < write_limit_expiry_) || !try_reserve_bytes(byte_count))
    return false;
  if (remaining_mutation_count_ != 0) --remaining_mutation_count_;
  return true;
}

Task<> MovePacer::wait_for_period() {
  sleep_interrupted_.notify_all();
  co_await period_ended_.wait_for(write_limit_expiry_ - loop_.now());
}

void MovePacer::begin_batch() {
  batch_start_time_ = loop_.now();
  request_count_ = 0;
}

std::uint64_t MovePacer::get_batch_bytes(bool is_scanning) const {
  if (is_scanning && max_bytes_per_second_ != 0)
    return std::clamp(max_bytes_per_second_ / kLimitedBatchesPerSecond, kMinBatchBytes, kBatchBytes);
  return std::min(kBatchBytes + kCopiedBytesPerWrittenByte * previous_written_bytes_, kMaxBatchBytes);
}

void MovePacer::finish_batch(bool is_scanning) {
  previous_written_bytes_ = std::exchange(written_bytes_, 0);
  remove_write_limit();
  remaining_mutation_count_ = UINT64_MAX;
  // A limit that ended before the next reply would let the writes outrun a slow link.
  if (!is_scanning || max_bytes_per_second_ == 0)
    write_limit_expiry_ = loop_.now() + std::max(kWriteLimitTimeout, 2 * (loop_.now() - batch_start_time_));
}

void MovePacer::remove_write_limit() {
  write_limit_expiry_ = loop_.now();
  period_ended_.notify_all();
}

Task<> MovePacer::throttle(std::uint64_t byte_count) {
  if (request_count_ >= kBusyRequestCount)
    co_await sleep_interrupted_.wait_for(std::min(loop_.now() - batch_start_time_, kMaxBusySleep));
  while (max_bytes_per_second_ != 0) {
    const Duration delay =
        batch_start_time_ + Duration(Duration(1s).count() * byte_count / max_bytes_per_second_) - loop_.now();
    if (delay <= 0s) break;
    co_await sleep_interrupted_.wait_for(delay);
  }
}

}  // namespace shoal
