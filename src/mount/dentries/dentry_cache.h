// Lets the kernel use the dentries of frequently walked directories without a LOOKUP
// (journal/specifications/caching.md).
//
// The kernel checks a directory's permissions before it uses any dentry in it, and that check sends a
// GETATTR. It starts a timeout when the caller resumes, which can be arbitrarily late. So only the LOOKUP of
// a thread of this process, a *fill*, gets a timeout: the return of its call proves when the timeout ends.
//
// Invariants:
// - A directory's GETATTR is answered only after each cached dentry in it has been leased since the request
//   arrived, or has expired. No name therefore depends on when a thread or this process runs.
// - Only a rename on this mount moves a dentry that has a timeout.
// - Ending a timeout sends no request to a server, cannot fail and unhashes no dentry.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <vector>

#include "base/common/generation_cache.h"
#include "client/client.h"
#include "mount/dentries/directory_attribute_cache.h"
#include "mount/dentries/reply_tracker.h"

namespace shoal {

class DentryCache {
 public:
  // A fill walks from the root, so it can need an unavailable set that its caller does not. Its request then
  // gets EINTR, which keeps the dentry.
  static constexpr Duration kFillRequestTimeout = 100ms;

  DentryCache(EventLoop& loop, Client& client, KernelCaller& kernel, NodeTable& nodes, ReplyTracker& replies,
              DirectoryAttributeCache& attributes)
      : loop_(loop),
        client_(client),
        kernel_(kernel),
        nodes_(nodes),
        replies_(replies),
        attributes_(attributes) {}

  // Counts a walk that has sent a LOOKUP for the directory. Returns the directories of its path that
  // fill_entries should now cache, deepest first.
  std::vector<NodeId> count_walk(NodeId node_id, pid_t thread_id);
  // The caller's request waits for it, so that no fill keeps the mount busy after the last system call.
  Task<> fill_entries(std::vector<NodeId> node_ids);
  [[nodiscard]] bool is_fill_thread(pid_t thread_id) const;
  // Returns the entry timeout for a LOOKUP reply, which must follow without a suspension.
  Duration grant_timeout(const NodeLocation& location, NodeId node_id, pid_t thread_id);
  void forget_node(NodeId node_id);

  // Call it for each GETATTR of a directory, except that of an own thread.
  Task<> verify_entries(NodeId directory, pid_t thread_id);
  // True if each timeout in `directory` ends before its leases, and so needs no GETATTR until a recall.
  [[nodiscard]] bool are_entries_covered(NodeId directory) const;
  // True if leases prove the names of the directory and all its ancestors.
  [[nodiscard]] bool is_path_leased(NodeId node_id);
  // True if a system call that is still running may have used the node's dentry without a LOOKUP.
  [[nodiscard]] bool has_entry(NodeId node_id) const { return entries_by_node_.contains(node_id); }
  [[nodiscard]] bool has_entries() const { return !entries_by_node_.empty(); }
  // The same for any dentry at `location`, other than that of `node_id`.
  [[nodiscard]] bool has_other_entry(const NodeLocation& location, NodeId node_id) const;

  // Call it before and after the servers execute a RENAME, because the dentry keeps its timeout.
  void record_rename(const NodeLocation& source, const NodeLocation& destination);
  // Call it before a LOOKUP reply that can move the node's dentry to `location`. Returns true if the caller
  // may be a rename whose source was that dentry.
  Task<bool> prepare_move(NodeId node_id, NodeLocation location, pid_t thread_id);
  // These return once a walk sends a LOOKUP for the dentries that are cached now.
  Task<> expire_node(NodeId node_id);
  Task<> expire_all_entries();

 private:
  // Shared with the thread of a fill.
  struct Timeout {
    std::atomic<Duration> duration{};
    // The maximum until the call that has received the timeout returns.
    std::atomic<MonotonicTime> end_time = MonotonicTime::max();
  };

  struct Entry {
    [[nodiscard]] MonotonicTime get_end_time() const { return timeout->end_time; }

    NodeLocation location;
    NodeId node_id = 0;
    NameLease lease;
    std::shared_ptr<Timeout> timeout;
    bool is_notifying = false;
    // A notification has ended the timeout under the parent's lock, which no rename has held since before.
    bool is_removed = false;
  };
  using EntryPointer = std::shared_ptr<Entry>;
  using EntryList = std::vector<EntryPointer>;

  // Of one directory. Those of a path share a thread.
  struct Fill {
    NodeId parent = 0;
    std::shared_ptr<std::atomic<pid_t>> thread_id;
    std::shared_ptr<Timeout> timeout = std::make_shared<Timeout>();
    // A concurrent LOOKUP reply has overwritten the previous timeout, so other walks pause in the parent.
    bool is_contended = false;
    MonotonicTime pause_end_time;
  };

  struct Usage {
    MonotonicTime period_end;
    std::uint32_t walk_count = 0;  // In that period.
    MonotonicTime next_lease_request_time;
    Duration lease_retry_delay{};
    Duration fill_retry_delay{};
    MonotonicTime next_fill_time;
  };

  struct LeasedLocation {
    NodeLocation location;
    NameLease lease;
  };

  [[nodiscard]] bool may_be_cached(const Entry& entry) const;
  [[nodiscard]] NameLease find_lease(const NodeLocation& location, NodeId node_id) const;
  // Returns 0 unless a lease proves the directory's name and parent.
  NodeId find_leased_parent(NodeId node_id, MonotonicTime now);
  bool can_cache(NodeId node_id);
  // Returns the entry timeout that the leases permit now.
  [[nodiscard]] Duration compute_timeout(NodeId node_id) const;
  void add_entry(Entry entry);
  void remove_entry(const EntryPointer& entry);
  // Returns null if every cached dentry in `directory` is leased.
  EntryPointer find_unverified_entry(NodeId directory);
  Task<> run_fill(std::vector<NodeId> node_ids);
  Task<> yield_to_fills(NodeId directory, pid_t thread_id);
  Task<> notify_kernel(EntryPointer entry);
  Task<> expire_entry(EntryPointer entry);
  Task<> expire_entries(EntryList entries);

  EventLoop& loop_;
  Client& client_;
  KernelCaller& kernel_;
  NodeTable& nodes_;
  ReplyTracker& replies_;
  DirectoryAttributeCache& attributes_;
  // These two keep an entry after its timeout, because a call can have found the dentry and stalled.
  absl::flat_hash_map<NodeId, EntryList> entries_by_node_;
  absl::flat_hash_map<NodeLocation, EntryList> entries_by_location_;
  absl::flat_hash_map<NodeId, EntryList> cached_entries_by_parent_;
  absl::flat_hash_map<NodeId, std::vector<std::shared_ptr<TrackedReply>>> moving_replies_;
  absl::flat_hash_map<NodeId, Fill> fills_;
  GenerationCache<NodeId, Usage> usage_{1024};
  // Of directories without an entry, such as the ancestors of a working directory.
  GenerationCache<NodeId, LeasedLocation> leased_locations_{1024};
  GenerationCache<NodeId, MonotonicTime> cooldown_end_times_{256};  // By parent.
  Notifier changed_{loop_};                                         // A fill or a notification has ended.
  TaskScope tasks_;
};

}  // namespace shoal
