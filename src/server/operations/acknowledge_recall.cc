// Confirms that the sender has handled recalls, file changes, directory moves or polls of its locks.
// Also ends an append turn.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  leader.short_leases.acknowledge_recall(call.request.acknowledge_recall());
  leader.file_watches.acknowledge_change(call.request);
  leader.page_permits.acknowledge_recall(call.request);
  leader.write_leases.record_stalled_writes(call.request);
  leader.append_turns.end_turn(call.request.acknowledge_recall().ended_append_turn());
  leader.move_announcer.acknowledge_move(call.request.session_id(), call.request.acknowledge_recall());
  leader.proxy.acknowledge_move(call.request.session_id(), call.request.acknowledge_recall());
  leader.lock_holders.acknowledge_poll(call.request.session_id(), call.request.acknowledge_recall());
  co_return {};
}

}  // namespace

constinit const Operation kAcknowledgeRecallOperation{
    .operation_case = pb::SetRequest::kAcknowledgeRecall,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSlotOrSlotList,
    .serve = serve_request,
};

}  // namespace shoal
