// Counts the client connections that have recently sent this member a request. See ClientTraffic.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "proto/set_service.pb.h"
#include "raft/replicated_log.h"

namespace shoal {

class ClientTrafficMeter {
 public:
  void record_request(const Peer& peer, const pb::SetRequest& request, MonotonicTime now) {
    if (peer.role == Role::kServer) return;
    // A member without a leader is not measured.
    if (now > expiry_check_time_ + 2 * kWindowDuration) remove_expired_connections(now);
    request_times_[peer.connection_id] = now;
    if (request.ping().waits_for_leadership() && !request.ping().is_long_poll())
      search_times_[peer.connection_id] = now;
    if (!request.ping().silent_leader_address().empty()) silence_report_time_ = now;
  }
  void record_reply(std::size_t byte_count) { reply_bytes_ += byte_count; }

  ClientTraffic measure_traffic(MonotonicTime now) {
    remove_expired_connections(now);
    // Reports of a silent leader count as one search, which makes it test its links but not hand over.
    const std::size_t min_searching_count = now <= silence_report_time_ + kWindowDuration ? 1 : 0;
    return {
        .connection_count = static_cast<std::uint32_t>(request_times_.size()),
        .searching_count = static_cast<std::uint32_t>(std::max(search_times_.size(), min_searching_count)),
        .reply_bytes = reply_bytes_};
  }

 private:
  // Exceeds the time between the probes of a search in its first 2 s.
  static constexpr Duration kWindowDuration = 750ms;

  void remove_expired_connections(MonotonicTime now) {
    expiry_check_time_ = now;
    for (auto* times : {&request_times_, &search_times_})
      absl::erase_if(*times, [now](const auto& item) { return now - item.second > kWindowDuration; });
  }

  absl::flat_hash_map<ConnectionId, MonotonicTime> request_times_;
  absl::flat_hash_map<ConnectionId, MonotonicTime> search_times_;
  MonotonicTime expiry_check_time_ = MonotonicTime::min();
  MonotonicTime silence_report_time_ = MonotonicTime::min();
  std::uint64_t reply_bytes_ = 0;
};

}  // namespace shoal
