// Starts or ends the fence of a recovery.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const std::uint64_t min_last_id = request.set_incarnation().min_last_id();
  return require(get_slot(min_last_id) == 0, "min_last_id={} includes a slot", min_last_id);
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return context.state.set_incarnation(request.set_incarnation());
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  leader.missing_set_id = call.request.set_incarnation().missing_set_id();
  if (call.request.set_incarnation().skips_revived_set() && leader.context.is_awaiting_recovery())
    co_return {};
  // The command logs the layout's revival count, which ends the attachments of the lost history.
  if (leader.context.layout.get_version() < call.request.set_incarnation().incarnation().version())
    co_return ErrorCode::kUnavailable;
  pb::SetCommand command;
  *command.mutable_request() = call.request;
  call.reply.response = co_await leader.context.propose(command);
  call.reply.response.set_cache_lifetime_ms(ClientManager::get_cache_lifetime() / 1ms);
  co_return {};
}

}  // namespace

constinit const Operation kSetIncarnationOperation{
    .operation_case = pb::SetRequest::kSetIncarnation,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
