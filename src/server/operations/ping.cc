// Succeeds if the recipient leads its set, and owns the request's slots if it has any.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status read_state(const pb::SetRequest& /*request*/, const ReadContext& /*context*/) { return {}; }

}  // namespace

constinit const Operation kPingOperation{
    .operation_case = pb::SetRequest::kPing,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSetOrSlotList,
    .read = read_state,
    .serve = serve_read,
};

}  // namespace shoal
