// Checks a request's read set against intents and leases. It is computed only if something can conflict.
#pragma once

#include "server/service/operation.h"
#include "state/namespace/blockers.h"
#include "state/namespace/leases.h"

namespace shoal {

inline Result<std::optional<Blocker>> find_blocker(SetState& state, const pb::SetRequest& request) {
  SHOAL_ASSIGN(const bool is_frozen, uses_frozen_directory(state, request));
  if (is_frozen) return std::optional(Blocker{});
  if (state.transactions.get_intents().empty()) return std::nullopt;
  return find_blocking_intent(state, request, get_read_set(state, request));
}

// Returns the file whose write lease must end before `request` runs, or 0.
inline InodeId find_write_leased_inode(const SetState& state, const pb::SetRequest& request) {
  if (!state.lease_records.has_write_leases()) return 0;
  const InodeId inode_id = get_read_set(state, request).inode_access.value_or(InodeAccess()).inode_id;
  return has_foreign_write_lease(state, inode_id, get_sender_id(request)) ? inode_id : 0;
}

// Returns the keys whose leases must end before `request` runs.
inline absl::InlinedVector<std::string, 2> find_lease_conflicts(const SetState& state,
                                                                const pb::SetRequest& request) {
  if (state.leases.size() == 0) return {};
  return find_conflicting_marks(state, request, get_read_set(state, request));
}

}  // namespace shoal
