// The leader's work as a proxy. It keeps the sessions of its share of the clients, and every recall of their
// read leases passes through it. It also holds leases on shared keys from their owners, and grants them on.
// An owner's load therefore grows with the number of sets.
//
// Invariant: a session's term never outlasts this set's coverage of a slot in which it has a lease.
// session_table.h and slot_coverage.h have the rules. The log names every session that may be valid.
#pragma once

#include "routing/lease_table.h"
#include "server/directories/move_announcer.h"
#include "server/leases/coverage_renewer.h"
#include "server/leases/holder_connections.h"
#include "server/leases/lease_log.h"
#include "server/leases/session_table.h"
#include "server/leases/slot_coverage.h"

namespace shoal {

class LeaseProxy {
 public:
  static constexpr std::size_t kMaxCacheSize = 64 * kMiB;
  static constexpr std::size_t kMaxPrefetchedEntryCount = 8;  // Of one directory.

  LeaseProxy(LeaderContext& context, Transport& transport, LeaseLog& log, HolderConnections& connections);

  // After an error, the client chooses another proxy.
  Task<Status> serve_renewal(const pb::SetRequest& request, ConnectionId connection_id,
                             pb::SetResponse& response);
  void end_session(std::uint64_t session_id);
  // Answers a valid proxy_read with the owner's reply. After an error, the client asks the owner.
  Task<Status> serve_read(const pb::SetRequest& request, Peer peer, SetReply& reply);
  // Succeeds once no session of this set can answer under a lease on the key.
  Task<Status> serve_recall(const pb::ReadRecall& recall);
  // As MoveAnnouncer::announce_move, for the sessions of this proxy that hold the directory.
  Task<> relay_move(const pb::DirectoryMove& move, std::uint64_t sender_id);
  void acknowledge_move(std::uint64_t session_id, const pb::RecallAcknowledgement& acknowledgement) {
    move_announcer_.acknowledge_move(session_id, acknowledgement);
  }
  void count_read_leases(absl::flat_hash_map<std::uint64_t, std::uint32_t>& counts) const {
    sessions_.count_valid_leases(counts, context_.loop.now());
  }

  // Asks the logged sessions to contact this set's next leader.
  void announce_successor();

 private:
  struct Fetch {
    std::uint64_t index = 0;
    Notifier finished;
    SetReply reply;
  };

  Task<Status> confirm_leadership();
  [[nodiscard]] std::vector<std::uint64_t> list_logged_sessions() const;
  [[nodiscard]] bool is_session_logged(std::uint64_t session_id) const;
  // Starts the renewals of the coverage. For a short time after that, it waits for their first replies.
  Task<> wait_for_first_coverage();
  // Requires is_session_logged, and update_coverage since the last suspension.
  void renew_session(const pb::SetRequest& request, ConnectionId connection_id, pb::SetResponse& response);
  Task<> remove_idle_sessions();

  void update_coverage();
  void extend_coverage(const pb::Coverage& coverage, MonotonicTime send_time);
  void invalidate_slots(const SlotSet& slots);
  void apply_recall(const pb::ReadRecall& recall);
  // For the leases that this proxy no longer holds itself.
  void invalidate_keys(const LeaseList& ended_leases);
  void push_entries(std::span<const SessionTable::Wait> waits);

  std::shared_ptr<ReadLease> find_grantable_lease(const LeasedRead& read);
  void grant_lease(const ReadLease& lease, const pb::SetRequest& request, ConnectionId connection_id,
                   SetReply& reply);
  // Adds leases on the inode, and on what is below it as far as each directory has few leased entries.
  void prefetch_subtree(InodeId inode_id, std::uint64_t session_id, pb::SetResponse& response);
  std::shared_ptr<Fetch> join_fetch(const LeasedRead& read);
  Task<> run_fetch(LeasedRead read, std::shared_ptr<Fetch> fetch);
  void add_move_watches(InodeId directory_id, std::span<const std::uint64_t> session_ids);

  LeaderContext& context_;
  Transport& transport_;
  LeaseLog& log_;
  HolderConnections& connections_;
  std::uint64_t reader_id_ = context_.loop.generate_random();  // The session id of its reads.
  LeaseTable cache_{kMaxCacheSize};
  SlotCoverage coverage_;
  std::uint64_t incarnation_id_;  // Of the coverage.
  std::optional<MonotonicTime> coverage_start_time_;
  Notifier coverage_extended_{context_.loop};
  SessionTable sessions_;
  Notifier position_acknowledged_{context_.loop};
  MoveAnnouncer move_announcer_;
  std::uint64_t fetch_count_ = 0;
  std::map<LeasedRead, std::shared_ptr<Fetch>> fetches_;
  CoverageRenewer coverage_renewer_;
  TaskScope tasks_;
};

}  // namespace shoal
