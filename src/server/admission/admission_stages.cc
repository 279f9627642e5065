#include "server/admission/admission_stages.h"

#include <array>

#include "protocol/file_lock_rules.h"
#include "server/admission/conflicts.h"
#include "server/service/placement_check.h"
#include "state/namespace/extents.h"
#include "state/namespace/retry_records.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

Task<Status> wait_for_short_leases(ShortLeaseManager::Change& change) {
  co_await change.recall_conflicts();
  co_return {};
}

// A batch can propose a request after its reply, when SetLeader no longer counts it as a change.
StageResult recall_short_leases(AdmissionContext& context, Mutation& mutation) {
  if (!mutation.is_batched || mutation.short_lease_change) return Status();
  auto& change = mutation.short_lease_change.emplace(context.short_leases, mutation.request);
  if (!change.has_conflicts()) return Status();
  return wait_for_short_leases(change);
}

Task<Status> wait_for_space(AdmissionContext& context, Mutation& mutation, SpaceCost cost) {
  SHOAL_CO_ASSIGN(mutation.space, co_await context.space_gate.wait_and_reserve(
                                      cost, get_waiter_id(mutation.request), mutation.call_start_time));
  co_return {};
}

StageResult reserve_space(AdmissionContext& context, Mutation& mutation) {
  if (mutation.space) return Status();
  mutation.space =
      context.space_gate.try_reserve_ample_space(estimate_data_bytes(mutation.request, mutation.payloads));
  if (mutation.space) return Status();
  const SpaceCost cost = estimate_space_cost(mutation.command, {context.leader.state, mutation.payloads});
  mutation.space = context.space_gate.try_reserve(cost);
  if (mutation.space) return Status();
  // The state machine answers a request that has run with its first outcome.
  if (mutation.request.has_retry_id() && may_have_run(context.leader.state, mutation.request))
    return ErrorCode::kNoSpace;
  return wait_for_space(context, mutation, cost);
}

StageResult reserve_quota(AdmissionContext& context, Mutation& mutation) {
  if (mutation.quota) return Status();
  const std::size_t payload_size = mutation.payloads.empty() ? 0 : mutation.payloads.front().size();
  SHOAL_ASSIGN(ProjectGrowth growth,
               estimate_project_growth(context.leader.state, mutation.command, payload_size));
  if (growth.project_id == kNoProject || context.quota_gate.try_reserve(growth, mutation.quota))
    return Status();
  SHOAL_TRY(context.leader.state.check_ownership(mutation.request));
  // The state machine answers a request that has run with its first outcome.
  SHOAL_ASSIGN(const bool is_repeated, has_run(context.leader.state, mutation.request));
  if (is_repeated) return ErrorCode::kQuotaExceeded;
  return context.quota_gate.wait_and_reserve(std::move(growth), mutation.call_start_time, mutation.quota);
}

// The first change of a wide directory learns its project only with the attachment.
StageResult reserve_quota_after_attachment(AdmissionContext& context, Mutation& mutation) {
  if (mutation.command.attachments().empty()) return Status();
  return reserve_quota(context, mutation);
}

StageResult pass_refusal_fence(AdmissionContext& context, Mutation& mutation) {
  if (!mutation.request.has_retry_id() || mutation.fenced_proposal) return Status();
  SHOAL_TRY(context.refusals.check_request(mutation.request));
  mutation.fenced_proposal.emplace(context.refusals, mutation.request.retry_id());
  return Status();
}

Task<Status> wait_in_queue(RecordQueues::Ticket& ticket) {
  const bool has_turn = co_await ticket.wait_for_turn(kMaxQueueWait);
  co_return has_turn ? Status() : ErrorCode::kUnavailable;
}

StageResult order_chunk_writes(AdmissionContext& context, Mutation& mutation) {
  if (mutation.chunk_ticket.find_key() == nullptr) join_chunk_queue(context, mutation);
  if (!mutation.chunk_ticket.is_waiting()) return Status();
  return wait_in_queue(mutation.chunk_ticket);
}

StageResult wait_for_transactions(AdmissionContext& context, Mutation& mutation) {
  return context.gate.wait_until_runnable(mutation.request, /*is_read=*/false, &mutation.lock_ticket);
}

