// The complement of a set of slots.
#pragma once

#include <utility>

#include "protocol/slot_map.h"

namespace shoal {

// Returns the values below `end` that `values` lacks.
inline IntervalSet get_complement(const IntervalSet& values, std::uint32_t end = kSlotCount) {
  IntervalSet other_values;
  std::uint32_t begin = 0;
  for (const Interval& interval : values.get_intervals())
    other_values.add({std::exchange(begin, interval.end), interval.begin});
  other_values.add({begin, end});
  return other_values;
}

}  // namespace shoal
