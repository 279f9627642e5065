#include "server/leases/coverage_ledger.h"

#include <algorithm>

#include "base/common/check.h"
#include "base/common/safety_rule.h"
#include "server/service/clock_error.h"

namespace shoal {
namespace {

// Of one renewal.
constexpr int kMaxRecallCount = 2048;
constexpr std::size_t kMaxAccessTimeCount = 4096;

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
  Proxy& proxy = proxies_[proxy_id];
  if (is_enforced(SafetyRule::kWaitForRenewedCoverage))
    proxy.expiry_time = std::max(proxy.expiry_time, now + add_clock_error(term));
  coverage.set_term_ms(term / 1ms);
  for (auto& [inode_id, change] : std::exchange(proxy.access_times, {}))
    *coverage.add_access_time_changes() = std::move(change);
  return true;
}

void CoverageLedger::queue_access_time(SetId proxy_id, const pb::AccessTimeChange& change,
                                       MonotonicTime now) {
  Proxy& proxy = proxies_[proxy_id];
  if (now < std::max(proxy.expiry_time, inherited_expiry_time_) &&
      proxy.access_times.size() < kMaxAccessTimeCount)
    proxy.access_times[change.inode_id()] = change;
}

std::optional<CoverageLedger::RecallId> CoverageLedger::add_recall(SetId proxy_id, const LeaseKey& key,
                                                                   pb::ProxyHolders holders,
                                                                   MonotonicTime max_deadline,
                                                                   Duration silence, MonotonicTime now) {
  MonotonicTime deadline = std::min(inherited_expiry_time_, now + add_clock_error(inherited_term_) - silence);
  if (const auto proxy = proxies_.find(proxy_id); proxy != proxies_.end())
    deadline = std::max(deadline, proxy->second.expiry_time);
  Recall recall{.proxy_id = proxy_id, .deadline = std::min(deadline, max_deadline)};
  // The leases have ended, or the proxy invalidates the slot before it extends its coverage.
  if (recall.deadline <= now) return std::nullopt;
  recall.message.set_inode_id(key.inode_id);
  recall.message.set_name(key.name);
  *recall.message.mutable_holders() = std::move(holders);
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
