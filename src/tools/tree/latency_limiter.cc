#include "tools/tree/latency_limiter.h"

#include <algorithm>

namespace shoal::tree {
namespace {

constexpr Duration kProbePeriod = 2s;
// If the running operations admit no other for this long, they wait for a lease or a leader, and not in a
// queue. They then stop counting, so that such waits overlap.
constexpr Duration kStallDuration = 100ms;

}  // namespace

Task<LatencyLimiter::Permit> LatencyLimiter::acquire_permit() {
  if (waiters_.empty()) {
    if (running_count_ < limit_) co_return start_operation();
    start_stall_timer();
  }
  co_return co_await waiters_.emplace_back(loop_).get_future();
}

LatencyLimiter::Permit LatencyLimiter::start_operation() {
  ++running_count_;
  last_start_time_ = loop_.now();
  return {this, Releaser{loop_.now()}};
}

void LatencyLimiter::finish_operation(MonotonicTime start_time) {
  if (start_time >= count_start_time_) --running_count_;
  if (start_time >= round_start_time_ && ++round_sample_count_ > limit_) {
    round_latency_ = std::min(round_latency_, loop_.now() - start_time);
    if (round_sample_count_ == 2 * limit_) finish_round();
  }
  admit_waiters();
}

void LatencyLimiter::finish_round() {
  if (limit_after_probe_) {
    base_latency_ = round_latency_;
    next_probe_time_ = loop_.now() + kProbePeriod;
    return start_round(*std::exchange(limit_after_probe_, std::nullopt));
  }
  // At the least limit, a higher latency is due to other clients or to the set itself.
  base_latency_ = limit_ == kMinLimit ? round_latency_ : std::min(base_latency_, round_latency_);
  // The latency of a busy set is proportional to the number of its operations.
  std::size_t limit = round_latency_ < base_latency_ + kTargetQueueDelay / 2
                          ? 2 * limit_
                          : limit_ * (base_latency_ + kTargetQueueDelay) / round_latency_;
  // A limit that delays no operation says nothing about a greater one.
  limit = std::clamp(limit, std::max(kMinLimit, limit_ / 2), waiters_.empty() ? limit_ : 2 * limit_);
  if (loop_.now() >= next_probe_time_) limit_after_probe_ = std::exchange(limit, kMinLimit);
  start_round(limit);
}

void LatencyLimiter::start_round(std::size_t limit) {
  limit_ = limit;
  round_start_time_ = loop_.now();
  round_sample_count_ = 0;
  round_latency_ = Duration::max();
}

void LatencyLimiter::admit_waiters() {
  while (!waiters_.empty() && running_count_ < limit_) {
    // The permit of a cancelled wait is released with its promise.
    const Promise<Permit> promise = std::move(waiters_.front());
    waiters_.pop_front();
    promise.set_value(start_operation());
  }
  if (waiters_.empty()) stall_timer_.cancel();
}

void LatencyLimiter::start_stall_timer() {
  stall_timer_.start(kStallDuration, [this] {
    start_stall_timer();
    if (loop_.now() - last_start_time_ < kStallDuration) return;
    running_count_ = 0;
    count_start_time_ = loop_.now();
    admit_waiters();
  });
}

}  // namespace shoal::tree
