// A mount watches the files that are open on it, because its kernel uses their pages and sizes without
// asking.
//
// Invariant: a change of a file's content is acknowledged only after every other watcher has applied it, or
// its latest renewal has expired. Watches live in the leader's memory. A new leader or owner waits out the
// short term, and the long term for the watchers that the inode lists, unless they renew with it first. If a
// watcher defers the change, the reply says so, and the writer asks again; see client/cache/page_lease.h.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "server/leases/file_extensions.h"
#include "server/service/leader_context.h"

namespace shoal {

class FileWatchManager {
 public:
  struct Watch {
    ConnectionId connection_id = 0;
    MonotonicTime expiry_time;
    std::uint64_t grant_id = 0;
  };

  // By session id. Id 0 stands for the watchers that are not known.
  using ExpiryTimes = std::map<std::uint64_t, MonotonicTime>;

  FileWatchManager(LeaderContext& context, Transport& transport);

  void handle_applied_command();

  // For a read with a watch_interest. The caller must not suspend between this call and reading the
  // attributes.
  void grant_watches(const pb::SetRequest& request, ConnectionId connection_id);
  void prepare_mutation(pb::SetRequest& request);
  // Returns true if the reply must wait for notify_watchers.
  bool finish_mutation(const pb::SetRequest& request, ConnectionId connection_id, pb::Outcome& outcome);
  // Makes `outcome` a refusal if the slot has moved. The client then repeats the request, and the new owner
  // notifies. At the deadline of `request`, `outcome` becomes kTimeout.
  Task<> notify_watchers(const pb::SetRequest& request, pb::Outcome& outcome);
  void acknowledge_change(const pb::SetRequest& request);

  // Returns null unless this leader has granted that watch, and it has not expired.
  [[nodiscard]] const Watch* find_valid_watch(InodeId inode_id, std::uint64_t session_id) const;
  // Returns the watches that a former leader or owner may have granted to other sessions.
  ExpiryTimes find_inherited_watches(InodeId inode_id, std::optional<std::uint64_t> session_id);

 private:
  struct Takeover {
    SlotSet slots;
    MonotonicTime time;
  };

  // Of one change, or of a batch of appends.
  struct Notification {
    explicit Notification(EventLoop& loop) : changed(loop) {}
    [[nodiscard]] bool is_finished_for(std::uint64_t session_id) const {
      return is_sent && pending.size() == pending.count(session_id);
    }

    pb::Attributes attributes;               // The newest.
    std::optional<std::uint64_t> writer_id;  // No value if several sessions have made the changes.
    bool is_sent = false;
    bool has_deferred_watchers = false;
    MonotonicTime deadline;  // The latest of the requests that wait.
    ExpiryTimes pending;
    std::set<std::uint64_t> acknowledged_ids;
    Notifier changed;
  };

  // A watcher keeps different pages after a change under a writable page lease.
  using BatchKey = std::pair<InodeId, bool /*has_writable_pages*/>;

  [[nodiscard]] bool may_have_inherited_short_watches() const;
  void track_extensions(const pb::Attributes& attributes, std::uint64_t watcher_id);
  void add_watch(InodeId inode_id, const pb::SetRequest& request, ConnectionId connection_id);
  // Returns the valid watches that this leader has granted to other sessions.
  ExpiryTimes find_granted_watches(InodeId inode_id, std::optional<std::uint64_t> session_id,
                                   std::size_t max_count = SIZE_MAX);
  // Also those that a former leader or owner may have granted.
  ExpiryTimes find_watches(InodeId inode_id, std::optional<std::uint64_t> session_id,
                           std::size_t max_granted_count = SIZE_MAX);
  std::shared_ptr<Notification> start_notification(const pb::SetRequest& request,
                                                   const pb::Attributes& attributes);
  Task<> send_batch(BatchKey key);
  void update_pending_watchers(Notification& notification);
  Task<> send_notification(std::shared_ptr<Notification> notification);
  void push_change(const pb::Attributes& attributes, std::uint64_t notification_id,
                   const ExpiryTimes& watchers);
  Task<> remove_expired_watches();

  LeaderContext& context_;
  Transport& transport_;
  SlotSet owned_slots_;
  std::deque<Takeover> takeovers_;  // The recent ones, newest first.
  std::set<InodeId> created_ids_;   // Created since a takeover, so they have no inherited watch.
  absl::btree_map<std::pair<InodeId, std::uint64_t /*session_id*/>, Watch> watches_;
  std::uint64_t last_grant_id_;
  std::map<BatchKey, std::shared_ptr<Notification>> unsent_batches_;
  std::map<std::uint64_t, std::shared_ptr<Notification>> notifications_;
  FileExtensions extensions_;
  TaskScope tasks_;
};

}  // namespace shoal
