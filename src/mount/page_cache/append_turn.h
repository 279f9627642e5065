// Keeps other clients' appends out of a call that the kernel splits, and that AppendGatherer cannot gather
// (journal/split-calls.md).
//
// No WRITE says that it is the last of its call, but an appending caller holds the inode's lock throughout.
// So the turn lasts until an own thread has that lock, which its REMOVEXATTR request proves.
#pragma once

#include "client/client.h"
#include "mount/kernel/node_opener.h"
#include "mount/page_cache/kernel_write.h"

namespace shoal {

class AppendTurn {
 public:
  AppendTurn(EventLoop& loop, KernelCaller& kernel, InodeId inode_id)
      : opener_(loop, kernel, inode_id), lock_acquired_(loop) {}

  // Call it before each append. `may_continue` says that its call may have a further WRITE.
  void prepare_append(const std::shared_ptr<OpenFile>& file, const KernelWrite& write, bool may_continue);
  // Call it once the call has ended, or has appended its last part.
  void end_turn();
  // The own thread's descriptor would make umount fail.
  Task<> wait_for_own_thread();

 private:
  Task<> wait_for_end_of_call();

  NodeOpener opener_;
  std::weak_ptr<OpenFile> holder_;
  std::pair<pid_t, std::uint64_t> continuation_;  // The thread id and offset of the call's next WRITE.
  Notifier lock_acquired_;
  TaskScope tasks_;
};

}  // namespace shoal
