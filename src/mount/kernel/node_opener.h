// Gives an own thread an O_PATH descriptor of one open file's node.
//
// The LOOKUP of a private name waits for the lock of the root, which an unrelated slow call can hold. A
// descriptor in /proc then serves instead.
#pragma once

#include <functional>
#include <memory>

#include "base/runtime/async.h"
#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"

namespace shoal {

class NodeOpener {
 public:
  // Returns false if it needs another descriptor. It must own its data; see KernelCaller::call.
  using NodeFunction = std::function<bool(const FileDescriptor&)>;

  NodeOpener(EventLoop& loop, KernelCaller& kernel, InodeId inode_id)
      : loop_(loop), kernel_(kernel), inode_id_(inode_id) {}

  [[nodiscard]] NodeId get_node_id() const { return inode_id_; }
  // Later calls succeed without a thread, which could make umount fail.
  void close_file() { is_closed_ = true; }
  // Returns false if no path leads to a descriptor that `function` accepts.
  // `detaches_mount` changes the mount table; see open_names.
  // Sets `*needs_lookup` once only a lookup that has not returned can provide the descriptor.
  Task<bool> call_with_node(NodeFunction function, bool detaches_mount = true, bool* needs_lookup = nullptr);
  // As call_with_node, but it prefers the private directory as the descriptor's parent. No inotify watch of a
  // directory then reports an open, and while the sync barrier is armed, the mount needs no path.
  Task<bool> call_with_private_node(NodeFunction function);

 private:
  struct Call;
  struct Lookup;

  Task<bool> run_call(std::shared_ptr<Call> call, bool detaches_mount, bool* needs_lookup);
  Task<> run_lookup(bool detaches_mount, std::shared_ptr<Call> call, std::shared_ptr<Lookup> lookup);
  Task<bool> call_with_process_descriptor(std::shared_ptr<Call> call);

  EventLoop& loop_;
  KernelCaller& kernel_;
  InodeId inode_id_;
  bool is_closed_ = false;
  std::size_t blocked_lookup_count_ = 0;
  TaskScope lookups_;
};

}  // namespace shoal
