// Issues the retry ids of one session. A lane has one request in flight, and its sequences increase.
#pragma once

#include <cstdint>
#include <vector>

#include "common/error.h"
#include "layout/placement.h"
#include "proto/set_service.pb.h"

namespace shoal {

class RetryLanes {
 public:
  explicit RetryLanes(std::uint64_t session_id) : session_id_(session_id) {}

  [[nodiscard]] std::uint64_t get_session_id() const { return session_id_; }
  std::uint64_t allocate_sequence() { return ++last_sequence_; }

  // Sets the retry id of `request`, and returns its lane.
  std::uint32_t acquire_lane(pb::SetRequest& request, Timestamp clock) {
    if (free_lanes_.empty()) free_lanes_.push_back(lane_count_++);
    pb::RetryId& retry_id = *request.mutable_retry_id();
    retry_id.set_session_id(session_id_);
    retry_id.set_lane(free_lanes_.back());
    retry_id.set_sequence(allocate_sequence());
    retry_id.set_started_at(clock);
    free_lanes_.pop_back();
    return retry_id.lane();
  }

  // A request that timed out may still be on its way, and needs its lane's record to take effect only once.
  void release_lane(std::uint32_t lane, ErrorCode result) {
    if (result != ErrorCode::kTimeout) free_lanes_.push_back(lane);
  }

 private:
  std::uint64_t session_id_;
  std::uint64_t last_sequence_ = 0;
  std::uint32_t lane_count_ = 0;
  std::vector<std::uint32_t> free_lanes_;
};

}  // namespace shoal
