// Keeps work that can be postponed, or sent elsewhere, from waiting for a replica set that is down or cannot
// commit, or for a stalled handoff.
#pragma once

#include "routing/router.h"

namespace shoal {

bool has_unreachable_owner(Router& router, Slot slot, SetAccess access = SetAccess::kCommit);
bool has_unreachable_owner(Router& router, const SlotSet& slots, SetAccess access = SetAccess::kCommit);

// Returns the result of `task`. Cancels it, and fails with kUnavailable, once `must_cancel` is true. A
// request of a cancelled task may still take effect.
Task<Status> run_unless_cancelled(EventLoop& loop, std::function<bool()> must_cancel, Task<Status> task);
// As run_unless_cancelled, until an owner of `slots` is unreachable.
Task<Status> run_while_reachable(Router& router, SlotSet slots, Task<Status> task,
                                 SetAccess access = SetAccess::kCommit);
template <typename T>
Task<Status> run_while_reachable(Router& router, SlotSet slots, Task<Result<T>> task) {
  const auto get_status = [](Task<Result<T>> call) -> Task<Status> { co_return to_status(co_await call); };
  co_return co_await run_while_reachable(router, std::move(slots), get_status(std::move(task)));
}

// Router::call_slot under run_while_reachable, for a read.
Task<SetReply> call_while_reachable(Router& router, Slot slot, pb::SetRequest request);

// As call_while_reachable, for Router::call_set.
Task<SetReply> call_set_while_reachable(Router& router, SetId set_id, pb::SetRequest request);

// Returns once the owner of `slot` can commit. Sends a request only if it has not answered recently. Fails
// after the request timeout.
Task<Status> wait_until_reachable(Router& router, Slot slot);

}  // namespace shoal
