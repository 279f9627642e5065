// Linearizability of one object whose updates form a sequence.
#pragma once

#include <vector>

#include "promises/checker.h"

namespace shoal::promises {

// `calls` are the calls of one object in order of start time. Appends to `violations`.
void check_versions(const std::vector<const Call*>& calls, std::vector<Violation>& violations);

}  // namespace shoal::promises
