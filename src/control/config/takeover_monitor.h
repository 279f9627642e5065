// Finds the moves whose destination has taken over while their source, which would redirect clients, is down.
//
// Such a move stays unrecorded: the source must still be able to send its copy to a revived destination.
#pragma once

#include <map>

#include "base/runtime/task_scope.h"
#include "control/config/server_monitor.h"

namespace shoal {

class TakeoverMonitor {
 public:
  TakeoverMonitor(Transport& transport, const ServerMonitor& monitor);

  // Adds a redirect for the slots of each such move.
  void add_redirects(pb::ServerUpdate& update) const;

 private:
  struct Takeover {
    std::uint64_t move_epoch = 0;
    std::uint64_t revival_count = 0;  // Of the layout before the query. A recovery voids every redirect.
  };

  [[nodiscard]] bool is_current(SetId source_id, const Takeover& takeover) const;
  Task<> poll_destinations();
  Task<Status> poll_destination(pb::Move move);

  Transport& transport_;
  const ServerMonitor& monitor_;
  const Configuration& configuration_;
  VolumeLayout routing_layout_;          // A copy, because a router merges replies into it.
  std::map<SetId, Takeover> takeovers_;  // By source.
  TaskScope tasks_;
};

}  // namespace shoal