StageResult check_placement(AdmissionContext& context, Mutation& mutation) {
  SHOAL_TRY(check_directory_layouts(context.leader.state, mutation.request, mutation.layout_refusal));
  return check_inode_placement(context.leader, mutation.request);
}

StageResult limit_truncations(AdmissionContext& context, Mutation& mutation) {
  SHOAL_ASSIGN(const bool has_backlog,
               has_truncation_backlog(context.leader.state, mutation.request.set_attributes()));
  return has_backlog ? ErrorCode::kUnavailable : Status();
}

Task<Status> wait_for_revocations(AdmissionContext& context, Mutation& mutation,
                                  absl::InlinedVector<std::string, 2> keys) {
  for (std::string& key : keys) {
    // A repeated request changes nothing.
    if (may_have_run(context.leader.state, mutation.request)) break;
    SHOAL_CO_TRY(co_await context.leases.revoke(std::move(key), mutation.command, mutation.revocations));
  }
  co_return {};
}

StageResult revoke_leases(AdmissionContext& context, Mutation& mutation) {
  // A write lease was granted after the request's arrival. Its next attempt waits outside the file's queues.
  if (const InodeId inode_id = find_write_leased_inode(context.leader.state, mutation.request);
      inode_id != 0 && !may_have_run(context.leader.state, mutation.request)) {
    context.write_leases.start_recall(inode_id);
    return ErrorCode::kUnavailable;
  }
  auto keys = find_lease_conflicts(context.leader.state, mutation.request);
  if (keys.empty()) return Status();
  return wait_for_revocations(context, mutation, std::move(keys));
}

StageResult recall_page_permits(AdmissionContext& context, Mutation& mutation) {
  if (!mutation.content_change)
    mutation.content_change.emplace(context.page_permits, mutation.command, !mutation.payloads.empty());
  if (mutation.content_change->try_start()) return Status();
  return mutation.content_change->recall_permits();
}

Task<Status> fetch_attachments(AdmissionContext& context, Mutation& mutation,
                               std::vector<InodeId> directory_ids) {
  for (const InodeId directory_id : directory_ids) {
    Result<pb::Attachment> attachment =
        co_await context.attachments.fetch_attachment(directory_id, mutation.request.retry_id().session_id());
    if (!attachment)
      co_return is_final_refusal(attachment.code()) ? attachment.code() : ErrorCode::kUnavailable;
    *mutation.command.add_attachments() = *std::move(attachment);
    // Orders the attachment after the directory's widening, which find_restorable_slots relies on.
    mutation.request.set_clock(std::max(mutation.request.clock(), context.leader.router.get_clock()));
  }
  co_return {};
}

StageResult attach_directories(AdmissionContext& context, Mutation& mutation) {
  SHOAL_ASSIGN(const auto directory_ids, find_missing_attachments(context.leader.state, mutation.request));
  if (directory_ids.empty()) return Status();
  return fetch_attachments(context, mutation, {directory_ids.begin(), directory_ids.end()});
}

StageResult check_deadline(AdmissionContext& context, Mutation& mutation) {
  mutation.deadline = get_deadline(mutation.request);
  return context.leader.deadlines.check_deadline(mutation.request);
}

Task<Status> wait_for_finished_proposal(AdmissionContext& context) {
  co_await context.proposal_finished.wait();
  co_return ErrorCode::kBlocked;
}

StageResult limit_proposed_bytes(AdmissionContext& context, Mutation& mutation) {
  if (mutation.get_reserved_bytes() < kMinLimitedBytes ||
      !context.space_gate.is_proposal_limit_reached(context.proposed_bytes))
    return Status();
  return wait_for_finished_proposal(context);
}

// Other servers on a member's file system may have taken the reserved space while the mutation waited, or may
// yet take it. The request's next attempt then waits for space outside the file's queues.
StageResult confirm_reservation(AdmissionContext& context, Mutation& mutation) {
  if (mutation.get_reserved_bytes() < kMinLimitedBytes) return Status();
  const StorageSpace space = context.leader.log.get_space();
  const std::int64_t byte_count =
      context.proposed_bytes + mutation.get_reserved_bytes() +
      context.member_backlog.measure_bytes(space.applied_index, context.leader.loop.now());
  if (byte_count <= space.usable_bytes) return Status();
  const SpaceCost cost = estimate_space_cost(mutation.command, {context.leader.state, mutation.payloads});
  return exceeds_data_limit(cost.space_class, byte_count, space) ? ErrorCode::kUnavailable : Status();
}

