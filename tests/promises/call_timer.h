// A recorded call can consist of several calls of the file system, and the documents bound each one's wait.
#pragma once

#include <fmt/ranges.h>

#include <string_view>
#include <vector>

#include "promises/record.h"

namespace shoal::promises {

// Begins Call::result of such a recorded call. The offsets of its later calls from its start time follow.
constexpr std::string_view kCallOffsetsLabel = "call_offsets_ms=";

class CallTimer {
 public:
  // Call it between two calls of the file system.
  void start_next_call() { offsets_ms_.push_back((get_record_time() - start_time_) / 1ms); }

  // Returns the prefix for Call::result, which is empty after a single call.
  [[nodiscard]] std::string finish_calls() const {
    return offsets_ms_.empty() ? "" : fmt::format("{}{} ", kCallOffsetsLabel, fmt::join(offsets_ms_, ","));
  }

 private:
  Duration start_time_ = get_record_time();
  std::vector<std::int64_t> offsets_ms_;
};

// That of the recorded call which this thread is making.
inline CallTimer& get_call_timer() {
  thread_local CallTimer timer;
  return timer;
}

}  // namespace shoal::promises
