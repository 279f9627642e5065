#include "state/namespace/transactions.h"

#include "base/common/safety_rule.h"
#include "state/namespace/inodes.h"
#include "state/namespace/steps.h"

namespace shoal {
namespace {

// Below the age from which a read counts an undecided intent as a change; see
// server/admission/request_gate.cc.
constexpr Timestamp kMinCountedIntentAgeNs = Duration(1500ms).count();

DecisionId get_decision_id(const pb::Transaction& transaction) {
  return {transaction.decision_slot(), get_transaction_id(transaction)};
}

// Only the client can check that a wide directory is empty, after it has prepared the step.
Status check_removal_is_local(const pb::Step& step, const pb::Outcome& outcome) {
  const bool is_wide = outcome.attributes().directory().spread() == pb::SPREAD_WIDE;
  return step.has_remove_directory() && is_wide ? ErrorCode::kDirectoryIsWide : Status();
}

void set_decision_time(const SetState& state, pb::Outcome& outcome) {
  outcome.mutable_decision()->set_timestamp(state.get_clock());
  outcome.mutable_decision()->set_clock_offset(state.get_counters().clock_offset());
}

// For an aborted intent. The times of its directory must not go back.
Status keep_counted_change(SetState& state, const pb::Intent& intent) {
  const pb::EntryName* name = find_entry_name(intent.step());
  if (state.command_version < 2 || name == nullptr || name->wide() ||
      state.get_clock() < intent.prepared_at() + kMinCountedIntentAgeNs) {
    return {};
  }
  return update_inode(state, name->directory_id(), [&](pb::Inode& directory) {
    update_modification_time(state, *directory.mutable_attributes(), intent.prepared_at());
  });
}

}  // namespace

void record_commit(SetState& state, const pb::Transaction& transaction, Timestamp timestamp,
                   absl::Span<const std::uint32_t> participant_slots) {
  pb::Decision decision;
  decision.set_committed(true);
  decision.set_timestamp(timestamp);
  decision.mutable_participant_slots()->Add(participant_slots.begin(), participant_slots.end());
  state.transactions.add_decision(get_decision_id(transaction), std::move(decision));
}

Status check_undecided(const SetState& state, const pb::Transaction& transaction) {
  if (transaction.started_at() < state.get_counters().retry_floor() ||
      state.transactions.find_decision(get_decision_id(transaction)) != nullptr) {
    return ErrorCode::kConflict;
  }
  return {};
}

Status execute_steps(SetState& state, const pb::Execute& request, std::uint32_t payload_size,
                     pb::Outcome& outcome) {
  if (request.has_transaction()) SHOAL_TRY(check_undecided(state, request.transaction()));
  StepContext context{.outcome = outcome, .may_drop_local_link = true, .payload_size = payload_size};
  for (const pb::Step& step : request.steps()) {
    if (!state.owns(get_step_slot(step))) return ErrorCode::kConflict;
    SHOAL_TRY(check_step(state, step, context));
    SHOAL_TRY(check_removal_is_local(step, outcome));
  }
  for (const pb::Step& step : request.steps()) SHOAL_TRY(apply_step(state, step, context, state.get_clock()));
  SHOAL_TRY(touch_renamed_inode(state, context));
  if (request.has_transaction())
    record_commit(state, request.transaction(), state.get_clock(), request.participant_slots());
  set_decision_time(state, outcome);
  return {};
}

Status prepare_step(SetState& state, const pb::Prepare& request, std::uint32_t payload_size,
                    pb::Outcome& outcome) {
  const Slot slot = get_step_slot(request.step());
  StepContext context{.outcome = outcome, .payload_size = payload_size};
  const bool is_parallel = request.transaction().has_peer_slot();
  if (is_parallel) SHOAL_TRY(check_undecided(state, request.transaction()));
  SHOAL_TRY(check_step(state, request.step(), context));
  if (is_parallel) {
    SHOAL_TRY(check_removal_is_local(request.step(), outcome));
    set_decision_time(state, outcome);
  }
  if (state.command_version < 2) {
    SHOAL_TRY(touch_renamed_inode(state, context));
  } else if (context.renamed_entry && !request.step().remove_entry().updates_change_time()) {
    outcome.set_untouched_inode_id(context.renamed_entry->inode_id());  // The rename may yet fail.
  }
  pb::Intent intent;
  *intent.mutable_transaction() = request.transaction();
  *intent.mutable_step() = request.step();
  intent.set_prepared_at(state.get_clock());
  if (request.step().has_create_inode())
    prepare_inode(state, *intent.mutable_step()->mutable_create_inode(), context);
  state.transactions.add_intent(slot, request.step_index(), std::move(intent));
  return {};
}

Status resolve_intents(SetState& state, const pb::Resolve& request) {
  for (const pb::Resolution& resolution : request.resolutions()) {
    for (const pb::Intent& intent :
         state.transactions.take_intents(resolution.slot(), get_transaction_id(resolution))) {
      if (!resolution.committed()) {
        SHOAL_TRY(abort_step(state, intent.step()));
        SHOAL_TRY(keep_counted_change(state, intent));
        continue;
      }
      const RetentionTable::Backdating backdating(
          state.retentions, is_enforced(SafetyRule::kVersionAtCommitTimestamp) ? resolution.timestamp() : 0);
      pb::Outcome unused_outcome;
      StepContext context{.outcome = unused_outcome};
      SHOAL_TRY(apply_step(state, intent.step(), context, resolution.timestamp()));
      if (intent.transaction().has_peer_slot())
        record_commit(state, intent.transaction(), resolution.timestamp(),
                      {intent.transaction().peer_slot()});
    }
  }
  return {};
}

pb::Decision recover_transaction(SetState& state, const pb::Transaction& transaction) {
  const DecisionId id = get_decision_id(transaction);
  if (const pb::Decision* decision = state.transactions.find_decision(id)) return *decision;
  pb::Decision decision;
  const pb::Intent* intent =
      state.transactions.find_intent(transaction.decision_slot(), get_transaction_id(transaction));
  if (intent != nullptr && intent->transaction().has_peer_slot()) {
    decision.set_committed(true);
    decision.set_timestamp(intent->prepared_at());
    return decision;
  }
  decision.set_timestamp(std::max(state.get_clock(), transaction.started_at()));
  if (is_enforced(SafetyRule::kRecordAbortDecision)) state.transactions.add_decision(id, decision);
  return decision;
}

}  // namespace shoal
