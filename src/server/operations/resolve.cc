// Applies or discards the intents of decided transactions.
#include <algorithm>

#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/transactions.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& context) {
  const auto& resolutions = request.resolve().resolutions();
  for (const pb::Resolution& resolution : resolutions)
    SHOAL_TRY(validate_timestamp(resolution.timestamp(), context));
  return validate_items(request, resolutions, [](const pb::Resolution& item) { return item.slot(); });
}

void add_reads(const pb::SetRequest& request, const SetState& state, ReadSet& reads) {
  ReadSet step_reads;
  for (const pb::Resolution& resolution : request.resolve().resolutions()) {
    const std::string prefix = make_intent_prefix(resolution.slot(), get_transaction_id(resolution));
    const auto& intents = state.transactions.get_intents();
    for (auto intent = intents.lower_bound(prefix);
         intent != intents.end() && intent->first.starts_with(prefix); ++intent) {
      step_reads.add_step(intent->second.step());
      if (const pb::EntryName* name = find_entry_name(intent->second.step()); name != nullptr && name->wide())
        reads.keys.push_back(make_key(Table::kDirectoryTime, name->directory_id()));
    }
  }
  // The intents hold these locks already, so nothing blocks their resolution.
  for (Lock& lock : step_reads.locks) reads.keys.push_back(std::move(lock.key));
  if (state.retentions.empty()) return;
  // For correct_link_counts.
  reads.add_prefix(make_key(Table::kInodeVersion));
  reads.add_prefix(make_key(Table::kVersionIndex));
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return resolve_intents(context.state, request.resolve());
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
