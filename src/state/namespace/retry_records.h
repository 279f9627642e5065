// Makes a repeated mutation take effect once. Each channel of a session has one record, of its latest
// request.
#pragma once

#include <absl/functional/function_ref.h>

#include "state/namespace/set_state.h"

namespace shoal {

// Runs `mutate` and records the outcome, unless the request has run before or may have. kBlocked,
// kFragmented and kStalePlan are not recorded; every other result is final. Fails only if its own read does.
Status run_once(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome,
                absl::FunctionRef<Status()> mutate);

// True if run_once would not run `request`, because its channel has reached it.
Result<bool> has_run(SetState& state, const pb::SetRequest& request);

// As has_run, and true if the read fails. For a leader, which then leaves the decision to the state machine.
bool may_have_run(SetState& state, const pb::SetRequest& request);

// Merges a record from another set. Its retention period starts again.
Status import_retry_record(SetState& state, std::string_view key, std::string_view value);

}  // namespace shoal
