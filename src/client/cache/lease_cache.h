// Answers a session's reads of entries and inodes under read leases; see session_leases.h.
//
// A key that several clients use is leased from the session's proxy, and any other from its owner. One
// renewal of the session extends them all. Only the use of a lease causes one, so an idle session sends
// nothing.
#pragma once

#include <memory>
#include <optional>

#include "base/runtime/task_scope.h"
#include "client/cache/proxy_session.h"
#include "client/cache/read_history.h"
#include "client/cache/recall_hooks.h"

namespace shoal {

class LeaseCache {
 public:
  struct Answer {
    pb::Outcome outcome;
    // Then the outcome of a lookup has no attributes, and the times in that of get_permissions are outdated.
    bool is_cached = false;
    LeaseRef lease;
    // Without its outcome, if a lookup has returned a file's content.
    std::optional<SetReply> content_reply = std::nullopt;
  };

  LeaseCache(Router& router, LeaseRenewer& renewer, std::uint64_t session_id);

  // `request` is a lookup, get_attributes or get_permissions. With `is_hot`, it asks for a lease at once.
  Task<Answer> read(Slot slot, pb::SetRequest request, bool is_hot = false);
  // The part of read() that needs no request: counts the read and returns its valid lease, or returns null.
  std::shared_ptr<ReadLease> try_read(const LeasedRead& read, bool watches_moves);
  // Returns the valid lease that answers `read`, or null. Sends nothing.
  std::shared_ptr<ReadLease> find_valid_lease(const LeasedRead& read);
  // Returns the inode's attributes if the session has leased them from a proxy, or null. They may be
  // outdated. The pointer is valid until the caller suspends.
  const pb::Attributes* find_shared_attributes(InodeId inode_id);
  // Answers from the cache or through the proxy. It pays for an inode that has shared attributes.
  Task<SetReply> read_shared(LeasedRead read);
  // Renews the lease now, unless it has ended. Returns once the reply has been applied.
  Task<> renew_lease(LeaseRef reference);

  // Counts a read of a file's content, and returns true if the file is read often enough to be leased.
  bool count_content_read(InodeId inode_id);
  void handle_push(const pb::SessionUpdate& update) { session_.handle_push(update); }
  // Ends all leases for good, and tells the proxy, so that no change waits for their expiry.
  Task<> release_leases() { return session_.end_session(); }

  ReadHistory history;
  RecallHooks recall_hooks;

 private:
  struct Fetched {
    SetReply reply;
    LeaseRef lease;
  };

  // Returns a lease that answers `read` and is valid, or else one that a renewal makes valid, or null.
  std::shared_ptr<ReadLease> find_renewable_lease(const LeasedRead& read);
  // Renews the session if that can make a lease on `read` valid. Returns that lease, or null.
  Task<std::shared_ptr<ReadLease>> revalidate_lease(const LeasedRead& read);
  Task<Answer> read_without_valid_lease(LeasedRead read, pb::SetRequest request, bool is_hot);
  Task<Answer> fetch_answer(LeasedRead read, pb::SetRequest request, bool uses_proxy);
  Task<Fetched> fetch(LeasedRead read, pb::SetRequest request, bool uses_proxy);
  // Extends the lease in the background, if it is about to expire.
  void refresh_lease(ReadLease& lease);
  Task<Answer> request_again(const ReadLease& lease);

  Router& router_;
  ProxySession session_;
  TaskScope tasks_;
};

}  // namespace shoal
