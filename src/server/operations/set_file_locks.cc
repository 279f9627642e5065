// Replaces or renews a session's advisory locks on one inode. Read-only clients take shared locks.
#include "protocol/file_lock_rules.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/file_locks.h"
#include "state/namespace/page_leases.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

bool is_read_only(const pb::SetRequest& request) {
  return !has_exclusive_lock(request.set_file_locks().locks());
}

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.set_file_locks().inode_id()); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_limit("lock_count", request.set_file_locks().locks_size(), kMaxFileLockCount);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  const InodeId inode_id = request.set_file_locks().inode_id();
  reads.keys.push_back(make_locks_key(inode_id, request.retry_id().session_id()));
  if (!request.set_file_locks().has_acquired()) return;
  reads.add_inode(inode_id);
  reads.add_prefix(make_key(Table::kFileLocks, inode_id));
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  SHOAL_TRY(set_file_locks(context.state, request.set_file_locks(), request.retry_id(), context.outcome));
  return update_lease_of_lock_holder(context.state, request, context.outcome);
}

bool is_renewal(SetState& state, const pb::SetFileLocks& change, std::uint64_t session_id) {
  const auto record =
      get_record_or_default<pb::HeldFileLocks>(state.store, make_locks_key(change.inode_id(), session_id));
  return record && std::ranges::equal(record->locks(), change.locks(), {}, &pb::FileLock::SerializeAsString,
                                      &pb::FileLock::SerializeAsString);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const pb::SetFileLocks& change = call.request.set_file_locks();
  const std::uint64_t session_id = call.request.retry_id().session_id();
  // Waking reads the records of all holders, so doing that for each holder's renewal takes quadratic time.
  const bool changes_locks = !is_renewal(leader.context.state, change, session_id);
  SHOAL_CO_TRY(co_await serve_mutation(leader, call));
  if (call.reply.get_code() == ErrorCode::kNoSpace)
    co_return make_error(ErrorCode::kTooManyLocks, "no space for a lock on inode {}", change.inode_id());
  if (change.has_acquired() && call.reply.get_status())
    leader.lock_queues.remove_waiter(change.inode_id(), session_id, change.acquired());
  if (!changes_locks) co_return {};
  leader.lock_queues.wake_waiters(change.inode_id());
  leader.lock_holders.wake_polls(session_id, change.inode_id());
  co_return {};
}

void classify_space(const pb::SetRequest& request, const SpaceContext& /*context*/, SpaceCost& cost) {
  if (!request.set_file_locks().has_acquired()) cost.space_class = SpaceClass::kCompletion;
}

}  // namespace

constinit const Operation kSetFileLocksOperation{
    .operation_case = pb::SetRequest::kSetFileLocks,
    .roles = kWriterRoles,
    .is_read_only = is_read_only,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_space,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
