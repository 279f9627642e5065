// Busy waiting, which trades CPU time for the latency of waking a thread (journal/commit.md).
// A thread spins only while an event is likely to come soon, it has little work for each event, the machine
// has spare cores, and no other thread competes for its core. An idle process, one that is batching under
// load, and an oversubscribed machine therefore pay almost nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/common/units.h"

namespace shoal {

struct SpinOptions {
  // Spinning saves a wakeup for each event of a serial load. It is off because it costs up to a core for each
  // process. Set 800us where cores are free and one caller's latency matters (journal/mount-cpu.md).
  Duration max_duration = 0s;
  // For a disk write, if it is longer than max_duration. See SyncedWriter.
  Duration max_write_duration = 0s;
  // A wakeup takes about 50 us. A thread whose mean work between two waits exceeds this does not spin.
  Duration max_mean_work = 50us;
};

// For a server or a mount, whose one thread is on the path of every serialized operation.
inline SpinOptions make_daemon_spin_options(Duration max_duration) {
  return {.max_duration = max_duration, .max_write_duration = 800us, .max_mean_work = 200us};
}

// Decides how long to spin. Reads no clock.
class SpinPolicy {
 public:
  explicit SpinPolicy(SpinOptions options = {}) : options_(options) {}

  // `is_completion_expected`: a disk write is in flight, which justifies a spin at any event rate.
  [[nodiscard]] Duration get_spin_duration(MonotonicTime time, bool is_completion_expected) const;
  void record_wait(MonotonicTime start_time, MonotonicTime end_time);
  [[nodiscard]] Duration get_total_wait() const { return total_wait_; }
  // Another thread ran on this core from `start_time` to `end_time`. Suspends spinning for a while.
  void record_contention(MonotonicTime start_time, MonotonicTime end_time);

 private:
  [[nodiscard]] Duration get_short_spin_duration() const;

  SpinOptions options_;
  MonotonicTime wait_end_time_;
  Duration total_wait_ = 0s;
  // Moving averages.
  Duration mean_wait_ = 1s;
  Duration mean_work_ = 0s;
  double long_spin_hit_rate_ = 0;  // Of the waits that outlast a short spin.
  MonotonicTime resume_time_;
  Duration pause_duration_ = 0s;
};

// Returns once `poll` has returned true, or else after calling `block`.
void spin_then_block(SpinPolicy& policy, Duration spin_duration, absl::FunctionRef<bool()> poll,
                     absl::FunctionRef<void()> block);

}  // namespace shoal
