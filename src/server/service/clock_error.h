#pragma once

#include "base/common/units.h"

namespace shoal {

// Returns a duration after which `term` has passed on every clock.
constexpr Duration add_clock_error(Duration term) {
  return term * (100 + 2 * kMaxClockRateErrorPercent) / 100;
}

}  // namespace shoal
