#include "server/gc/move_source_prober.h"

namespace shoal {

MoveSourceProber::MoveSourceProber(LeaderContext& context) : context_(context) {
  tasks_.spawn(probe_periodically());
}

Task<> MoveSourceProber::probe_periodically() {
  while (true) {
    co_await sleep_for(context_.loop, kProbePeriod);
    const SetState& state = context_.state;
    for (auto& [set_id, slots] :
         context_.layout.get_recorded_slot_map().group_by_owner(state.get_owned_slots())) {
      if (set_id != kNoSet && set_id != state.get_set_id() && pending_source_ids_.insert(set_id).second)
        tasks_.spawn(probe_source(set_id, std::move(slots)));
    }
  }
}

Task<> MoveSourceProber::probe_source(SetId source_id, SlotSet slots) {
  const MonotonicTime send_time = context_.loop.now();
  pb::SetRequest request;
  request.mutable_describe_set();
  const SetReply reply = co_await context_.router.call_set(source_id, std::move(request));
  pending_source_ids_.erase(source_id);
  // A source that refuses its clients sends them no redirect.
  if (!reply.get_status() || reply.response.refuses_clients()) co_return;
  const pb::SetIdentity& identity = reply.response.description().identity();
  // A revived source may have lost its handoff, and then redirects nobody.
  SlotMap source_map;
  for (const pb::SlotAssignment& assignment : identity.assignments()) source_map.merge(assignment);
  context_.source_contacts[source_id] = {source_map.group_by_owner(slots)[context_.state.get_set_id()],
                                         send_time};
}

}  // namespace shoal
