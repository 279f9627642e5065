// Makes sure that the kernel checks permissions against a node's current mode and owner.
//
// The kernel discards an attribute reply if it changed the inode's attributes after sending the request, even
// with an older reply or for a write. The permission check that sent the request then uses the old values. So
// after a node's permissions change, an own thread refreshes them and reads them back from the kernel's
// inode. Until then, GETATTR replies wait. Older replies that arrive afterwards are discarded by the same
// rule.
//
// If that thread cannot reach a directory, a notification makes the kernel discard every reply in flight. A
// check then succeeds only if its request was created after the notification, because only a reply with the
// same permissions can supersede its reply. Writes and notifications can supersede the reply for any other
// node, so its checks fail while the thread cannot reach it.
//
// A caller without an id can provide neither that proof nor that of an applied SETATTR. Its check proceeds
// after a timeout if no former permissions could grant it a revoked right. The timeout only chooses between
// ESTALE and a possible EACCES.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "base/common/generation_cache.h"
#include "base/runtime/async.h"
#include "mount/dentries/lookup_history.h"
#include "mount/dentries/node_table.h"
#include "mount/dentries/reply_tracker.h"
#include "mount/kernel/kernel_caller.h"
#include "mount/kernel/own_request_clock.h"

namespace shoal {

// False only if `current` permits all that `former` does to user `uid`, with any groups, capabilities and
// ACL.
bool may_revoke_right(const PermissionBits& former, const PermissionBits& current, std::uint32_t uid);

class PermissionInstaller {
 public:
  static constexpr Duration kTimeout = 5s;

  PermissionInstaller(EventLoop& loop, KernelCaller& kernel, OwnRequestClock& clock, NodeTable& nodes,
                      ReplyTracker& replies)
      : loop_(loop), kernel_(kernel), clock_(clock), nodes_(nodes), replies_(replies) {}

  // Call it for the attributes of each reply but those below. Returns true if the kernel has their
  // permissions.
  bool record_permissions(NodeId node_id, const Attributes& attributes);
  // As record_permissions, for the GETATTR of an own thread.
  void record_refresh(NodeId node_id, const Attributes& attributes);
  // For the replies to SETATTR and LINK, which the kernel applies unconditionally.
  void record_applied_permissions(NodeId node_id, const Attributes& attributes, pid_t thread_id);
  // Returns the owner that the kernel's inode has, if that is known. A former owner may have been checked
  // before the installation. `holds_lock` is true if the kernel checks the request under the inode's lock.
  std::optional<std::uint32_t> find_checked_uid(NodeId node_id, CallingThread thread,
                                                bool holds_lock = false);
  // For a SETATTR. False only if the kernel has checked it against an owner other than `uid`.
  bool may_be_checked_as_owner(NodeId node_id, std::uint32_t uid);
  // For a SETATTR that fails with ESTALE. The kernel then checks the next one against the current owner.
  Task<> install_under_lock(NodeId node_id);

  // Starts an installation if one is needed. Returns false if it has not succeeded within `timeout`, which
  // happens if the waiting caller holds a lock that the own thread needs.
  Task<bool> wait_for_installation(NodeId node_id, Duration timeout);
  // For a GETATTR, if record_permissions has returned false. Returns false if the request must fail.
  Task<bool> prepare_check(NodeId node_id, CallingThread thread, Duration timeout);
  // Call it before a reply to the thread. Its next request is then known to follow the node's invalidation.
  void record_caller(NodeId node_id, pid_t thread_id);
  // The end of each write makes the kernel discard the installing reply. But that reply can also wait for the
  // write's pages, so a write waits only about as long as the installation has taken so far. Requires
  // is_installing.
  Task<> delay_write(NodeId node_id);
  [[nodiscard]] bool is_installing(NodeId node_id) const { return installations_.contains(node_id); }

 private:
  // The notification for a directory's current permissions.
  struct Invalidation {
    MonotonicTime sent_at;
    MonotonicTime next_refresh_time;
    absl::flat_hash_set<pid_t> answered_thread_ids;
    std::shared_ptr<TrackedReply> first_check_reply;  // The kernel has the permissions once it is applied.
  };

  struct Installation {
    explicit Installation(EventLoop& loop) : start_time(loop.now()), advanced(loop) {}
    MonotonicTime start_time;
    Notifier advanced;
    // A waiter needs only one refresh that starts after its arrival, so further changes do not starve it.
    std::uint64_t waiter_count = 0;
    std::uint64_t released_count = 0;
    PermissionBits refreshed_permissions;
    bool has_names = false;      // The refreshed link count is not 0.
    bool has_refreshed = false;  // The running refresh has sent a GETATTR for this node.
  };

  // Returns 0 if the kernel has applied a new reply, EAGAIN if it has discarded it, and else an errno.
  Task<int> refresh_permissions(NodeId node_id);
  Task<> install_permissions(NodeId node_id);
  // True if the end of a former owner's check can be proven only by an acquisition of the lock, which has not
  // begun.
  [[nodiscard]] bool needs_lock_proof(const NodeState& node) const;
  Task<> invalidate_directory(NodeId node_id);
  // Returns false if the reply to a SETATTR or LINK could still overwrite the installed permissions.
  Task<bool> wait_for_unconditional_reply(NodeId node_id);
  [[nodiscard]] bool may_check_without_proof(NodeId node_id, std::uint32_t uid);
  Task<bool> is_calling_fstat(pid_t thread_id);
  [[nodiscard]] bool needs_installation(NodeId node_id);

  EventLoop& loop_;
  KernelCaller& kernel_;
  OwnRequestClock& clock_;
  NodeTable& nodes_;
  ReplyTracker& replies_;
  GenerationCache<NodeId, Invalidation> invalidations_{1024};
  // These outlast their Invalidation.
  GenerationCache<NodeId, std::shared_ptr<TrackedReply>> first_check_replies_{1024};
  absl::flat_hash_map<NodeId, std::shared_ptr<Installation>> installations_;
  TaskScope tasks_;
};

}  // namespace shoal
