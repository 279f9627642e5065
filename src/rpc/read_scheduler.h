// Limits the time that one loop iteration spends on reading from clients. Thousands of sockets can become
// readable at once, and timers and Raft's connections must not wait for all of them.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "runtime/event_loop.h"

namespace shoal {

class ReadScheduler {
 public:
  explicit ReadScheduler(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // False if a read must be postponed: this iteration's time is used up, or earlier reads are waiting.
  bool may_read();
  // Runs `read` in a later iteration, in the order of these calls. It may destroy this object.
  void postpone_read(Callback read);

 private:
  bool has_time();
  void run_postponed_reads();

  EventLoop& loop_;
  // Of the first read in this iteration. Shared with the callback that clears it.
  const std::shared_ptr<std::optional<MonotonicTime>> start_time_ =
      std::make_shared<std::optional<MonotonicTime>>();
  std::deque<Callback> postponed_reads_;
  Timer timer_;
};

}  // namespace shoal
