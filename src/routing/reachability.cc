#include "routing/reachability.h"

namespace shoal {
namespace {

constexpr Duration kPollPeriod = 50ms;
// A loop over a backlog of failing work must not occupy the event loop.
constexpr Duration kMinFailureDelay = 10ms;

using Condition = std::function<bool()>;

bool is_unreachable(Router& router, const SlotOwner& owner, SetAccess access) {
  return router.is_unreachable(owner.set_id, access) || router.is_handoff_stalled(owner);
}

Task<> forward_result(Task<Status> task, Promise<Status> result) { result.set_value(co_await task); }

Task<> fail_when_true(EventLoop& loop, const Condition& condition, Promise<Status> result) {
  do {
    co_await sleep_for(loop, kPollPeriod);
  } while (!condition());
  result.set_value(ErrorCode::kUnavailable);
}

Task<SetReply> call_unless_cancelled(EventLoop& loop, Condition must_cancel, Task<SetReply> call) {
  SetReply reply;
  const auto store_reply = [&]() -> Task<Status> {
    reply = co_await call;
    co_return {};
  };
  const Status status = co_await run_unless_cancelled(loop, std::move(must_cancel), store_reply());
  if (!status) co_return make_reply(status);
  co_return reply;
}

}  // namespace

Task<Status> run_unless_cancelled(EventLoop& loop, Condition must_cancel, Task<Status> task) {
  if (must_cancel()) {
    co_await sleep_for(loop, kMinFailureDelay);
    co_return ErrorCode::kUnavailable;
  }
  const Promise<Status> result(loop);
  TaskScope tasks;
  tasks.spawn(fail_when_true(loop, must_cancel, result));
  tasks.spawn(forward_result(std::move(task), result));
  co_return co_await result.get_future();
}

bool has_unreachable_owner(Router& router, Slot slot, SetAccess access) {
  return is_unreachable(router, router.get_layout().get_slot_map().find_owner(slot), access);
}

bool has_unreachable_owner(Router& router, const SlotSet& slots, SetAccess access) {
  bool is_found = false;
  router.get_layout().get_slot_map().visit(slots, [&](Interval /*interval*/, const SlotOwner& owner) {
    is_found = is_found || is_unreachable(router, owner, access);
  });
  return is_found;
}

Task<Status> run_while_reachable(Router& router, SlotSet slots, Task<Status> task, SetAccess access) {
  return run_unless_cancelled(
      router.get_loop(),
      [&router, slots = std::move(slots), access] { return has_unreachable_owner(router, slots, access); },
      std::move(task));
}

Task<SetReply> call_while_reachable(Router& router, Slot slot, pb::SetRequest request) {
  return call_unless_cancelled(
      router.get_loop(), [&router, slot] { return has_unreachable_owner(router, slot, SetAccess::kRead); },
      router.call_slot(slot, std::move(request)));
}

Task<SetReply> call_set_while_reachable(Router& router, SetId set_id, pb::SetRequest request) {
  return call_unless_cancelled(
      router.get_loop(), [&router, set_id] { return router.is_unreachable(set_id); },
      router.call_set(set_id, std::move(request)));
}

Task<Status> wait_until_reachable(Router& router, Slot slot) {
  if (router.has_recent_answer(router.find_owner(slot))) co_return {};
  pb::SetRequest request;
  request.mutable_ping()->set_waits_for_commits(true);
  co_return to_status(co_await router.call_owners(SlotSet(Interval{slot, slot + 1}), std::move(request)));
}

}  // namespace shoal
