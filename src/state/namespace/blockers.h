// Decides whether a request must wait. The leader asks before it reads or proposes, and the state machine
// asks again when it applies a mutation.
#pragma once

#include <optional>

#include "state/namespace/read_set.h"
#include "state/namespace/set_state.h"

namespace shoal {

struct Blocker {
  // The holder of a conflicting lock, valid until the state changes. Null for a frozen directory.
  const pb::Transaction* transaction = nullptr;
  std::optional<Lock> lock;  // The one of the request's locks that conflicts.
};

// True if a step of `request` must wait for the widening of its directory.
Result<bool> uses_frozen_directory(SetState& state, const pb::SetRequest& request);

inline bool is_link_step(const pb::Step& step) { return step.has_add_link() || step.has_drop_link(); }

// Prepared link steps do not block one another while no order of them can reach a limit of the link count.
Result<std::optional<Blocker>> find_blocking_intent(SetState& state, const pb::SetRequest& request,
                                                    const ReadSet& reads);

// Returns the transaction that `request` is part of, or null.
const pb::Transaction* find_transaction(const pb::SetRequest& request);
// Returns the steps of an Execute or Prepare request.
absl::InlinedVector<const pb::Step*, 2> get_steps(const pb::SetRequest& request);

// Fails with kDirectoryIsWide, and fills `outcome`, if `request` has a narrow name in a wide directory and
// has not run. No copy of it can take effect then, so the refusal need not be logged.
Status check_directory_layouts(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome);

// Returns the wide directories to which the set must attach before it applies `request`.
Result<absl::InlinedVector<InodeId, 2>> find_missing_attachments(SetState& state,
                                                                 const pb::SetRequest& request);

}  // namespace shoal
