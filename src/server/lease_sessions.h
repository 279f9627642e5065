// The leader's sessions with the holders of read leases.
//
// Invariant: a renewal carries every recall that the session has not acknowledged, or else has a new epoch. A
// client extends only the leases of the renewal's epoch, so no renewal extends a lease that was recalled.
#pragma once

#include <map>
#include <string>

#include "proto/lease.pb.h"
#include "rpc/transport.h"

namespace shoal {

class LeaseSessions {
 public:
  static constexpr std::size_t kMaxQueuedRecallCount = 64;

  explicit LeaseSessions(Transport& transport) : transport_(transport) {}

  // Sets the epoch and the recalls of `grant`.
  void renew_session(std::uint64_t session_id, ConnectionId connection_id, pb::LeaseGrant& grant);
  // Returns the distant past for an unknown session.
  [[nodiscard]] MonotonicTime get_renewal_time(std::uint64_t session_id) const;

  // Adds `recall` to the later renewals of its session.
  void queue_recall(const pb::Recall& recall);
  void push_recall(const pb::Recall& recall);
  void acknowledge_recall(std::uint64_t session_id, const pb::RecallAcknowledgement& acknowledgement);

  // No later renewal extends a lease that was granted before this call.
  void end_epochs();
  // Requires that no lease has a lifetime as long as `idle_timeout`.
  void remove_idle_sessions(Duration idle_timeout);

 private:
  struct Record {
    std::uint64_t epoch = 0;  // 0 if the next renewal starts one.
    ConnectionId connection_id = 0;
    MonotonicTime renewed_at;
    std::map<std::string, pb::Recall> queued_recalls;  // By key.
  };

  static void end_epoch(Record& session);

  Transport& transport_;
  std::map<std::uint64_t, Record> sessions_;
};

}  // namespace shoal
