#include "server/admission/mutation_proposer.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/payload_checksum.h"
#include "state/namespace/blockers.h"

namespace shoal {
namespace {

// Clears the fields of `request` that the log does not need while `function` runs.
auto run_without_unlogged_fields(pb::SetRequest& request, const auto& function) {
  const absl::Cleanup restore_fields = [&request, token = request.leader_token(),
                                        age_ms = request.call_age_ms(), is_writeback = request.is_writeback(),
                                        checksum = request.payload_checksum()] {
    request.set_payload_checksum(checksum);
    request.set_leader_token(token);
    request.set_call_age_ms(age_ms);
    request.set_is_writeback(is_writeback);
  };
  request.clear_leader_token();
  request.clear_call_age_ms();
  request.clear_is_writeback();
  request.clear_payload_checksum();
  return function();
}

}  // namespace

Task<> MutationProposer::propose(pb::SetRequest& request, std::vector<Bytes> payloads,
                                 pb::SetResponse& response, Urgency urgency, const pb::SetCommand* plan) {
  Mutation mutation(admission_, request, std::move(payloads), plan);
  // The requests of a batch wait for each other's commits.
  if (urgency == Urgency::kImmediate && request.has_retry_id() && !mutation.is_batched) {
    writers_.record_mutation(request.retry_id().session_id(), context_.loop.now());
    if (writers_.has_many_light_writers()) urgency = Urgency::kGrouped;
  }
  Status status;
  while (true) {
    if (status) status = co_await admit_mutation(admission_, mutation);
    if (status) status = verify_payload_checksum(request, mutation.payloads);
    if (!status) {
      if (try_refuse_unlogged(mutation, status, response)) co_return;
      mutation.lock_ticket.leave_queue();
      mutation.command.set_refusal_code(static_cast<std::uint32_t>(status.code()));
      mutation.payloads.clear();
      mutation.deadline = get_deadline(request);
    }
    const OpenWriteDeadlines::PendingToken pending_write =
        status ? admission_.open_writes.record_proposal(request) : nullptr;
    Future<Result<std::any>> result = run_without_unlogged_fields(request, [&] {
      return context_.start_proposal(mutation.command, mutation.payloads, urgency, mutation.deadline);
    });
    {
      const RequestDeadlines::Proposal pending(context_.deadlines, mutation.deadline);
      const std::int64_t reserved_bytes = mutation.get_reserved_bytes();
      admission_.proposed_bytes += reserved_bytes;
      const absl::Cleanup finish_proposal = [&] {
        admission_.proposed_bytes -= reserved_bytes;
        admission_.proposal_finished.notify_all();
      };
      LeaderContext::take_response(co_await result, response);
      if (reserved_bytes >= kMinLimitedBytes)
        admission_.member_backlog.add_entry(context_.log.get_commit_index(), reserved_bytes);
    }
    const ErrorCode code = get_error_code(response.outcome());
    if (code == ErrorCode::kFragmented) {
      status = co_await defragment_written_chunk(mutation);
    } else if (code != ErrorCode::kBlocked) {
      co_return;
    }
  }
}

bool MutationProposer::try_refuse_unlogged(Mutation& mutation, const Status& refusal,
                                           pb::SetResponse& response) {
  const pb::SetRequest& request = mutation.request;
  response.Clear();
  pb::Outcome& outcome = *response.mutable_outcome();
  if (!request.has_retry_id() || !is_final_refusal(refusal.code())) {
    if (refusal.code() == ErrorCode::kDirectoryIsWide) outcome = std::move(mutation.layout_refusal);
    set_status(outcome, refusal);
    return true;
  }
  mutation.fenced_proposal.reset();
  if (is_space_refusal(refusal.code()) && try_fence_refusal(request, refusal.code(), outcome)) return true;
  const Status timely = context_.deadlines.check_deadline(request);
  set_status(outcome, timely);
  return !timely;
}

bool MutationProposer::try_fence_refusal(const pb::SetRequest& request, ErrorCode code,
                                         pb::Outcome& outcome) {
  Status status = admission_.refusals.check_request(request);
  if (status) status = context_.state.check_ownership(request);
  if (status) status = check_directory_layouts(context_.state, request, outcome);
  if (status && !admission_.refusals.try_record_refusal(request, code)) return false;
  set_status(outcome, status ? code : status);
  return true;
}

Task<Status> MutationProposer::defragment_written_chunk(Mutation& mutation) {
  mutation.is_chunk_fragmented = true;
  join_chunk_queue(admission_, mutation);
  // An earlier writer defragments the chunk.
  if (mutation.chunk_ticket.is_waiting()) co_return {};
  const pb::SetRequest& request = mutation.request;
  const Status status =
      co_await chunk_rewriter_.defragment_chunk(get_written_chunk(request), context_.get_priority(request),
                                                mutation.call_start_time, request.is_writeback());
  if (status || status.code() == ErrorCode::kNoSpace || status.code() == ErrorCode::kCorruption)
    co_return status;
  co_return ErrorCode::kUnavailable;
}

}  // namespace shoal
