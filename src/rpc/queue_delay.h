// Keeps the time in the queues of one connection out of the timeouts of calls with `accepts_late_reply`.
// A connection delivers in order, so a repeated request would only wait behind the first and lengthen the
// queue. Such a timeout therefore passes only once a call that started later has been answered.
#pragma once

#include <algorithm>

#include "base/runtime/timer_queue.h"

namespace shoal {

constexpr Duration kMaxTimeoutExtension = 1min;

class QueueDelay {
 public:
  void record_reply(MonotonicTime start_time, MonotonicTime reply_time) {
    if (start_time < answered_start_time_) return;
    answered_start_time_ = start_time;
    round_trip_time_ = reply_time - start_time;
  }

  // The latest start of a call that has been answered.
  [[nodiscard]] MonotonicTime get_answered_start_time() const { return answered_start_time_; }

  // `deadline` is that of a call which started at `start_time`. A later reply can lower the result.
  [[nodiscard]] MonotonicTime extend_deadline(MonotonicTime start_time, MonotonicTime deadline) const {
    return compute_deadline(deadline, answered_start_time_ > start_time
                                          ? std::min(round_trip_time_, kMaxTimeoutExtension)
                                          : kMaxTimeoutExtension);
  }

 private:
  MonotonicTime answered_start_time_;
  Duration round_trip_time_{};  // Of that call.
};

}  // namespace shoal
