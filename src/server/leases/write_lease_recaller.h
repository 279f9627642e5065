// Ends the write leases that other sessions' requests conflict with. A holder answers a recall by saving its
// buffered writes and releasing the lease. Only a holder that is evicted, or has been silent for
// kWriteLeaseTimeout, loses it otherwise, and the state machine then refuses those writes.
#pragma once

#include "server/leases/watch_table.h"

namespace shoal {

class WriteLeaseRecaller {
 public:
  WriteLeaseRecaller(LeaderContext& context, LeaseLog& log, HolderConnections& connections,
                     WatchTable& watches);

  void start_recall(InodeId inode_id);
  // Returns once the file's present write lease has ended. Fails with kUnavailable after kMaxQueueWait.
  Task<Status> recall_lease(InodeId inode_id);
  [[nodiscard]] bool is_recalling(InodeId inode_id) const { return recalled_inode_ids_.contains(inode_id); }

 private:
  Task<> run_recall(InodeId inode_id);
  Task<> recall_unwatched_leases();

  LeaderContext& context_;
  LeaseLog& log_;
  HolderConnections& connections_;
  WatchTable& watches_;
  std::set<InodeId> recalled_inode_ids_;
  TaskScope tasks_;
};

}  // namespace shoal
