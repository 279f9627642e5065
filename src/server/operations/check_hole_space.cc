// Tells a mount whether this set could save stores to the holes of a mapped file. It reserves nothing.
#include "protocol/stripes.h"
#include "routing/call_age.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_chunk_slot(request.check_hole_space().inode_id(), request.check_hole_space().chunk_index());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("hole_size", request.check_hole_space().hole_size(), kMaxFileSize);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.wait_until_readable(call.request));
  const pb::CheckHoleSpace& check = call.request.check_hole_space();
  const auto hole_size = static_cast<std::int64_t>(check.hole_size());
  const std::int64_t chunk_bytes = std::min<std::int64_t>(hole_size, kChunkSize);
  // This class has the record limits of a writeback, and does not queue with writebacks.
  const SpaceCost cost{
      .space_class = SpaceClass::kPartialRemoval,
      .hole_bytes = estimate_local_bytes(leader.context.state, {chunk_bytes, hole_size - chunk_bytes})};
  if (leader.space_gate.try_reserve(cost)) co_return {};
  if (!check.may_wait()) co_return ErrorCode::kNoSpace;
  const SpaceWaitQueue::WaiterId waiter_id{check.inode_id(), check.chunk_index()};
  const Result<SpaceGate::Reservation> reservation = co_await leader.space_gate.wait_and_reserve(
      cost, waiter_id, leader.context.loop.now() - get_call_age(call.request));
  if (!reservation) co_return reservation.error();
  co_return {};
}

}  // namespace

constinit const Operation kCheckHoleSpaceOperation{
    .operation_case = pb::SetRequest::kCheckHoleSpace,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
