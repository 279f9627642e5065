// Lets the kernel cache names and attributes under the client's leases (journal/kernel-timeouts.md).
//
// Attributes can be invalidated at once, but expiring a dentry needs its directory's lock, whose holder may
// be waiting for the recall. However, the kernel checks a directory's permissions before it uses any dentry
// in it. So the recall of an entry invalidates the directory's attributes, and is acknowledged without a
// wait.
//
// Invariants:
// - A timeout ends before its lease, unless a thread stalls in the kernel between the reply and its use.
// - A timeout that may still run is revoked when its lease is recalled or expires. If this process is
//   stopped, the watchdog does that; see shared_timeouts.h.
// - While a directory has a revoked entry, the kernel has no valid attributes for it, and its GETATTRs wait.
//
// Only a GETATTR gives an attribute timeout: an invalidation misses an inode that a LOOKUP has yet to create.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "client/client.h"
#include "client/recall_hooks.h"
#include "common/generation_cache.h"
#include "fuse/entry_replies.h"
#include "fuse/kernel_caller.h"
#include "fuse/node_table.h"
#include "fuse/timeout_reply_guard.h"
#include "fuse/watchdog.h"
#include "runtime/async.h"

namespace shoal {

// The result of a LOOKUP. The kernel reads the owner of a cached name's inode without a GETATTR, as for chmod
// or in a sticky directory. So the name's timeout also needs a lease on the inode's permissions.
struct LeasedEntry {
  [[nodiscard]] MonotonicTime get_expiry_time() const;

  NodeId node_id = 0;  // 0 for a missing name.
  LeaseRef name_lease;
  LeaseRef inode_lease;
};

class KernelTimeouts {
 public:
  // Also the longest wait of a GETATTR whose caller holds the directory's lock.
  static constexpr Duration kMaxEntryTimeout = 400ms;

  KernelTimeouts(EventLoop& loop, Client& client, KernelCaller& kernel, Watchdog& watchdog,
                 const NodeTable& nodes);

  TimeoutReplyGuard& get_reply_guard() { return reply_guard_; }

  // These return the timeout for a reply, which must be the next one and be sent without suspending.
  Duration grant_entry_timeout(const NodeLocation& location, const LeasedEntry& leased, pid_t thread_id);
  // The read of `attributes` began at `fetch_time`.
  Duration grant_attribute_timeout(NodeId node_id, const Attributes& attributes, MonotonicTime fetch_time);

  // Call it when a LOOKUP or GETATTR arrives.
  void record_request(pid_t thread_id);
  // If true, a GETATTR must call wait_for_revoked_entries.
  bool has_revoked_entries(NodeId node_id);
  Task<> wait_for_revoked_entries(NodeId node_id);

  // True if a path resolution that began after `min_start_time` may have used a cached name of the inode
  // after `min_use_time`.
  bool may_have_used_name(InodeId inode_id, MonotonicTime min_start_time, MonotonicTime min_use_time);

  // A system call that begins afterwards sends a LOOKUP for `location`.
  void revoke_entry(const NodeLocation& location);
  // Each permission check of the next `duration` sends a GETATTR.
  void suspend_attribute_timeouts(NodeId node_id, Duration duration);
  // Call it after this mount has changed a directory's entries, which need not recall its lease.
  void record_own_change(NodeId node_id);
  // Call it before the reply to a successful RENAME. The dentry keeps its timeout under the new name.
  void record_rename(const NodeLocation& source, const NodeLocation& destination, pid_t thread_id);
  // Call it before a reply with an access ACL, which the kernel keeps as long as the attributes. `value` is
  // empty if there is none.
  void record_acl_reply(NodeId node_id, std::string_view value);

 private:
  using NodeKey = std::pair<InodeId, NodeId>;

  struct Entry {
    LeasedEntry leased;
    InodeId inode_id = 0;
    MonotonicTime deadline;  // The leases are valid until then, unless one is recalled.
    MonotonicTime check_time = MonotonicTime::max();
    std::vector<std::shared_ptr<EntryReply>> replies;  // Those whose timeout may not have ended.
    bool is_revoked = false;
    bool is_usable = false;  // By a path resolution that begins now.
  };

  struct CachedNode {
    TimeoutPublisher::Registration attributes;  // Null unless they may be valid.
    MonotonicTime attribute_deadline;
    MonotonicTime check_time = MonotonicTime::max();
    absl::flat_hash_map<std::string, Entry> entries;
    std::size_t revoked_count = 0;
    bool is_expiring_entries = false;
  };

  // When the last cached name of an inode ended.
  struct NameEndTimes {
    MonotonicTime unusable_at;  // For later path resolutions.
    MonotonicTime expired_at;   // For those in progress too.
  };

  struct NodeHistory {
    MonotonicTime quiet_since;  // The first grant of an entry, or a later own change.
    bool has_own_change = false;
    MonotonicTime suspended_until;
    std::optional<std::size_t> acl_hash;
    bool has_mixed_acls = false;  // The kernel may have another ACL than that of `acl_hash`.
  };

  [[nodiscard]] NodeKey make_key(NodeId node_id) const { return {nodes_.get_inode_id(node_id), node_id}; }
  CachedNode* find_node(NodeKey key);
  Entry* find_entry(NodeKey key, const std::string& name);
  void record_unusable_entry(Entry& entry);
  void detach_from_inode(NodeKey key, const std::string& name, Entry& entry);
  void remove_entry(NodeKey key, const std::string& name);
  // Returns 0 if a lease with `expiry_time` ends too soon.
  Duration limit_timeout(MonotonicTime expiry_time, Duration max_timeout);
  void record_acl(NodeId node_id, std::string_view value);

  Task<> handle_recall(LeaseKey key);
  void revoke_attributes(NodeKey key);
  void revoke_entry(NodeKey key, Entry& entry);
  // Removes the revoked entries that the kernel no longer uses. Returns the names of those for which no reply
  // can start a timeout any more.
  std::vector<std::string> poll_revoked_entries(NodeKey key);
  Task<> expire_entries(NodeKey key, std::vector<std::string> names);

  // An empty `name` means the node's attributes. `check_time` is that of the record.
  void schedule_check(NodeKey key, const std::string& name, MonotonicTime& check_time, MonotonicTime time);
  void run_due_checks();
  void start_check_timer();
  void check_attributes(NodeKey key, CachedNode& node);
  void check_entry(NodeKey key, const std::string& name, Entry& entry);

  EventLoop& loop_;
  KernelCaller& kernel_;
  Watchdog& watchdog_;
  const NodeTable& nodes_;
  EntryReplies replies_;
  TimeoutReplyGuard reply_guard_;
  std::map<NodeKey, CachedNode> cached_nodes_;
  std::set<std::tuple<InodeId, NodeKey, std::string>> entries_by_inode_;
  GenerationCache<NodeId, NodeHistory> histories_{16384};
  GenerationCache<InodeId, NameEndTimes> name_end_times_{16384};
  std::multimap<MonotonicTime, std::pair<NodeKey, std::string>> checks_;
  Timer check_timer_;
  Notifier entries_expired_;
  TaskScope tasks_;
  RecallHooks::Subscription recalls_;
};

}  // namespace shoal
