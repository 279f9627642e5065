// Tells a leader that its clients' requests wait in a queue before they arrive, whether that is in its
// sockets or on a link. One slow client does not cause that. Nor does a pause of this process, since the
// requests that waited for it arrive together. No safety property depends on the result.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

class OverloadDetector {
 public:
  explicit OverloadDetector(const LeaderContext& context);

  // Call it when `request` arrives.
  void record_request(ConnectionId connection_id, const pb::SetRequest& request);
  // True soon after a queue has formed that makes clients search for the leader.
  [[nodiscard]] bool has_queue() const { return queue_.is_confirmed(context_.loop.now()); }
  // True once most requests have been over a second late for some seconds.
  [[nodiscard]] bool is_overloaded() const { return overload_.is_confirmed(context_.loop.now()); }
  // Returns the longest delay of a request since the previous call, or 0 without an overload. Without
  // any request, the queue may hold only handshakes and probes, so the time since the last one is added.
  Duration take_max_delay();

 private:
  // A period in which most requests are late.
  class LatePeriod {
   public:
    struct Limits {
      Duration max_timely_delay;
      Duration min_duration;
      Duration retention;  // Without any request. A queue may hold only handshakes and probes for a time.
    };

    explicit LatePeriod(Limits limits) : limits_(limits) {}

    void record_request(ConnectionId connection_id, Duration delay, MonotonicTime now);
    [[nodiscard]] bool is_confirmed(MonotonicTime now) const;

   private:
    [[nodiscard]] bool has_ended(MonotonicTime now) const;

    Limits limits_;
    int score_ = 0;
    MonotonicTime start_time_;
    MonotonicTime last_late_time_;
    ConnectionId first_connection_id_ = 0;
    bool has_other_connection_ = false;
  };

  const LeaderContext& context_;
  LatePeriod queue_;
  LatePeriod overload_;
  Duration max_delay_{};
  MonotonicTime last_expected_time_;  // When the last request would have arrived without a queue.
};

}  // namespace shoal
