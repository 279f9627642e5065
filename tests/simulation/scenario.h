// A scenario drives one simulation, drawing every choice from its seed, and returns only if it passes.
#pragma once

#include <string_view>
#include <vector>

#include "simulator/simulation.h"

namespace shoal::simulation {

struct Scenario {
  std::string_view name;
  void (*run)(simulator::Simulation&);
};

// Random workloads under random faults.
void run_random_faults(simulator::Simulation& simulation);
// A client sends requests with wrong fields.
void run_corrupt_requests(simulator::Simulation& simulation);
// A leader's scan omits the entries of a wide directory.
void run_wide_listing_with_omission(simulator::Simulation& simulation);
// An administrator confirms disks that were restored to a time before their set's first command.
void run_recovery_of_dropped_initialization(simulator::Simulation& simulation);

// A constant of this type in a *_scenarios.cc file adds that file's scenarios to shoal_simulate.
class DirectedScenarios {
 public:
  DirectedScenarios(std::initializer_list<Scenario> scenarios) {
    get_all().insert(get_all().end(), scenarios);
  }

  static std::vector<Scenario>& get_all() {
    static std::vector<Scenario> scenarios;
    return scenarios;
  }
};

}  // namespace shoal::simulation
