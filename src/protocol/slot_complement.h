// The complement of a set of slots.
#pragma once

#include <utility>

#include "protocol/slot_map.h"

namespace shoal {

inline SlotSet get_complement(const SlotSet& slots) {
  SlotSet other_slots;
  Slot begin = 0;
  for (const Interval& interval : slots.get_intervals())
    other_slots.add({std::exchange(begin, interval.end), interval.begin});
  other_slots.add({begin, kSlotCount});
  return other_slots;
}

}  // namespace shoal
