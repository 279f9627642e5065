// Identifies a transaction, and tells a participant its decision.
#pragma once

#include <compare>
#include <cstdint>

#include "proto/set_service.pb.h"
#include "protocol/placement.h"

namespace shoal {

struct TransactionId {
  std::uint64_t session_id = 0;
  std::uint64_t sequence = 0;

  friend auto operator<=>(const TransactionId&, const TransactionId&) = default;
};

// Works for pb::Transaction and pb::Resolution.
TransactionId get_transaction_id(const auto& message) { return {message.session_id(), message.sequence()}; }

// Returns a parallel transaction as its other step has it.
inline pb::Transaction make_peer_transaction(const pb::Transaction& transaction) {
  pb::Transaction peer = transaction;
  peer.set_decision_slot(transaction.peer_slot());
  peer.set_peer_slot(transaction.decision_slot());
  return peer;
}

inline pb::Resolution make_resolution(TransactionId transaction_id, Slot slot, bool committed,
                                      Timestamp timestamp) {
  pb::Resolution resolution;
  resolution.set_session_id(transaction_id.session_id);
  resolution.set_sequence(transaction_id.sequence);
  resolution.set_slot(slot);
  resolution.set_committed(committed);
  resolution.set_timestamp(timestamp);
  return resolution;
}

}  // namespace shoal
