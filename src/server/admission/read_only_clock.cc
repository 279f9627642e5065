#include "server/admission/read_only_clock.h"

#include "state/namespace/logical_clock.h"

namespace shoal {

Task<Status> limit_read_only_clock(LeaderContext& context, pb::SetRequest& request) {
  request.clear_clock();
  const Timestamp timestamp = request.list_wide_directory().timestamp();
  const Timestamp current_time =
      context.log.get_agreed_time_ns() + context.state.get_counters().clock_offset();
  if (timestamp <= std::max({current_time, context.state.get_clock(), context.router.get_clock()}))
    co_return {};
  // The usual difference between the wall clocks of two sets costs no request.
  if (const Duration lead(timestamp - current_time); lead <= kMaxClockLead) {
    co_await sleep_for(context.loop, lead);
    co_return {};
  }
  pb::SetRequest ping;
  ping.mutable_ping();
  Status status = to_status(co_await context.router.call_owners(kAllSlots, ping));
  const std::map<SetId, SlotSet> owners = context.layout.get_slot_map().group_by_owner(kAllSlots);
  for (const SetId set_id : context.layout.list_current_sets()) {
    if (!status || owners.contains(set_id) || timestamp <= context.router.get_clock()) continue;
    status = (co_await context.router.call_set(set_id, ping)).get_status();
  }
  if (timestamp <= context.router.get_clock()) co_return {};
  if (!status) co_return Error{ErrorCode::kUnavailable, status.error().message};
  co_return make_error(ErrorCode::kInvalidArgument, "timestamp={} exceeds the clock of every set", timestamp);
}

}  // namespace shoal
