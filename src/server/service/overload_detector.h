// Tells a leader that its clients' requests wait in a queue before they arrive, whether that is in its
// sockets or on a link. One slow client does not cause that. Nor does a pause of this process, since the
// requests that waited for it arrive together. No safety property depends on the result.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

// Returns the longest interval between a live client's renewals behind a queue with this delay.
Duration compute_queued_renewal_interval(Duration queue_delay);

class OverloadDetector {
 public:
  explicit OverloadDetector(const LeaderContext& context);

  // Call it when `request` arrives.
  void record_request(const pb::SetRequest& request);
  // True soon after a queue has formed that makes clients search for the leader.
  [[nodiscard]] bool has_queue() const { return queue_.is_confirmed(context_.loop.now()); }
  // True once most requests have been over a second late for some seconds.
  [[nodiscard]] bool is_overloaded() const { return overload_.is_confirmed(context_.loop.now()); }
  // Returns the longest delay of a request since the previous call, or 0 without an overload. Without
  // any request, the queue may hold only handshakes and probes, so the time since the last one is added.
  Duration take_max_delay();
  // Returns for how long the present overload can keep a live client silent, or 0 without one. Apply the
  // greatest result during a silence, since a queue that holds only handshakes is not detected.
  [[nodiscard]] Duration get_max_live_silence() const;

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

    void record_request(std::uint64_t session_id, Duration delay, MonotonicTime now);
    [[nodiscard]] bool is_confirmed(MonotonicTime now) const;
    [[nodiscard]] Duration get_peak_delay() const { return peak_delay_; }

   private:
    [[nodiscard]] bool has_ended(MonotonicTime now) const;

    Limits limits_;
    int score_ = 0;
    Duration peak_delay_{};
    MonotonicTime start_time_;
    MonotonicTime last_late_time_;
    std::uint64_t first_session_id_ = 0;
    bool has_other_session_ = false;
  };

  const LeaderContext& context_;
  const MonotonicTime start_time_ = context_.loop.now();
  LatePeriod queue_;
  LatePeriod overload_;
  Duration max_delay_{};
  MonotonicTime last_expected_time_;              // When the last request would have arrived without a queue.
  MonotonicTime last_timely_time_ = start_time_;  // When the last request arrived that was not late.
};

}  // namespace shoal
