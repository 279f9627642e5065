// The leader's work as a proxy: it holds long leases on shared keys from their owners, and grants short ones
// on them to its share of the clients. An owner's load therefore grows with the number of sets.
//
// Invariant: a client's lease never outlasts the set's lease on the same key.
// - Before a renewal, the proxy recalls every key whose lease would not outlast that renewal.
// - It acknowledges a recall only after its clients have, or their leases have expired.
// - The log names every client that may have a lease. For one term, a new leader passes each recall to all of
//   them.
#pragma once

#include "routing/lease_holder.h"
#include "server/directories/move_announcer.h"
#include "server/leases/lease_grantor.h"
#include "server/leases/lease_log.h"

namespace shoal {

class LeaseProxy {
 public:
  static constexpr std::size_t kMaxCacheSize = 64 * kMiB;
  static constexpr std::size_t kMaxPrefetchedEntryCount = 8;  // Of one directory.

  LeaseProxy(LeaderContext& context, Transport& transport, LeaseLog& log, HolderConnections& connections);

  // Answers a valid proxy_read with the owner's reply. After an error, the client asks the owner.
  Task<Status> serve_read(const pb::SetRequest& request, Peer peer, SetReply& reply);
  // Succeeds once no client of this set can answer under a lease on `key`.
  Task<Status> serve_recall(LeaseKey key);
  void acknowledge_recall(std::uint64_t session_id, const pb::ReadRecall& recall);
  // As MoveAnnouncer::announce_move, for the clients that read the directory through this proxy.
  Task<> relay_move(const pb::DirectoryMove& move, std::uint64_t sender_id);
  void acknowledge_move(std::uint64_t session_id, const pb::RecallAcknowledgement& acknowledgement) {
    move_announcer_.acknowledge_move(session_id, acknowledgement);
  }
  void count_read_leases(absl::flat_hash_map<std::uint64_t, std::uint32_t>& counts) const {
    grantor_.count_valid_leases(counts);
  }

  // Asks the recorded clients to contact this set's next leader.
  void announce_successor();

 private:
  struct Fetch {
    std::uint64_t index = 0;
    Notifier finished;
    SetReply reply;
  };

  Task<Status> confirm_leadership();
  [[nodiscard]] std::vector<std::uint64_t> list_recorded_clients() const;
  Task<> remove_idle_client_records();
  std::shared_ptr<ReadLease> find_grantable_lease(const LeasedRead& read);
  void grant_lease(const ReadLease& lease, const pb::SetRequest& request, ConnectionId connection_id,
                   SetReply& reply);
  // Adds leases on the inode, and on what is below it as far as each directory has few leased entries.
  void prefetch_subtree(InodeId inode_id, std::uint64_t session_id, pb::SetResponse& response);
  std::shared_ptr<Fetch> join_fetch(const LeasedRead& read);
  Task<> run_fetch(LeasedRead read, std::shared_ptr<Fetch> fetch);
  // Sends `request` to the owner of its slot, or else to `set_id`. `read` is null for a renewal.
  Task<SetReply> call_owner(SetId set_id, pb::SetRequest request, const LeasedRead* read);
  Task<> renew_session(SetId set_id);
  void end_expiring_sessions();
  // `is_deferred` is for keys that have probably not changed. Before a change, their owner calls
  // serve_recall, which pushes the recall.
  void recall_from_clients(const LeaseList& ended_leases, bool is_deferred = false);
  void add_move_watches(const LeaseKey& key);

  LeaderContext& context_;
  Transport& transport_;
  LeaseLog& log_;
  HolderConnections& connections_;
  LeaseHolder holder_;
  LeaseGrantor grantor_;
  MoveAnnouncer move_announcer_;
  MonotonicTime takeover_time_;
  std::vector<std::uint64_t> inherited_client_ids_;
  MonotonicTime min_expiry_time_ = MonotonicTime::max();  // No session with an owner expires earlier.
  std::uint64_t fetch_count_ = 0;
  std::map<LeasedRead, std::shared_ptr<Fetch>> fetches_;
  std::set<SetId> renewed_set_ids_;  // Each has a task that runs renew_session.
  TaskScope tasks_;
};

}  // namespace shoal
