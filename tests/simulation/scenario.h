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

// Machines, disks and the configuration store fail in ways that the promises name.
std::vector<Scenario> list_outage_scenarios();
// An administrator continues a set that has lost its majority.
std::vector<Scenario> list_revival_scenarios();
// Each party of an operation is killed at each of its steps.
std::vector<Scenario> list_kill_point_scenarios();
// A listing of a wide directory is a snapshot, with a pin and without.
std::vector<Scenario> list_listing_scenarios();
// Widening starts early under contention, and is aborted and repeated if it stalls.
std::vector<Scenario> list_widening_scenarios();
// Holders of leases are cut off.
std::vector<Scenario> list_lease_scenarios();
// Message orders that random faults rarely produce.
std::vector<Scenario> list_race_scenarios();
// Followers serve file content, but never stale content.
std::vector<Scenario> list_replica_read_scenarios();
// Advisory locks survive faults, and exclude a holder that lost them.
std::vector<Scenario> list_lock_scenarios();
std::vector<Scenario> list_striped_write_scenarios();

}  // namespace shoal::simulation
