// Returns an advisory lock that conflicts with the sender's, and updates the queue of its waiters.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/file_locks.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.find_lock_conflict().inode_id());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_prefix(make_key(Table::kFileLocks, request.find_lock_conflict().inode_id()));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  const pb::FindLockConflict& query = request.find_lock_conflict();
  SHOAL_ASSIGN(const std::optional<pb::FileLock> conflict,
               find_lock_conflict(context.state, query.inode_id(), query.session_id(), query.lock()));
  if (!conflict) return {};
  *context.response.mutable_conflicting_lock() = *conflict;
  SHOAL_ASSIGN(const Timestamp locked_since, find_locked_since(context.state, query.inode_id()));
  context.response.mutable_outcome()->set_locked_since(locked_since);
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const pb::FindLockConflict& query = call.request.find_lock_conflict();
  if (query.has_lock() && query.queue_change() == pb::FindLockConflict::NONE) {
    co_await leader.lock_holders.wait_for_releases(query);
  } else if (query.queue_change() == pb::FindLockConflict::WAIT) {
    SHOAL_CO_TRY(leader.context.state.check_ownership(call.request));
    const bool may_try_lock = co_await leader.lock_queues.wait_for_turn(query, call.connection_id);
    call.reply.response.set_may_try_lock(may_try_lock);
  }
  SHOAL_CO_TRY(co_await serve_read(leader, call));
  if (query.queue_change() == pb::FindLockConflict::LEAVE) {
    leader.lock_queues.remove_waiter(query.inode_id(), query.session_id(), query.lock());
    leader.lock_queues.wake_waiters(query.inode_id());
  }
  co_return {};
}

}  // namespace

constinit const Operation kFindLockConflictOperation{
    .operation_case = pb::SetRequest::kFindLockConflict,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
