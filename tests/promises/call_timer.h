// A recorded call can consist of several calls of the file system, and the documents bound each one's wait.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "promises/record.h"

namespace shoal::promises {

// Begins Call::result of such a recorded call.
constexpr std::string_view kLongestCallLabel = "longest_call_ms=";

class CallTimer {
 public:
  // Call it between two calls of the file system.
  void start_next_call() {
    const Duration now = get_record_time();
    longest_duration_ = std::max(longest_duration_.value_or(Duration()), now - start_time_);
    start_time_ = now;
  }

  // Returns the prefix for Call::result, which is empty after a single call.
  std::string finish_calls() {
    if (!longest_duration_) return "";
    const Duration duration = std::max<Duration>(*longest_duration_, get_record_time() - start_time_);
    return fmt::format("{}{} ", kLongestCallLabel, duration / 1ms);
  }

 private:
  Duration start_time_ = get_record_time();
  std::optional<Duration> longest_duration_;
};

// That of the recorded call which this thread is making.
inline CallTimer& get_call_timer() {
  thread_local CallTimer timer;
  return timer;
}

}  // namespace shoal::promises
