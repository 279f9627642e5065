// Keeps the kernel's link count of a file that has a name above 0, because link fails with ENOENT otherwise.
//
// The kernel decrements its count after the reply to a request that removes a name. The result is too small
// if it has already applied a reply with the new count, or has discarded the replies since another mount's
// link.
#pragma once

#include "base/common/generation_cache.h"
#include "mount/dentries/permission_installer.h"

namespace shoal {

class LinkCountGuard {
 public:
  LinkCountGuard(EventLoop& loop, NodeTable& nodes, PermissionInstaller& installer, ReplyTracker& replies)
      : loop_(loop), nodes_(nodes), installer_(installer), replies_(replies) {}

  // Runs `removal`, which removes or replaces a name of the node in `parent`. `node_id` can be 0.
  Task<Status> run_removal(NodeId node_id, NodeId parent, pid_t thread_id, Task<Status> removal);
  // Returns the count that the kernel may apply, which exceeds `link_count` while a decrement is pending.
  std::uint32_t get_applicable_count(NodeId node_id, std::uint32_t link_count);
  // Call it when a LOOKUP arrives.
  void begin_lookup(pid_t thread_id) { link_sources_.erase(thread_id); }
  // Call it before the reply to a LOOKUP. After a removal, it refreshes the count if the caller's system call
  // is unknown.
  Task<> prepare_lookup(NodeId node_id, pid_t thread_id, std::uint32_t link_count);
  // Call it when a GETATTR arrives. It refreshes the count for a caller of link whose last LOOKUP found such
  // a node. That GETATTR begins the walk to the destination, so the caller holds no lock.
  Task<> prepare_check(pid_t thread_id);

 private:
  struct Removal {
    std::shared_ptr<TrackedReply> reply;
    std::uint32_t former_link_count = 0;
    std::optional<MonotonicTime> reply_time;
  };

  // Returns null once the kernel has decremented its count.
  const Removal* find_pending_removal(NodeId node_id);
  Task<> refresh_count(NodeId node_id, Duration timeout);

  EventLoop& loop_;
  NodeTable& nodes_;
  PermissionInstaller& installer_;
  ReplyTracker& replies_;
  GenerationCache<NodeId, Removal> removals_{1024};  // The inode's lock allows one at a time.
  GenerationCache<pid_t, NodeId> link_sources_{1024};
};

}  // namespace shoal
