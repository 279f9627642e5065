#include "server/admission/mutation_proposer.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/file_lock_rules.h"
#include "server/admission/conflicts.h"
#include "server/service/placement_check.h"
#include "state/namespace/extents.h"
#include "state/namespace/leases.h"
#include "state/namespace/retry_records.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

void set_refusal(pb::SetResponse& response, const Status& status) {
  response.Clear();
  set_status(*response.mutable_outcome(), status);
}

bool is_space_refusal(ErrorCode code) {
  return code == ErrorCode::kNoSpace || code == ErrorCode::kSlotImbalance || code == ErrorCode::kSetImbalance;
}

bool is_final_refusal(ErrorCode code) {
  return code == ErrorCode::kConflict || code == ErrorCode::kNotFound || code == ErrorCode::kNotDirectory ||
         code == ErrorCode::kInvalidArgument || is_space_refusal(code);
}

// Clears the fields of `request` that the log does not need while `function` runs.
auto run_without_unlogged_fields(pb::SetRequest& request, const auto& function) {
  const absl::Cleanup restore_fields = [&request, token = request.leader_token(),
                                        age_ms = request.call_age_ms(),
                                        is_writeback = request.is_writeback()] {
    request.set_leader_token(token);
    request.set_call_age_ms(age_ms);
    request.set_is_writeback(is_writeback);
  };
  request.clear_leader_token();
  request.clear_call_age_ms();
  request.clear_is_writeback();
  return function();
}

}  // namespace

Task<> MutationProposer::propose(pb::SetRequest& request, std::vector<Bytes> payloads,
                                 pb::SetResponse& response, Urgency urgency, const pb::SetCommand* plan) {
  const MonotonicTime call_start_time = context_.loop.now() - get_call_age(request);
  // A batch can propose a request after its reply, when SetLeader no longer counts it as a change.
  std::optional<ShortLeaseManager::Change> change;
  if (plan != nullptr && change.emplace(short_leases_, request).has_conflicts())
    co_await change->recall_conflicts();
  const std::int64_t required_bytes = estimate_required_space(request, payloads);
  Status admission = required_bytes == 0 ? space_gate_.admit_to_reserve(request) : Status();
  if (admission.code() == ErrorCode::kUnavailable) co_return set_refusal(response, admission);
  if (!space_gate_.try_reserve(required_bytes)) {
    // The state machine answers a request that has run with its first outcome.
    admission = ErrorCode::kNoSpace;
    if (!request.has_retry_id() || !may_have_run(context_.state, request))
      admission = co_await space_gate_.wait_and_reserve(required_bytes, request, call_start_time,
                                                        find_space_use(context_.state, request, payloads));
  }
  const std::int64_t reserved_bytes = admission ? required_bytes : 0;
  const absl::Cleanup release_space = [&] { space_gate_.release(reserved_bytes); };
  std::optional<RefusalFence::Proposal> proposal;
  if (required_bytes > 0) {
    if (const Status status = refusals_.check_request(request); !status)
      co_return set_refusal(response, status);
    proposal.emplace(refusals_, request.retry_id());
  }
  pb::SetCommand command;
  if (plan != nullptr) command = *plan;
  command.unsafe_arena_set_allocated_request(&request);
  const absl::Cleanup release_request = [&] { command.unsafe_arena_release_request(); };
  RecordQueues::Ticket lock_ticket = gate_.make_ticket();
  RecordQueues::Ticket chunk_ticket(fragmented_chunks_);
  if (!fragmented_chunks_.empty()) join_chunk_queue(request, payloads, false, chunk_ticket);
  while (true) {
    if (chunk_ticket.is_waiting()) {
      const bool has_turn = co_await chunk_ticket.wait_for_turn(kMaxQueueWait);
      if (!has_turn) co_return set_refusal(response, ErrorCode::kUnavailable);
    }
    LeaseManager::RevocationList revocations;
    command.clear_revoked_keys();
    pb::Outcome layout_refusal;
    Status status = admission;
    if (status) status = co_await prepare_command(command, lock_ticket, revocations, layout_refusal);
    if (status.code() == ErrorCode::kDirectoryIsWide) {
      *response.mutable_outcome() = std::move(layout_refusal);
      co_return set_status(*response.mutable_outcome(), status);
    }
    if (!status) {
      if (!request.has_retry_id() || !is_final_refusal(status.code()))
        co_return set_refusal(response, status);
      proposal.reset();
      // Only a request that reserves space passes the fence that stops its duplicates.
      if (required_bytes > 0 && is_space_refusal(status.code()) &&
          try_refuse_unlogged(request, status.code(), response))
        co_return;
      lock_ticket.leave_queue();
      command.set_refusal_code(static_cast<std::uint32_t>(status.code()));
      payloads.clear();
    }
    if (const Status timely = context_.deadlines.check_deadline(request); !timely)
      co_return set_refusal(response, timely);
    if (status && open_writes_.may_drop_fenced_epoch(request))
      co_return set_refusal(response, ErrorCode::kUnavailable);
    if (status && reserved_bytes > 0 && space_gate_.is_proposal_limit_reached(proposed_bytes_)) {
      co_await proposal_finished_.wait();
      continue;
    }
    const MonotonicTime exposure_deadline =
        status ? open_writes_.find_exposure_deadline(request) : MonotonicTime::max();
    if (exposure_deadline <= context_.loop.now()) {
      const Status fenced = co_await open_writes_.fence_open_writes(find_written_inode(request));
      if (!fenced) co_return set_refusal(response, ErrorCode::kUnavailable);
      continue;
    }
    const OpenWriteDeadlines::PendingToken reservation =
        status ? open_writes_.record_proposal(request) : nullptr;
    const MonotonicTime deadline = std::min(get_deadline(request), exposure_deadline);
    Future<Result<std::any>> result = run_without_unlogged_fields(
        request, [&] { return context_.start_proposal(command, payloads, urgency, deadline); });
    {
      const RequestDeadlines::Proposal pending(context_.deadlines, deadline);
      proposed_bytes_ += reserved_bytes;
      const absl::Cleanup finish_proposal = [&] {
        proposed_bytes_ -= reserved_bytes;
        proposal_finished_.notify_all();
      };
      LeaderContext::take_response(co_await result, response);
    }
    const ErrorCode code = get_error_code(response.outcome());
    if (code == ErrorCode::kFragmented) {
      join_chunk_queue(request, payloads, true, chunk_ticket);
      if (chunk_ticket.is_waiting()) continue;
      const Status defragmented = co_await chunk_rewriter_.defragment_chunk(
          get_written_chunk(request), context_.get_priority(request), call_start_time,
          request.is_writeback());
      if (defragmented.code() == ErrorCode::kNoSpace) admission = defragmented;
      if (defragmented.code() == ErrorCode::kCorruption) co_return set_refusal(response, defragmented);
      if (!defragmented && admission) co_return set_refusal(response, ErrorCode::kUnavailable);
    } else if (code != ErrorCode::kBlocked) {
      co_return;
    }
  }
}

