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

// Returns the keys whose leases must end before `request` runs.
inline absl::InlinedVector<std::string, 2> find_lease_conflicts(const SetState& state,
                                                                const pb::SetRequest& request) {
  if (state.leases.size() == 0) return {};
  return find_conflicting_marks(state, request, get_read_set(state, request));
}

}  // namespace shoal