Task<Status> wait_for_write_fence(AdmissionContext& context, InodeId inode_id) {
  const Status status = co_await context.open_writes.fence_open_writes(inode_id);
  co_return status ? ErrorCode::kBlocked : ErrorCode::kUnavailable;
}

StageResult fence_open_writes(AdmissionContext& context, Mutation& mutation) {
  if (context.open_writes.may_drop_fenced_epoch(mutation.request)) return ErrorCode::kUnavailable;
  const MonotonicTime exposure_deadline = context.open_writes.find_exposure_deadline(mutation.request);
  if (exposure_deadline <= context.leader.loop.now())
    return wait_for_write_fence(context, find_written_inode(mutation.request));
  mutation.deadline = std::min(mutation.deadline, exposure_deadline);
  return Status();
}

// A condition that must hold at the proposal belongs after check_deadline: from there on, a stage that has
// waited returns kBlocked.
constexpr auto kStages = std::to_array<AdmissionStage>({
    recall_short_leases,
    reserve_quota,
    reserve_space,
    pass_refusal_fence,
    order_chunk_writes,
    wait_for_transactions,
    check_placement,
    limit_truncations,
    revoke_leases,
    recall_page_permits,
    attach_directories,
    reserve_quota_after_attachment,
    check_deadline,
    limit_proposed_bytes,
    confirm_reservation,
    fence_open_writes,
});

}  // namespace

Mutation::Mutation(AdmissionContext& context, pb::SetRequest& borrowed_request,
                   std::vector<Bytes> request_payloads, const pb::SetCommand* plan)
    : request(borrowed_request),
      payloads(std::move(request_payloads)),
      is_batched(plan != nullptr),
      call_start_time(context.leader.loop.now() - get_call_age(request)),
      lock_ticket(context.gate.make_ticket()),
      chunk_ticket(context.fragmented_chunks) {
  if (plan != nullptr) command = *plan;
  command.unsafe_arena_set_allocated_request(&request);
}

bool is_space_refusal(ErrorCode code) {
  return code == ErrorCode::kNoSpace || code == ErrorCode::kSlotImbalance || code == ErrorCode::kSetImbalance;
}

bool is_final_refusal(ErrorCode code) {
  return code == ErrorCode::kConflict || code == ErrorCode::kNotFound || code == ErrorCode::kNotDirectory ||
         code == ErrorCode::kInvalidArgument || code == ErrorCode::kTextBusy ||
         code == ErrorCode::kQuotaExceeded || is_space_refusal(code);
}

Task<Status> admit_mutation(AdmissionContext& context, Mutation& mutation) {
  Status status;
  do {
    mutation.revocations.clear();
    mutation.command.clear_revoked_keys();
    mutation.command.clear_revoked_slot_epochs();
    mutation.command.clear_attachments();
    for (const AdmissionStage stage : kStages) {
      StageResult result = stage(context, mutation);
      if (Task<Status>* task = std::get_if<Task<Status>>(&result)) {
        status = co_await *task;
      } else {
        status = std::get<Status>(std::move(result));
      }
      if (!status) break;
    }
  } while (status.code() == ErrorCode::kBlocked);
  co_return status;
}

// A defragmented chunk takes a limited number of writes, so further ones would be logged in vain.
void join_chunk_queue(AdmissionContext& context, Mutation& mutation) {
  if (mutation.payloads.empty() || (!mutation.is_chunk_fragmented && context.fragmented_chunks.empty()))
    return;
  const auto [inode_id, chunk_index] = get_written_chunk(mutation.request);
  std::string key = make_chunk_key(inode_id, chunk_index);
  if (!mutation.is_chunk_fragmented && !context.fragmented_chunks.contains(key)) return;
  mutation.chunk_ticket.join_queue(std::move(key), context.leader.get_priority(mutation.request),
                                   {.capacity = kMaxExtentCount / 2});
}

}  // namespace shoal