bool MutationProposer::try_refuse_unlogged(const pb::SetRequest& request, ErrorCode code,
                                           pb::SetResponse& response) {
  response.Clear();
  Status status = context_.state.check_ownership(request);
  if (status) status = check_directory_layouts(context_.state, request, *response.mutable_outcome());
  if (status && !refusals_.try_record_refusal(request, code)) return false;
  set_status(*response.mutable_outcome(), status ? code : status);
  return true;
}

Task<Status> MutationProposer::prepare_command(pb::SetCommand& command, RecordQueues::Ticket& lock_ticket,
                                               LeaseManager::RevocationList& revocations,
                                               pb::Outcome& layout_refusal) {
  command.clear_attachments();
  const pb::SetRequest& request = command.request();
  SHOAL_CO_TRY(co_await gate_.wait_until_runnable(request, false, &lock_ticket));
  SHOAL_CO_TRY(check_directory_layouts(context_.state, request, layout_refusal));
  SHOAL_CO_TRY(check_inode_placement(context_, request));
  SHOAL_CO_ASSIGN(const bool has_backlog, has_truncation_backlog(context_.state, request.set_attributes()));
  if (has_backlog) co_return ErrorCode::kUnavailable;
  for (std::string& key : find_lease_conflicts(context_.state, request)) {
    // A repeated request changes nothing.
    if (may_have_run(context_.state, request)) co_return {};
    SHOAL_CO_TRY(co_await leases_.revoke(std::move(key), command, revocations));
  }
  SHOAL_CO_ASSIGN(const auto unattached_ids, find_missing_attachments(context_.state, request));
  for (const InodeId directory_id : unattached_ids) {
    Result<pb::Attachment> attachment = co_await attachments_.fetch_attachment(directory_id);
    if (!attachment)
      co_return is_final_refusal(attachment.code()) ? attachment.code() : ErrorCode::kUnavailable;
    *command.add_attachments() = *std::move(attachment);
    // Orders the attachment after the directory's widening, which find_restorable_slots relies on.
    command.mutable_request()->set_clock(std::max(request.clock(), context_.router.get_clock()));
  }
  co_return {};
}

// A defragmented chunk takes a limited number of writes, so further ones would be logged in vain.
void MutationProposer::join_chunk_queue(const pb::SetRequest& request, const std::vector<Bytes>& payloads,
                                        bool is_fragmented, RecordQueues::Ticket& ticket) {
  if (payloads.empty()) return;
  const auto [inode_id, chunk_index] = get_written_chunk(request);
  if (std::string key = make_chunk_key(inode_id, chunk_index);
      is_fragmented || fragmented_chunks_.contains(key))
    ticket.join_queue(std::move(key), context_.get_priority(request), {.capacity = kMaxExtentCount / 2});
}

}  // namespace shoal
