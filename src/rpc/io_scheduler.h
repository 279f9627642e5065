// Limits the time that one loop iteration spends on reading from clients, or on writing to them. Thousands of
// sockets can be ready at once, and timers and Raft's connections must not wait for all of them.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/runtime/event_loop.h"

namespace shoal {

class IoScheduler {
 public:
  explicit IoScheduler(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // False if an operation must be postponed: this iteration's time is used up, or earlier operations are
  // waiting.
  bool may_run_operation();
  // Runs `operation` in a later iteration, in the order of these calls. It may destroy this object.
  void postpone_operation(Callback operation);

 private:
  bool has_time();
  void run_postponed_operations();

  EventLoop& loop_;
  // Of the first operation in this iteration. Shared with the callback that clears it.
  const std::shared_ptr<std::optional<MonotonicTime>> start_time_ =
      std::make_shared<std::optional<MonotonicTime>>();
  std::deque<Callback> postponed_operations_;
  Timer timer_;
};

}  // namespace shoal
