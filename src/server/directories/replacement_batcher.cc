#include "server/directories/replacement_batcher.h"

#include <absl/container/flat_hash_set.h>

#include "state/namespace/entries.h"
#include "state/namespace/replacements.h"
#include "state/namespace/retry_records.h"

namespace shoal {
namespace {

const pb::Step::InsertEntry& get_insertion(const pb::SetRequest& request) {
  return request.execute().steps().rbegin()->insert_entry();
}

// Returns no value if `request` is not going to insert an entry.
Result<std::optional<pb::Entry>> find_inserted_entry(SetState& state, const pb::SetRequest& request) {
  if (!state.check_ownership(request) || may_have_run(state, request)) return std::nullopt;
  if (request.execute().steps_size() == 1) return std::optional(get_insertion(request).entry());
  return find_entry(state, request.execute().steps(0).remove_entry().name());
}

// True for every rename whose source intent has updates_change_time, which only a first attempt sets.
bool may_lock_renamed_inode(const pb::SetRequest& request) {
  const pb::Execute& execute = request.execute();
  const pb::Step::InsertEntry& insertion = get_insertion(request);
  return execute.transaction().attempt_index() == 0 && !insertion.needs_link_drop() &&
         std::ranges::count(execute.participant_slots(), get_slot(insertion.entry().inode_id())) != 0;
}

}  // namespace

ReplacementBatcher::ReplacementBatcher(LeaderContext& context, MutationProposer& proposer)
    : context_(context),
      proposer_(proposer),
      queues_(context, [this](RequestBatch batch) { return process_batch(std::move(batch)); }) {}

bool ReplacementBatcher::should_queue(const pb::SetRequest& request) const {
  if (request.execute().steps().empty()) return false;
  const pb::Step::InsertEntry& insertion = get_insertion(request);
  return insertion.replace() && (insertion.needs_link_drop() ||
                                 (!queues_.empty() && queues_.contains(make_entry_key(insertion.name()))));
}

Task<pb::SetResponse> ReplacementBatcher::submit_request(const pb::SetRequest& request) {
  if (may_lock_renamed_inode(request)) return refuse_request(request);
  return queues_.submit_request(make_entry_key(get_insertion(request).name()), request, {});
}

Task<pb::SetResponse> ReplacementBatcher::refuse_request(pb::SetRequest request) {
  pb::SetCommand plan;
  plan.set_refusal_code(static_cast<std::uint32_t>(ErrorCode::kConflict));
  pb::SetResponse response;
  co_await proposer_.propose(request, {}, response, Urgency::kImmediate, &plan);
  co_return response;
}

Task<> ReplacementBatcher::process_batch(RequestBatch batch) {
  const Result<std::optional<pb::Entry>> first_target =
      find_entry(context_.state, get_insertion(batch.front()->request).name());
  if (!first_target) co_return batch.front()->response.set_value(make_reply(first_target.error()).response);
  std::optional<pb::Entry> target = *first_target;
  absl::flat_hash_set<InodeId> inode_ids{target ? target->inode_id() : 0};
  Promise<bool> is_proposed(context_.loop);
  is_proposed.set_value(true);
  std::vector<Task<Status>> replacements;
  for (const std::shared_ptr<QueuedRequest>& item : batch) {
    Result<std::optional<pb::Entry>> entry = find_inserted_entry(context_.state, item->request);
    if (!entry) {
      item->response.set_value(make_reply(entry.error()).response);
      continue;
    }
    InodeId dropped_id = 0;
    if (std::optional<pb::Entry> inserted = *std::move(entry)) {
      // A duplicate request or another link of the same file waits for the next batch.
      if (!inode_ids.insert(inserted->inode_id()).second && !replacements.empty()) continue;
      dropped_id = find_prepared_link(context_.state, std::exchange(target, std::move(inserted)));
    }
    Future<bool> is_predecessor_proposed =
        std::exchange(is_proposed, Promise<bool>(context_.loop)).get_future();
    replacements.push_back(replace_entry(*item, dropped_id, std::move(is_predecessor_proposed), is_proposed));
  }
  co_await await_all(context_.loop, std::move(replacements));
}

Task<Status> ReplacementBatcher::replace_entry(QueuedRequest& item, InodeId dropped_id,
                                               Future<bool> is_predecessor_proposed,
                                               Promise<bool> is_proposed) {
  pb::SetCommand plan;
  pb::LinkDrop& drop = *plan.mutable_link_drop();
  drop.set_inode_id(dropped_id);
  Status status;
  if (dropped_id != 0) status = co_await prepare_link_drop(item, drop);
  // The commit checks that the name still refers to this inode, which a revival has then lost.
  if (status.code() == ErrorCode::kNotFound) {
    drop.clear_transaction();
    status = {};
  }
  // The client then releases its own locks, for which the holder of the inode's lock may be waiting.
  const bool is_refused = status.code() == ErrorCode::kConflict || status.code() == ErrorCode::kNoSpace;
  if (is_refused) plan.set_refusal_code(static_cast<std::uint32_t>(status.code()));

  const bool is_next = co_await is_predecessor_proposed;
  // The successor resumes from the event loop, and so after this proposal has started.
  is_proposed.set_value(is_next && status);
  pb::SetResponse response;
  if (is_next && (status || is_refused))
    co_await proposer_.propose(item.request, {}, response, Urgency::kImmediate, &plan);
  if (drop.has_transaction() && status) resolve_link_drop(drop, response.outcome());
  if (!status && !is_refused) response = make_reply(ErrorCode::kUnavailable).response;
  if (is_next && get_error_code(response.outcome()) != ErrorCode::kStalePlan)
    item.response.set_value(std::move(response));
  co_return status;
}

Task<Status> ReplacementBatcher::prepare_link_drop(QueuedRequest& item, pb::LinkDrop& drop) {
  pb::Transaction& transaction = *drop.mutable_transaction();
  transaction.set_session_id(context_.retry_ids.get_session_id());
  transaction.set_sequence(context_.retry_ids.allocate_sequence());
  transaction.set_decision_slot(item.request.slot());
  transaction.set_started_at(
      std::max(context_.state.get_clock(), context_.state.get_counters().retry_floor()));
  transaction.set_priority(item.priority);
  transaction.set_attempt_index(item.request.execute().transaction().attempt_index() + item.attempt_count++);
  pb::SetRequest request;
  pb::Prepare& prepare = *request.mutable_prepare();
  *prepare.mutable_transaction() = transaction;
  prepare.mutable_step()->set_drop_link(drop.inode_id());
  // The rename and its batch hold other locks, so this step must yield to an older transaction.
  prepare.set_step_index(1);
  const SetReply reply = co_await context_.call_mutation(get_slot(drop.inode_id()), std::move(request));
  item.request.set_clock(std::max(item.request.clock(), reply.response.clock()));
  co_return reply.get_status();
}

void ReplacementBatcher::resolve_link_drop(const pb::LinkDrop& drop, const pb::Outcome& outcome) {
  // The proposal may still be applied. The inode's set asks for the decision.
  if (get_error_code(outcome) == ErrorCode::kUnavailable) return;
  const TransactionId transaction_id = get_transaction_id(drop.transaction());
  const bool is_committed = get_transaction_id(outcome.link_drop()) == transaction_id;
  const Slot slot = get_slot(drop.inode_id());
  pb::SetRequest request;
  request.set_clock(context_.state.get_clock());
  *request.mutable_resolve()->add_resolutions() =
      make_resolution(transaction_id, slot, is_committed, outcome.decision().timestamp());
  resolutions_.spawn(context_.router.call_slot(slot, std::move(request)));
}

}  // namespace shoal
