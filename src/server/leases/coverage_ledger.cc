#include "server/leases/coverage_ledger.h"

#include <algorithm>

#include "base/common/check.h"
#include "base/common/safety_rule.h"
#include "server/service/clock_error.h"

namespace shoal {
namespace {

constexpr int kMaxRecallCount = 2048;  // Of one renewal.

}  // namespace

void CoverageLedger::record_takeover(Duration term, MonotonicTime now) {
  SHOAL_CHECK(term >= inherited_term_, "term_ms={} inherited_term_ms={}", term / 1ms, inherited_term_ / 1ms);
  inherited_term_ = term;
  inherited_expiry_time_ = now + add_clock_error(term);
}

bool CoverageLedger::try_renew_coverage(SetId proxy_id, Duration term, MonotonicTime now,
                                        pb::Coverage& coverage) {
  for (const auto& [id, recall] : recalls_) {
    if (recall.proxy_id != proxy_id || now >= recall.deadline ||
        !is_enforced(SafetyRule::kCarryRecallsInCoverage))
      continue;
    if (coverage.recalls_size() == kMaxRecallCount) return false;
    *coverage.add_recalls() = recall.message;
  }
  MonotonicTime& expiry_time = expiry_times_[proxy_id];
  if (is_enforced(SafetyRule::kWaitForRenewedCoverage))
    expiry_time = std::max(expiry_time, now + add_clock_error(term));
  coverage.set_term_ms(term / 1ms);
  return true;
}

std::optional<CoverageLedger::RecallId> CoverageLedger::add_recall(SetId proxy_id, pb::ReadRecall message,
                                                                   MonotonicTime max_deadline,
                                                                   Duration silence, MonotonicTime now) {
  MonotonicTime deadline = std::min(inherited_expiry_time_, now + add_clock_error(inherited_term_) - silence);
  if (const auto proxy = expiry_times_.find(proxy_id); proxy != expiry_times_.end())
    deadline = std::max(deadline, proxy->second);
  Recall recall{.proxy_id = proxy_id, .deadline = std::min(deadline, max_deadline)};
  // The leases have ended, or the proxy invalidates the slot before it extends its coverage.
  if (recall.deadline <= now) return std::nullopt;
  const LeaseKey key{message.inode_id(), message.name()};
  recall.message = std::move(message);
  return recalls_.emplace(RecallId(key, ++last_recall_id_), std::move(recall)).first->first;
}

const CoverageLedger::Recall* CoverageLedger::find_recall(const RecallId& id, MonotonicTime now) const {
  const auto recall = recalls_.find(id);
  return recall != recalls_.end() && now < recall->second.deadline ? &recall->second : nullptr;
}

Duration CoverageLedger::get_remaining_time(const LeaseKey& key, MonotonicTime now) const {
  Duration remaining_time{};
  for (auto recall = recalls_.lower_bound({key, 0}); recall != recalls_.end() && recall->first.first == key;
       ++recall) {
    remaining_time = std::max(remaining_time, recall->second.deadline - now);
  }
  return remaining_time;
}

}  // namespace shoal
