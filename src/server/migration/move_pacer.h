// Divides a source's time between a move and its clients. The move yields to a busy set, but outruns the
// writes to its own slots: otherwise it would never finish, or its handoff would stall them for long.
//
// A period lasts from the reply to one batch until the reply to the next.
#pragma once

#include "base/runtime/async.h"

namespace shoal {

class MovePacer {
 public:
  // A batch is one log entry at the destination; its size determines how long it delays other commits.
  static constexpr std::uint64_t kBatchBytes = kMiB;
  static constexpr std::uint64_t kMaxBatchBytes = 8 * kMiB;

  explicit MovePacer(EventLoop& loop) : loop_(loop), period_ended_(loop), sleep_interrupted_(loop) {}

  // 0 is unlimited.
  void set_rate_limit(std::uint64_t max_bytes_per_second);
  [[nodiscard]] bool has_rate_limit() const { return max_bytes_per_second_ != 0; }
  void count_request() { ++request_count_; }

  // For a write to the moving slots. If it returns false, await wait_for_period and repeat.
  bool try_reserve_bytes(std::uint64_t byte_count);
  // As try_reserve_bytes, for any mutation of the moving slots.
  bool try_reserve_mutation(std::uint64_t byte_count);
  Task<> wait_for_period();

  // Starts the work that the next call of throttle refers to.
  void begin_batch();
  [[nodiscard]] std::uint64_t get_batch_bytes(bool is_scanning) const;
  // Ends a period. Writes are limited in the next one, unless the rate limit is what delays the move.
  void finish_batch(bool is_scanning);
  // Admits only `count` further mutations in this period.
  void limit_mutations(std::uint64_t count) { remaining_mutation_count_ = count; }
  void remove_write_limit();
  // Sleeps after a batch of `byte_count` bytes, to keep to the share of time and the rate limit.
  Task<> throttle(std::uint64_t byte_count);

 private:
  EventLoop& loop_;
  Notifier period_ended_;
  Notifier sleep_interrupted_;
  std::uint64_t max_bytes_per_second_ = 0;
  MonotonicTime batch_start_time_ = loop_.now();
  std::uint64_t request_count_ = 0;  // Since then.
  MonotonicTime write_limit_expiry_ = MonotonicTime::min();
  std::uint64_t written_bytes_ = 0;  // In this period.
  std::uint64_t previous_written_bytes_ = 0;
  std::uint64_t remaining_mutation_count_ = UINT64_MAX;
};

}  // namespace shoal
