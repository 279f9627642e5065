// Searches for an order of the operations' steps that respects real time and the consistency model.
// The search is best-first, and visits each pair of (unfinished operations, model state) once.
// Linearizability is compositional, so the namespace and the data of each file are searched separately.
#pragma once

#include "simulation/consistency_model.h"

namespace shoal::simulation {

// On failure, the message shows the first operation that no order explains and the operations related to
// it. Fails with kTimeout if the search exceeds its budget, which says nothing about the history.
Status check_linearizability(History history, bool has_wide_directories);

}  // namespace shoal::simulation
