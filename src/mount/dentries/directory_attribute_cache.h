// With the option directory_cache, lets the kernel use the attributes and ACLs of leased directories without
// a request (docs/caching.md).
//
// Invariants:
// - Only a GETATTR reply has a timeout. An invalidation makes the kernel discard such a reply, and needs no
//   lock.
// - Attributes are invalidated before a recall of their lease, or of a lease on a dentry in the directory, is
//   acknowledged, and before any request is served after their lease's expiry. The watchdog acts for a
//   stopped process.
// - Those of the root are never cached, so each absolute path sends a request.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>

#include "base/runtime/async.h"
#include "client/client.h"
#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"
#include "mount/watchdog/watchdog.h"

namespace shoal {

class DirectoryAttributeCache {
 public:
  DirectoryAttributeCache(EventLoop& loop, Client& client, KernelCaller& kernel, Watchdog& watchdog,
                          NodeTable& nodes, bool is_enabled);
  DirectoryAttributeCache(const DirectoryAttributeCache&) = delete;
  DirectoryAttributeCache& operator=(const DirectoryAttributeCache&) = delete;
  ~DirectoryAttributeCache();

  [[nodiscard]] bool is_enabled() const { return subscription_.has_value(); }
  // Returns the attribute timeout for a GETATTR reply, which must follow without a suspension.
  Duration grant_timeout(NodeId node_id, const Attributes& attributes);
  // Returns 0 without a grant. The kernel may cache an ACL that was read while the result stayed the same.
  [[nodiscard]] std::uint64_t find_grant_id(NodeId node_id) const;

  void revoke_node(NodeId node_id) { revoke_inode(nodes_.get_inode_id(node_id)); }
  // Call it when a request arrives.
  void revoke_expired_grants();
  void revoke_all_grants();
  // The parent's attributes are not cached until the kernel has forgotten `child`.
  void record_removed_child(NodeId parent, NodeId child);
  void forget_node(NodeId node_id) { removed_children_.erase(node_id); }

 private:
  struct Grant {
    NodeId node_id = 0;
    std::uint64_t grant_id = 0;
    MonotonicTime expiry_time;  // Of the lease.
    std::shared_ptr<WatchdogEntry> watchdog_entry;
  };

  bool has_removed_child(NodeId node_id);
  void revoke_inode(InodeId inode_id);
  Task<> handle_recall(LeaseKey key);
  void start_expiry_timer();

  EventLoop& loop_;
  Client& client_;
  KernelCaller& kernel_;
  Watchdog& watchdog_;
  NodeTable& nodes_;
  absl::flat_hash_map<InodeId, Grant> grants_;
  absl::btree_set<std::pair<MonotonicTime, InodeId>> expiry_times_;
  absl::flat_hash_map<NodeId, absl::flat_hash_set<NodeId>> removed_children_;
  std::uint64_t last_grant_id_ = 0;
  Timer expiry_timer_{loop_};
  std::optional<RecallHooks::Subscription> subscription_;
};

}  // namespace shoal
