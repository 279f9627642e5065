// Measures for how long the holder of each pending append's epoch has not renewed it. Cancelling an append
// is safe at any time, so renewals are not logged.
#pragma once

#include <map>

#include "server/service/leader_context.h"

namespace shoal {

class PendingAppends {
 public:
  explicit PendingAppends(LeaderContext& context) : context_(context) {}

  // Returns 0 if no append is pending.
  std::uint64_t get_epoch(InodeId inode_id);
  void record_renewal(InodeId inode_id, std::uint64_t epoch);
  // Returns the time since the last renewal of `epoch`, or else since the first call for it.
  Duration measure_idle_time(InodeId inode_id, std::uint64_t epoch);
  void record_keepalive(InodeId inode_id);
  // As measure_idle_time, but a keepalive counts too.
  Duration measure_time_since_contact(InodeId inode_id, std::uint64_t epoch);
  void remove_ended_appends();

 private:
  struct RenewalTimes {
    MonotonicTime renewal_time;
    MonotonicTime contact_time;  // Of the last renewal or keepalive.
  };

  RenewalTimes& find_or_add_times(InodeId inode_id, std::uint64_t epoch);

  LeaderContext& context_;
  std::map<std::pair<InodeId, std::uint64_t>, RenewalTimes> renewal_times_;
};

}  // namespace shoal
