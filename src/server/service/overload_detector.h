// Tells a leader that its clients' requests wait in a queue before they arrive, whether that is in its
// sockets or on a link. One slow client does not cause that. Nor does a pause of this process, since the
// requests that waited for it arrive together.
//
// A queue can hide every request from the leader, so only a timely request proves that there is none. A term
// begins without that proof, and a late request revokes it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/service/leader_context.h"

namespace shoal {

// Returns the longest interval between a live client's renewals behind a queue with this delay.
Duration compute_queued_renewal_interval(Duration queue_delay);

class OverloadDetector {
 public:
  struct QueueDelays {
    Duration shared{};            // It applies to every session.
    Duration of_late_sessions{};  // It includes a queue that only they pass. See is_session_late.
  };

  OverloadDetector(const LeaderContext& context, const Transport& transport);

  // Call it when `request` arrives.
  void record_request(const pb::SetRequest& request, const std::vector<Bytes>& payloads);
  // True soon after a queue has formed that makes clients search for the leader.
  [[nodiscard]] bool has_queue() const { return queue_.is_confirmed(context_.loop.now()); }
  // True once most requests have been over a second late for some seconds.
  [[nodiscard]] bool is_overloaded() const { return overload_.is_confirmed(context_.loop.now()); }
  // True while a live client's renewal may be in a queue, even if nothing shows one. It is for decisions
  // whose postponement costs only space.
  [[nodiscard]] bool may_delay_renewals() const;
  // Returns the longest delays since the previous call, or 0 if nothing shows a queue. Without any request,
  // the queue may hold only handshakes and probes, so the time since the last one is added.
  QueueDelays take_max_delays();
  // True if the session is among the first ones with a late request in the latest period of such requests.
  [[nodiscard]] bool is_session_late(std::uint64_t session_id) const {
    return overload_.has_session(session_id);
  }
  // True if all delays that this term has reported were presumed from a few stalled handshakes, and a timely
  // request has disproved them.
  [[nodiscard]] bool is_queue_disproved() const { return !unverified_time_ && !has_measured_delay_; }
  // Returns for how long the shared queue can keep a live client silent, or 0 if nothing shows a queue. Apply
  // the greatest result during a silence, since a client reconnects only some time after the queue has
  // drained.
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
    [[nodiscard]] int get_session_count() const { return static_cast<int>(session_ids_.size()); }
    [[nodiscard]] bool has_session(std::uint64_t id) const { return session_ids_.contains(id); }

   private:
    [[nodiscard]] bool has_ended(MonotonicTime now) const;

    Limits limits_;
    int score_ = 0;
    Duration peak_delay_{};
    MonotonicTime start_time_;
    MonotonicTime last_late_time_;
    absl::flat_hash_set<std::uint64_t> session_ids_;  // The first ones that were late.
  };

  // True if the queue of unverified_time_ may still exist.
  [[nodiscard]] bool is_unverified() const;
  [[nodiscard]] bool has_stalled_handshake() const;
  // Returns for how long the handshakes of several clients have been stalled, or 0.
  [[nodiscard]] Duration measure_handshake_delay() const;
  [[nodiscard]] bool has_sign_of_queue() const;
  // Returns the delay in the queue that all clients share, if their requests have shown `request_delay`.
  [[nodiscard]] Duration compute_shared_delay(Duration request_delay) const;

  const LeaderContext& context_;
  const Transport& transport_;
  const MonotonicTime start_time_ = context_.loop.now();
  LatePeriod queue_;
  LatePeriod overload_;
  Duration max_delay_{};
  // When the last request would have arrived without a queue.
  MonotonicTime last_expected_time_ = start_time_;
  MonotonicTime last_timely_time_ = start_time_;  // When the last request arrived that was not late.
  // The start of the term or the last late request. Absent if a timely request has followed.
  std::optional<MonotonicTime> unverified_time_ = start_time_;
  bool was_overloaded_ = false;      // At unverified_time_.
  bool has_measured_delay_ = false;  // Of a request or of several clients' handshakes, in this term.
};

}  // namespace shoal
