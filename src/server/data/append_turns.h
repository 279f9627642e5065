// Lets one call's appends follow each other, when a kernel has split that call (journal/split-calls.md).
//
// A turn only delays other appends and truncations. Each later part names the size that it expects, so it
// fails if the turn has expired or the leader has changed, and the size has changed.
#pragma once

#include <map>
#include <memory>

#include "proto/set_service.pb.h"
#include "server/admission/record_queues.h"

namespace shoal {

class AppendTurns {
 public:
  using Guard = std::shared_ptr<void>;

  explicit AppendTurns(EventLoop& loop) : loop_(loop), queues_(loop) {}

  // Keep the result until the reply. Returns null after kMaxQueueWait. A `turn_id` of 0 keeps no turn.
  Task<Guard> wait_for_turn(InodeId inode_id, std::uint64_t turn_id);
  void end_turn(const pb::AppendTurn& turn) { turns_.erase({turn.inode_id(), turn.turn_id()}); }

 private:
  using Key = std::pair<InodeId, std::uint64_t /*turn_id*/>;

  struct Turn {
    Turn(EventLoop& loop, RecordQueues& queues) : ticket(queues), expiry_timer(loop) {}

    RecordQueues::Ticket ticket;
    Timer expiry_timer;
  };

  EventLoop& loop_;
  RecordQueues queues_;
  std::map<Key, std::shared_ptr<Turn>> turns_;
};

}  // namespace shoal
