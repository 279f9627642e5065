// The longest wait, in each interval, for the cumulative acknowledgement of requests with ascending numbers.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/common/units.h"

namespace shoal::raft {

class LatencyMeter {
 public:
  void record_request(std::uint64_t number, MonotonicTime now) {
    if (requests_.size() < kMaxRequestCount) requests_.push_back({number, now});
  }
  // Acknowledges every request up to `number`.
  void record_reply(std::uint64_t number, MonotonicTime now) {
    for (; !requests_.empty() && requests_.front().number <= number; requests_.pop_front()) {
      add_sample(now);
      last_reply_latency_ = now - requests_.front().send_time;
    }
  }
  void discard_requests() { requests_.clear(); }

  // An unacknowledged request counts with its age.
  void finish_interval(MonotonicTime now) {
    if (!requests_.empty()) add_sample(now);
    has_sample_ = current_maximum_.has_value();
    maximum_ = std::exchange(current_maximum_, std::nullopt).value_or(maximum_);
  }
  // True if the last finished interval had a request.
  [[nodiscard]] bool has_sample() const { return has_sample_; }
  // Of the last finished interval that had a request.
  [[nodiscard]] Duration get_maximum() const { return maximum_; }
  [[nodiscard]] Duration get_last_reply_latency() const { return last_reply_latency_; }

 private:
  struct Request {
    std::uint64_t number;
    MonotonicTime send_time;
  };

  static constexpr std::size_t kMaxRequestCount = 1024;

  void add_sample(MonotonicTime now) {
    current_maximum_ =
        std::max(current_maximum_.value_or(Duration::zero()), now - requests_.front().send_time);
  }

  std::deque<Request> requests_;
  std::optional<Duration> current_maximum_;
  Duration maximum_{};
  Duration last_reply_latency_{};
  bool has_sample_ = false;
};

}  // namespace shoal::raft
