#include "server/gc/decision_collector.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "routing/reachability.h"

namespace shoal {
namespace {

// Bounds both the decisions that a batch visits and its resolutions.
constexpr std::size_t kBatchSize = 2048;

}  // namespace

Task<Status> DecisionCollector::collect_decisions() {
  while (true) {
    Batch batch = take_batch();
    const bool has_keys = !batch.keys.empty();
    // After a failure, the next round repeats the batch.
    if (has_keys) {
      const Status resolved = co_await send_resolutions(batch);
      if (resolved) SHOAL_CO_TRY(co_await remove_keys_(std::move(batch.keys)));
    }
    if (batch.is_last) co_return {};
    if (!has_keys) co_await sleep_for(context_.loop, 1ms);
  }
}

DecisionCollector::Batch DecisionCollector::take_batch() {
  const auto is_unreachable = [this](Slot slot) { return has_unreachable_owner(context_.router, slot); };
  const auto& decisions = context_.state.transactions.get_decisions();
  Batch batch;
  std::size_t visited_count = 0;
  for (auto position = decisions.lower_bound(cursor_); position != decisions.end(); ++position) {
    cursor_ = position->first;
    const pb::Decision& decision = *position->second;
    if (visited_count++ == kBatchSize ||
        (!batch.keys.empty() && batch.resolutions.size() + decision.participant_slots_size() > kBatchSize)) {
      batch.is_last = false;
      break;
    }
    if (!decision.committed() || std::ranges::any_of(decision.participant_slots(), is_unreachable)) continue;
    batch.keys.push_back(cursor_.make_key());
    for (const Slot slot : decision.participant_slots())
      batch.resolutions.emplace(slot,
                                make_resolution(cursor_.transaction_id, slot, true, decision.timestamp()));
  }
  return batch;
}

Task<Status> DecisionCollector::send_resolutions(const Batch& batch) {
  if (!is_enforced(SafetyRule::kKeepCommitDecisionUntilResolved)) co_return {};
  context_.router.observe_clock(context_.state.get_clock());
  const auto add_resolution = [](pb::SetRequest& request, const pb::Resolution& resolution) {
    *request.mutable_resolve()->add_resolutions() = resolution;
  };
  // One decision can have more participants than a request has items.
  for (auto next = batch.resolutions.begin(); next != batch.resolutions.end();) {
    std::multimap<Slot, pb::Resolution> resolutions;
    SlotSet slots;
    for (; next != batch.resolutions.end() && resolutions.size() < kBatchSize; ++next)
      slots.add(resolutions.insert(*next)->first);
    SHOAL_CO_TRY(
        co_await run_while_reachable(context_.router, std::move(slots),
                                     context_.router.call_item_owners(resolutions, {}, add_resolution)));
  }
  co_return {};
}

}  // namespace shoal
