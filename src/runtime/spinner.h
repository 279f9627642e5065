// Busy waiting, which trades CPU time for the latency of waking a thread (journal/speed.md).
// A thread spins only while its events are frequent, it is mostly idle, and no other thread competes for its
// core. An idle process, one that is batching under load, and a crowded machine therefore pay almost nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/units.h"

namespace shoal {

struct SpinOptions {
  Duration max_duration = 500us;  // 0 turns spinning off.
  int max_busy_percent = 20;
};

class Spinner {
 public:
  explicit Spinner(SpinOptions options = {}) : options_(options) {}

  // Returns once `poll` has returned true, or else after calling `block`.
  void wait(absl::FunctionRef<bool()> poll, absl::FunctionRef<void()> block);
  // How long a wait would spin now.
  [[nodiscard]] Duration get_spin_duration() const;

  // Returns false if `poll` has not returned true within `timeout`, or if the core is contended.
  bool spin(Duration timeout, absl::FunctionRef<bool()> poll);

 private:
  SpinOptions options_;
  MonotonicTime wait_end_time_;
  // Moving averages.
  Duration mean_wait_ = 1s;
  Duration mean_work_ = 0s;
  MonotonicTime resume_time_;
  Duration pause_duration_ = 0s;
};

}  // namespace shoal
