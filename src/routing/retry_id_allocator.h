// Issues the retry ids of one session. A channel has one request in flight, and its sequences increase.
#pragma once

#include <cstdint>
#include <vector>

#include "base/common/error.h"
#include "proto/set_service.pb.h"
#include "protocol/placement.h"

namespace shoal {

class RetryIdAllocator {
 public:
  explicit RetryIdAllocator(std::uint64_t session_id) : session_id_(session_id) {}

  [[nodiscard]] std::uint64_t get_session_id() const { return session_id_; }
  std::uint64_t allocate_sequence() { return ++last_sequence_; }

  // Sets the retry id of `request`, and returns its channel.
  std::uint32_t acquire_channel(pb::SetRequest& request, Timestamp clock) {
    if (free_channels_.empty()) free_channels_.push_back(channel_count_++);
    pb::RetryId& retry_id = *request.mutable_retry_id();
    retry_id.set_session_id(session_id_);
    retry_id.set_channel(free_channels_.back());
    retry_id.set_sequence(allocate_sequence());
    retry_id.set_started_at(clock);
    free_channels_.pop_back();
    return retry_id.channel();
  }

  // A request that timed out may still be on its way, and needs its channel's record to take effect only
  // once.
  void release_channel(std::uint32_t channel, ErrorCode result) {
    if (result != ErrorCode::kTimeout) free_channels_.push_back(channel);
  }

 private:
  std::uint64_t session_id_;
  std::uint64_t last_sequence_ = 0;
  std::uint32_t channel_count_ = 0;
  std::vector<std::uint32_t> free_channels_;
};

}  // namespace shoal
