// Proves that no process uses a directory, from the kernel's own reference counts
// (journal/directory-pruning.md).
//
// A working directory, a descriptor or a mount at or below a directory holds its dentry. So if the kernel can
// evict the dentry, there is none, whichever processes /proc shows. A failure proves nothing: a negative
// dentry holds its parent too.
#pragma once

#include "base/runtime/async.h"
#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"

namespace shoal {

class DirectoryPruner {
 public:
  DirectoryPruner(EventLoop& loop, KernelCaller& kernel, NodeTable& nodes)
      : loop_(loop), kernel_(kernel), nodes_(nodes) {}

  // After a success, the node table no longer has the directory. Takes no lock of the kernel.
  Task<> try_prune(NodeId directory);
  // Call it for each node that the kernel has forgotten.
  void record_forgotten_node() { forgotten_.notify_all(); }

 private:
  EventLoop& loop_;
  KernelCaller& kernel_;
  NodeTable& nodes_;
  Notifier forgotten_{loop_};
};

}  // namespace shoal
