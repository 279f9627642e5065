// Measures each kernel request from when it is read until it is answered. Belongs to one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/common/duration_histogram.h"

namespace shoal {

class RequestTimer {
 public:
  // Ignores the opcodes that have no reply or that the mount does not implement.
  void record_request(std::uint64_t request_id, std::uint32_t opcode, MonotonicTime time);
  void record_reply(std::uint64_t request_id, int error_number, MonotonicTime time);

  [[nodiscard]] OperationLatencies get_latencies() const;
  [[nodiscard]] std::size_t get_pending_count() const { return pending_requests_.size(); }
  // Replies with EIO or ETIMEDOUT.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  struct PendingRequest {
    std::uint32_t opcode;
    MonotonicTime start_time;
  };

  absl::flat_hash_map<std::uint64_t, PendingRequest> pending_requests_;
  absl::flat_hash_map<std::uint32_t, DurationHistogram> latencies_;  // By opcode.
  std::uint64_t failure_count_ = 0;
};

}  // namespace shoal
