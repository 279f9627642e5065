// Atomic execution of steps, on one set or on several.
//
// A client prepares steps, which become intents, and then executes the last step at the decision slot.
// That log entry is the commit point. Only the decision slot commits or aborts a transaction. A commit record
// stays until every participant has resolved; an abort record stays until the retry floor has passed it.
//
// A parallel transaction has two steps, which the client prepares at once. The later of the two log entries
// is the commit point, and the greater of their timestamps that of the commit. Each slot keeps a commit
// record from its own resolution until the other's, so a slot with neither intent nor record may abort.
//
// The caller has checked that no other transaction holds a conflicting lock.
#pragma once

#include <absl/types/span.h>

#include "state/namespace/set_state.h"

namespace shoal {

// Fails with kConflict if the transaction was aborted, or if this set does not own the slot of every step.
Status execute_steps(SetState& state, const pb::Execute& request, std::uint32_t payload_size,
                     pb::Outcome& outcome);
Status prepare_step(SetState& state, const pb::Prepare& request, std::uint32_t payload_size,
                    pb::Outcome& outcome);
Status resolve_intents(SetState& state, const pb::Resolve& request);
void record_commit(SetState& state, const pb::Transaction& transaction, Timestamp timestamp,
                   absl::Span<const std::uint32_t> participant_slots);

// Fails with kConflict if the transaction is decided, after which its locks may have been released.
Status check_undecided(const SetState& state, const pb::Transaction& transaction);
// Returns the decision. If there is none, decides to abort, unless this slot has prepared its step of a
// parallel transaction. Only the other slot asks about that, while it holds its own intent, so the result is
// then a commit with the timestamp of this slot's intent.
pb::Decision recover_transaction(SetState& state, const pb::Transaction& transaction);

}  // namespace shoal
