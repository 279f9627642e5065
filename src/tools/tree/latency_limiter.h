// Limits the concurrent operations of a bulk command on one replica set, so that they keep the set busy but
// add only a short queue, in which the requests of other clients wait too (journal/bulk-commands-yield.md).
//
// The limit changes in rounds of twice as many operations. The first half builds up the queue. The least
// latency of the second half shows it, even if some operations wait for a lease or need several commits.
// A periodic round at the least limit, the probe, measures the latency without that queue.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/runtime/async.h"

namespace shoal::tree {

// It outlives its permits.
class LatencyLimiter {
 public:
  struct Releaser {
    void operator()(LatencyLimiter* limiter) const { limiter->finish_operation(start_time); }
    MonotonicTime start_time;
  };
  using Permit = std::unique_ptr<LatencyLimiter, Releaser>;

  static constexpr Duration kTargetQueueDelay = 8ms;

  explicit LatencyLimiter(EventLoop& loop) : loop_(loop), stall_timer_(loop) {}

  // An operation lasts until its permit is destroyed. Waiters are served in order.
  Task<Permit> acquire_permit();

 private:
  static constexpr std::size_t kMinLimit = 8;

  Permit start_operation();
  void finish_operation(MonotonicTime start_time);
  void finish_round();
  void start_round(std::size_t limit);
  void admit_waiters();
  void start_stall_timer();

  EventLoop& loop_;
  std::size_t limit_ = kMinLimit;
  std::size_t running_count_ = 0;  // Of the operations that have started since count_start_time_.
  MonotonicTime count_start_time_ = loop_.now();
  std::deque<Promise<Permit>> waiters_;
  Duration base_latency_{};                                   // Without a queue of these operations.
  std::optional<std::size_t> limit_after_probe_ = kMinLimit;  // Set during a probe.
  MonotonicTime next_probe_time_;
  MonotonicTime round_start_time_ = loop_.now();
  std::size_t round_sample_count_ = 0;
  Duration round_latency_ = Duration::max();
  MonotonicTime last_start_time_ = loop_.now();
  Timer stall_timer_;  // Runs while there are waiters.
};

}  // namespace shoal::tree
