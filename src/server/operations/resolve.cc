// Applies or discards the intents of decided transactions.
#include <algorithm>

#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/history/versions.h"
#include "state/namespace/inodes.h"
#include "state/namespace/transactions.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& context) {
  const auto& resolutions = request.resolve().resolutions();
  for (const pb::Resolution& resolution : resolutions)
    SHOAL_TRY(validate_timestamp(resolution.timestamp(), context));
  return validate_items(request, resolutions, [](const pb::Resolution& item) { return item.slot(); });
}

void visit_intents(const SetState& state, const pb::Resolution& resolution,
                   absl::FunctionRef<void(const pb::Step&)> visit_step) {
  const std::string prefix = make_intent_prefix(resolution.slot(), get_transaction_id(resolution));
  const auto& intents = state.transactions.get_intents();
  for (auto intent = intents.lower_bound(prefix);
       intent != intents.end() && intent->first.starts_with(prefix); ++intent)
    visit_step(intent->second.step());
}

void add_reads(const pb::SetRequest& request, const SetState& state, ReadSet& reads) {
  ReadSet step_reads;
  for (const pb::Resolution& resolution : request.resolve().resolutions()) {
    visit_intents(state, resolution, [&](const pb::Step& step) {
      step_reads.add_step(step);
      if (const pb::EntryName* name = find_entry_name(step); name != nullptr && name->wide())
        reads.keys.push_back(make_key(Table::kDirectoryTime, name->directory_id()));
    });
  }
  // The intents hold these locks already, so nothing blocks their resolution.
  for (Lock& lock : step_reads.locks) reads.keys.push_back(std::move(lock.key));
  if (state.retentions.empty()) return;
  // For correct_versions.
  reads.add_prefix(make_key(Table::kInodeVersion));
  reads.add_prefix(make_key(Table::kVersionIndex));
}

struct TimeChange {
  InodeId inode_id = 0;
  Timestamp timestamp = 0;
  bool is_modification = false;
};

std::vector<TimeChange> list_time_changes(const SetState& state, const pb::Resolve& request) {
  std::vector<TimeChange> changes;
  for (const pb::Resolution& resolution : request.resolutions()) {
    if (!resolution.committed()) continue;
    const Timestamp timestamp = resolution.timestamp();
    visit_intents(state, resolution, [&](const pb::Step& step) {
      if (const pb::EntryName* name = find_entry_name(step); name != nullptr && !name->wide())
        changes.push_back({name->directory_id(), timestamp, /*is_modification=*/true});
      if (step.has_add_link()) changes.push_back({step.add_link(), timestamp});
      if (step.has_drop_link()) changes.push_back({step.drop_link(), timestamp});
      if (step.remove_entry().updates_change_time())
        changes.push_back({step.remove_entry().removed_inode_id(), timestamp});
    });
  }
  return changes;
}

// An inode that has changed since the commit has versions for later epochs, which lack the commit's times.
Status correct_version_times(SetState& state, const TimeChange& change) {
  const SnapshotEpoch epoch = get_snapshot_epoch(change.timestamp);
  SHOAL_ASSIGN(const std::optional<pb::Inode> inode, find_inode(state, change.inode_id));
  if (!inode || inode->snapshot_epoch() <= epoch) return {};
  const auto update_times = change.is_modification ? update_modification_time : update_change_time;
  correct_versions(state.store, state.retentions, make_inode_key(change.inode_id), epoch,
                   [&](pb::Attributes& attributes) { update_times(state, attributes, change.timestamp); });
  return {};
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  SetState& state = context.state;
  std::vector<TimeChange> changes;
  if (state.command_version >= 4 && !state.retentions.empty())
    changes = list_time_changes(state, request.resolve());
  SHOAL_TRY(resolve_intents(state, request.resolve()));
  for (const TimeChange& change : changes) SHOAL_TRY(correct_version_times(state, change));
  return {};
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await leader.gate.wait_until_runnable(call.request, true));
  // The state is current and holds only committed entries, so a missing intent is durably resolved.
  auto& resolutions = *call.request.mutable_resolve()->mutable_resolutions();
  const auto resolved = std::ranges::remove_if(resolutions, [&](const pb::Resolution& resolution) {
    return leader.context.state.transactions.find_intent(resolution.slot(), get_transaction_id(resolution)) ==
           nullptr;
  });
  resolutions.erase(resolved.begin(), resolved.end());
  if (resolutions.empty()) co_return {};
  co_return co_await leader.gate.propose_resolutions(call.request);
}

}  // namespace

constinit const Operation kResolveOperation{
    .operation_case = pb::SetRequest::kResolve,
    .roles = kWriterRoles,
    .slot_scope = SlotScope::kSlotOrSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
