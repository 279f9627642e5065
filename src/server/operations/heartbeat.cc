// Renews the sender's watches and handles at other sets; see server/leases/heartbeat_relay.h.
#include "protocol/file_cache_rules.h"
#include "protocol/protocol_limits.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  SetId previous_set_id = kNoSet;
  SHOAL_TRY(require(!request.heartbeat().is_repetition() || request.heartbeat().renewals_size() == 1,
                    "a heartbeat with is_repetition must have one renewal"));
  for (const pb::ClientHeartbeat::Renewal& renewal : request.heartbeat().renewals()) {
    SHOAL_TRY(require(std::exchange(previous_set_id, renewal.set_id()) < renewal.set_id(),
                      "the set ids of a heartbeat must increase"));
    SHOAL_TRY(require(renewal.holder().holder_id() == request.session_id(),
                      "a heartbeat renews only its own session"));
    SHOAL_TRY(validate_limit("release_count", renewal.holder().releases_size(), kMaxLeaseReleaseCount));
    SHOAL_TRY(validate_limit("open_inode_count", renewal.holder().open_inode_ids_size(), kMaxBatchItemCount));
  }
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  co_await leader.heartbeats.relay_heartbeat(call.request.heartbeat(), call.reply.response);
  co_return {};
}

}  // namespace

constinit const Operation kHeartbeatOperation{
    .operation_case = pb::SetRequest::kHeartbeat,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
