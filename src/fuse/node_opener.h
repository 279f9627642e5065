// Gives an own thread an O_PATH descriptor of one open file's node.
//
// The LOOKUP of a private name waits for the lock of the root, which an unrelated slow call can hold. A
// descriptor in /proc then serves instead.
#pragma once

#include <functional>
#include <memory>

#include "fuse/kernel_caller.h"
#include "fuse/node_table.h"
#include "runtime/async.h"

namespace shoal {

class NodeOpener {
 public:
  // It must own its data; see KernelCaller::call.
  using NodeFunction = std::function<void(const FileDescriptor&)>;

  struct Options {
    bool is_only_node = false;   // Otherwise a process's descriptor can be of another node of the inode.
    bool detaches_mount = true;  // See open_names. It changes the mount table.
  };

  NodeOpener(EventLoop& loop, KernelCaller& kernel, InodeId inode_id)
      : loop_(loop), kernel_(kernel), inode_id_(inode_id) {}

  // Returns false, and does not call `function`, if no path leads to the node.
  Task<bool> call_with_node(NodeId node_id, Options options, NodeFunction function);

 private:
  struct Call;
  struct Lookup;

  Task<> run_lookup(NodeId node_id, Options options, std::shared_ptr<Call> call,
                    std::shared_ptr<Lookup> lookup);
  Task<bool> call_with_process_descriptor(std::shared_ptr<Call> call);

  EventLoop& loop_;
  KernelCaller& kernel_;
  InodeId inode_id_;
  std::size_t blocked_lookup_count_ = 0;
  TaskScope lookups_;
};

}  // namespace shoal
