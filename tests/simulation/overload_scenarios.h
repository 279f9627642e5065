// The overload scenario that is not part of "directed".
#pragma once

#include "simulator/simulation.h"

namespace shoal::simulation {

// After the queue of "reactions-to-capped-set" has drained, no watch expires and no shared read stalls.
// Some seeds fail (journal/bug-overload-sustains-itself.md).
void run_recovery_of_capped_set(simulator::Simulation& simulation);

}  // namespace shoal::simulation
