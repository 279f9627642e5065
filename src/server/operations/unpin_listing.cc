// Removes a listing's pin.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  context.state.pins.remove(ListingPins::get_pin_id(request.unpin_listing()));
  return {};
}

}  // namespace

constinit const Operation kUnpinListingOperation{
    .operation_case = pb::SetRequest::kUnpinListing,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotList,
    .apply = apply_request,
    .serve = serve_deferred_proposal,
};

}  // namespace shoal
