// The slots in which a proxy's sessions may hold read leases. A slot is covered while some owner, present or
// former, has promised to change none of its leased keys without this proxy. See coverage_ledger.h for the
// owner's side. This class sends nothing and reads no clock.
//
// Invariant: a slot that is covered after expire_slots(now) stays so beyond any renewal of a session at
// `now`.
#pragma once

#include <map>

#include "base/common/units.h"
#include "protocol/slot_map.h"

namespace shoal {

class SlotCoverage {
 public:
  // Both return the slots whose coverage has ended or begun. The caller must invalidate them.
  // Call it before a renewal of a session, and before a grant.
  [[nodiscard]] SlotSet expire_slots(MonotonicTime now);
  // `expiry_time` counts from when the proxy sent its request.
  [[nodiscard]] SlotSet extend_slots(const SlotSet& slots, MonotonicTime expiry_time, MonotonicTime now);

  [[nodiscard]] const SlotSet& get_uncovered_slots() const { return uncovered_slots_; }

 private:
  std::multimap<MonotonicTime, SlotSet> grants_;  // By expiry time.
  SlotSet uncovered_slots_ = kAllSlots;
};

}  // namespace shoal
