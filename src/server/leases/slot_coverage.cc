#include "server/leases/slot_coverage.h"

#include "base/common/safety_rule.h"
#include "protocol/lease_terms.h"
#include "server/service/clock_error.h"

namespace shoal {
namespace {

constexpr Duration kMaxSessionTerm = add_clock_error(kProxyClientTerm);
static_assert(kProxyRenewalMargin >= 2 * kMaxSessionTerm && kMinCoverageTerm > kProxyRenewalMargin);

}  // namespace

SlotSet SlotCoverage::expire_slots(MonotonicTime now) {
  SlotSet expired_slots;
  while (!grants_.empty() && grants_.begin()->first <= now + kMaxSessionTerm)
    expired_slots.add(grants_.extract(grants_.begin()).mapped());
  for (auto grant = grants_.begin(); grant != grants_.end() && !expired_slots.empty(); ++grant)
    expired_slots = expired_slots.subtract(grant->second);
  uncovered_slots_.add(expired_slots);
  return expired_slots;
}

SlotSet SlotCoverage::extend_slots(const SlotSet& slots, MonotonicTime expiry_time, MonotonicTime now) {
  // The owner may have stopped waiting for this proxy before it granted the extension.
  SlotSet changed_slots = is_enforced(SafetyRule::kSuspendBeforeExtension) ? expire_slots(now) : SlotSet();
  if (slots.empty() || expiry_time <= now + kMaxSessionTerm) return changed_slots;
  std::erase_if(
      grants_, [&](const auto& grant) { return grant.first <= expiry_time && slots.contains(grant.second); });
  grants_.emplace(expiry_time, slots);
  changed_slots.add(uncovered_slots_.intersect(slots));
  uncovered_slots_ = uncovered_slots_.subtract(slots);
  return changed_slots;
}

}  // namespace shoal
