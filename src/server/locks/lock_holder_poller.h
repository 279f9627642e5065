// Asks the holder of a conflicting advisory lock whether it still has it, before the conflict is reported.
// A mount learns of a handle's last close only after that call has returned, so the stored lock may belong
// to a closed handle. The holder acknowledges a poll once it has released such locks.
// A poll only delays a query and never decides a grant, so a new leader needs no state of its predecessor.
#pragma once

#include <map>

#include "base/common/generation_cache.h"
#include "server/leases/holder_connections.h"
#include "server/service/leader_context.h"

namespace shoal {

class LockHolderPoller {
 public:
  LockHolderPoller(LeaderContext& context, HolderConnections& connections)
      : context_(context), connections_(connections) {}

  // Call it for each request that changes or renews a session's locks.
  void record_contact(std::uint64_t session_id) { unanswered_times_.erase(session_id); }
  // Call it after a change of the session's locks. One that has closed the file may send no acknowledgement.
  void wake_polls(std::uint64_t session_id, InodeId inode_id);
  void acknowledge_poll(std::uint64_t session_id, const pb::RecallAcknowledgement& acknowledgement);
  // Returns once `query` has no conflict, or one whose holder has acknowledged a poll or is out of contact.
  Task<> wait_for_releases(const pb::FindLockConflict& query);

 private:
  // A query waits anew for a forgotten holder.
  static constexpr std::size_t kMinHolderCount = 16384;

  struct Poll {
    InodeId inode_id = 0;
    Notifier holder_answered;
  };

  // Returns the session of the first conflicting lock if that is released asynchronously, and otherwise 0.
  std::uint64_t find_holder(const pb::FindLockConflict& query);
  Task<> poll_holder(const pb::FindLockConflict& query, std::uint64_t session_id);

  LeaderContext& context_;
  HolderConnections& connections_;
  // By session: the first poll after its last request.
  GenerationCache<std::uint64_t, MonotonicTime> unanswered_times_{kMinHolderCount};
  // The unacknowledged polls. Each belongs to its poll_holder.
  std::map<std::pair<std::uint64_t /*session_id*/, std::uint64_t /*recall_id*/>, Poll*> polls_;
};

}  // namespace shoal
