// A page permit lets a watcher's kernel have pages of a file (journal/page-permits.md).
//
// Invariant: a change of content is proposed only while no other session has a conflicting permit, and none
// is granted until that change is applied and the file has no open write. So no kernel has the former bytes
// once a read can return the new ones.
//
// A permit ends with its watch, and every request for it repeats the permit. A new leader or owner therefore
// needs no record of it: an inherited watch counts as a permit until it has expired or its session has
// answered a recall.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <set>

#include "server/data/open_write_deadlines.h"
#include "server/leases/watch_table.h"

namespace shoal {

class PagePermitManager {
  using Scope = pb::PagePermit::Scope;
  using CountsByScope = std::array<std::size_t, pb::PagePermit::Scope_ARRAYSIZE>;

  // Exists while a change or a permit request of the file is in progress.
  struct File {
    explicit File(EventLoop& loop) : changed(loop), acknowledged(loop) {}

    std::size_t user_count = 0;
    CountsByScope change_counts{};   // Of the admitted changes, by the greatest scope that they allow.
    CountsByScope request_counts{};  // Of the waiting permit requests.
    std::uint64_t recall_id = 0;     // Of the recall in progress.
    bool is_executed = false;        // A holder has refused that recall.
    std::set<std::uint64_t> acknowledged_session_ids;
    Notifier changed;
    Notifier acknowledged;
  };

 public:
  // Keep it until `command` has been applied or refused. It has no effect unless that changes content.
  class Change {
   public:
    Change(PagePermitManager& manager, const pb::SetCommand& command, bool has_payload);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

    // Call it before each proposal, after the recall of read leases, whose holders then report their permits.
    // If it returns false, call recall_permits.
    bool try_start();
    // Fails with kTimeout at the request's deadline, and with kTextBusy if a holder executes the file.
    Task<Status> recall_permits();

   private:
    [[nodiscard]] bool has_earlier_requests() const;
    void admit_change();

    PagePermitManager& manager_;
    const pb::SetRequest& request_;
    InodeId inode_id_;
    Scope allowed_scope_;
    File* file_ = nullptr;
    bool is_admitted_ = false;
  };

  PagePermitManager(LeaderContext& context, HolderConnections& connections, WatchTable& watches,
                    OpenWriteDeadlines& open_writes);

  // False if the read `request` asks for a permit that conflicts with a change in progress.
  bool can_grant(const pb::SetRequest& request);
  // Fences an open write that outlasts its grace period. Fails with kUnavailable after kMaxQueueWait.
  Task<Status> wait_until_grantable(const pb::SetRequest& request);
  // Call it with FileWatchManager::grant_watches, without suspending after can_grant.
  void record_permits(const pb::SetRequest& request);
  void acknowledge_recall(const pb::SetRequest& request);

 private:
  struct Holder {
    MonotonicTime expiry_time;
    std::uint64_t sequence = 0;
  };

  // By session id. Id 0 stands for the watchers that are not known.
  using Holders = std::map<std::uint64_t, Holder>;

  File& acquire_file(InodeId inode_id);
  void release_file(InodeId inode_id);
  void merge_permit(InodeId inode_id, std::uint64_t session_id, const pb::PagePermit& permit);
  [[nodiscard]] bool has_conflicting_change(InodeId inode_id, Scope scope) const;
  bool has_conflicting_open_write(InodeId inode_id, Scope scope);
  Holders find_holders(const pb::SetRequest& change, Scope allowed_scope);
  void push_recalls(const pb::SetRequest& change, Scope allowed_scope, const Holders& holders);
  Task<Status> run_recall(const pb::SetRequest& change, Scope allowed_scope);
  Task<> remove_expired_permits();

  LeaderContext& context_;
  HolderConnections& connections_;
  WatchTable& watches_;
  OpenWriteDeadlines& open_writes_;
  absl::btree_map<std::pair<InodeId, std::uint64_t /*session_id*/>, pb::PagePermit> permits_;
  absl::node_hash_map<InodeId, File> files_;
  TaskScope tasks_;
};

}  // namespace shoal
