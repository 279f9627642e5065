// A mount watches the files that are open on it, because its kernel uses their pages and sizes without
// asking.
//
// Invariant: a change of a file's content is acknowledged only after every other watcher has applied it, or
// its watch has expired; see server/leases/watch_table.h. If a watcher defers the change, the reply says so,
// and the writer asks again; see client/cache/page_lease.h.
//
// A step that locks a file's content polls the watchers. Its reply has has_writable_pages if a watcher
// may have a mapping that has no page lease yet (journal/bug-purge-removes-changed-files.md).
#pragma once

#include <map>
#include <memory>
#include <set>

#include "server/leases/file_extensions.h"
#include "server/leases/write_lease_recaller.h"

namespace shoal {

class FileWatchManager {
 public:
  FileWatchManager(LeaderContext& context, LeaseLog& log, HolderConnections& connections, WatchTable& table,
                   WriteLeaseRecaller& write_leases);

  void handle_applied_command();

  // These three are for a read with a watch_interest. If the first returns true, call the second and start
  // again.
  [[nodiscard]] bool needs_record(const pb::SetRequest& request) const;
  Task<Status> add_record(const pb::SetRequest& request);
  // The caller must not suspend between this call and reading the attributes. Removes the inodes whose
  // watches are not logged from a get_many_attributes.
  void grant_watches(pb::SetRequest& request, pb::Outcome& outcome);

  // Reduces the request's watch_interest to what its log entry may grant. Keep the result until the reply.
  [[nodiscard]] std::shared_ptr<void> prepare_mutation(pb::SetRequest& request);
  // Returns true if the reply must wait for notify_watchers.
  bool finish_mutation(const pb::SetRequest& request, pb::Outcome& outcome);
  // Makes `outcome` a refusal if the slot has moved. The client then repeats the request, and the new owner
  // notifies. At the deadline of `request`, `outcome` becomes kTimeout.
  Task<> notify_watchers(const pb::SetRequest& request, pb::Outcome& outcome);
  void acknowledge_change(const pb::SetRequest& request);

 private:
  using ExpiryTimes = WatchTable::ExpiryTimes;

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
    bool polls_mappings = false;
    bool may_be_mapped = false;  // A watcher allows a shared writable mapping.
    MonotonicTime deadline;      // The latest of the requests that wait.
    ExpiryTimes pending;
    std::set<std::uint64_t> acknowledged_ids;
    Notifier changed;
  };

  // A watcher keeps different pages after a change under a writable page lease.
  using BatchKey = std::pair<InodeId, bool /*has_writable_pages*/>;

  void track_extensions(InodeId inode_id, std::uint64_t session_id);
  void add_grants(const pb::SetRequest& request, pb::Outcome& outcome);
  std::shared_ptr<Notification> start_notification(const pb::SetRequest& request,
                                                   const pb::Attributes& attributes);
  Task<> send_batch(BatchKey key);
  void update_pending_watchers(Notification& notification);
  Task<> send_notification(std::shared_ptr<Notification> notification);
  void push_change(const Notification& notification, std::uint64_t notification_id);
  Task<> remove_unwatched_extensions();

  LeaderContext& context_;
  LeaseLog& log_;
  HolderConnections& connections_;
  WatchTable& table_;
  WriteLeaseRecaller& write_leases_;
  SlotSet owned_slots_;
  std::map<BatchKey, std::shared_ptr<Notification>> unsent_batches_;
  std::map<std::uint64_t, std::shared_ptr<Notification>> notifications_;
  FileExtensions extensions_;
  TaskScope tasks_;
};

}  // namespace shoal
