// Finds out whether the kernel is repeating a thread's system call after ESTALE. It does that only once for
// most calls, so no further reply to such a call may risk ESTALE.
#pragma once

#include "base/common/generation_cache.h"
#include "mount/dentries/node_table.h"
#include "mount/procfs/system_call.h"

namespace shoal {

// True for the calls whose result does not depend on the dentries that their path walk used. Others, such as
// chdir, mount and inotify_add_watch, attach state to a dentry or its inode.
bool accepts_temporary_node(const SystemCall& call);
// True for the open calls that can return a directory.
bool may_open_directory(const SystemCall& call);
// Blocks. Resolves the path of the thread's chdir with a call that accepts no temporary node. Returns an
// errno or 0.
int resolve_chdir_path(pid_t thread_id, const SystemCall& call);

class RestartDetector {
 public:
  // For a caller to go to sleep, which it does as soon as it gets a CPU.
  static constexpr Duration kSystemCallTimeout = 60s;

  struct Restart {
    SystemCall call;
    // The request can also be a check that the first attempt makes under a directory's lock.
    bool may_hold_lock = false;
  };

  explicit RestartDetector(EventLoop& loop) : loop_(loop) {}

  void record_stale_reply(pid_t thread_id) { threads_[thread_id] = {.has_stale_reply = true}; }
  // For a LOOKUP reply that moves the dentry of `node_id` into `parent_id`. If the kernel cannot take the
  // locks for that, it fails the lookup with ESTALE, and sends no request on the node.
  void record_moving_reply(pid_t thread_id, const SystemCall& call, NodeId node_id, NodeId parent_id);
  // Returns a value if this GETATTR can be the first request of a repetition.
  Task<std::optional<Restart>> record_attribute_request(pid_t thread_id, NodeId node_id);
  bool is_restarted(pid_t thread_id, const SystemCall& call);

 private:
  struct ThreadState {
    SystemCall call;
    NodeId moved_id = 0;  // Until the next GETATTR.
    NodeId parent_id = 0;
    bool has_stale_reply = false;  // Until the next GETATTR.
    bool is_restarted = false;
  };

  EventLoop& loop_;
  GenerationCache<pid_t, ThreadState> threads_{4096};
};

}  // namespace shoal
