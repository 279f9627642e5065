// Makes the set keep a directory's removed entries for a listing, or renews that pin.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  context.state.pins.add(request.pin_listing(), request.slots(), context.state.get_clock());
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  leader.garbage_collector.renew_pin(call.request.pin_listing());
  const pb::ListingPin* pin = leader.context.state.pins.find_covering(
      ListingPins::get_pin_id(call.request.pin_listing()), SlotSet(call.request.slots()));
  const bool is_renewal =
      pin != nullptr && pin->snapshot_timestamp() >= call.request.pin_listing().snapshot_timestamp();
  return is_renewal ? leader.gate.wait_until_runnable(call.request, true) : serve_proposal(leader, call);
}

}  // namespace

constinit const Operation kPinListingOperation{
    .operation_case = pb::SetRequest::kPinListing,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotList,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
