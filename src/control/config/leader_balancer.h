// Evens out the number of set leaders on each host, since a leader sends every write to two followers.
// A host is the host part of a server's address. Nothing is replicated, and a leader may ignore the advice.
//
// Each server process is proposed at most once an hour, so a handover for another reason starts no cycle.
#pragma once

#include <map>

#include "base/runtime/async.h"
#include "control/config/server_monitor.h"

namespace shoal {

class LeaderBalancer {
 public:
  LeaderBalancer(EventLoop& loop, const ServerMonitor& monitor);

  // Returns the member to which the leader `member_id` should hand over, once. Otherwise 0.
  std::uint64_t take_successor_id(std::uint64_t member_id);

 private:
  using ProcessId = std::pair<std::uint64_t, std::uint64_t>;  // Member id and boot count.

  Task<> plan_periodically();
  void plan_handovers();

  EventLoop& loop_;
  const ServerMonitor& monitor_;
  std::map<std::uint64_t, std::uint64_t> successor_ids_;  // By the leader's member id.
  std::map<ProcessId, MonotonicTime> proposal_times_;
  TaskScope tasks_;
};

}  // namespace shoal
