// Checks each call's duration against the delays that docs/guarantees.md allows for the faults during it.
#pragma once

#include <vector>

#include "promises/checker.h"

namespace shoal::promises {

void check_stalls(const std::vector<const Call*>& calls, const std::vector<const Call*>& faults,
                  std::vector<Violation>& violations);

}  // namespace shoal::promises
