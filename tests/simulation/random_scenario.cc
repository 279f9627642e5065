#include "simulation/fault_injector.h"
#include "simulation/scenario.h"

namespace shoal::simulation {
namespace {

void run_faults(Simulation& simulation, bool has_short_leases) {
  simulator::Random& random = simulation.get_random();
  ClusterOptions cluster_options = ClusterOptions::generate(random);
  cluster_options.has_short_leases = has_short_leases;
  FaultPlan plan = FaultPlan::generate(random);
  WorkloadOptions workload_options{.namespace_client_count = random.generate_between(2, 5),
                                   .publish_client_count = random.generate_between(0, 3),
                                   .reader_count = random.generate_between(0, 2)};
  workload_options.lock_client_count = random.choose_value({0, 0, 0, 2, 3});
  const bool has_short_timeout = random.generate_bool(0.1);
  if (has_short_timeout) workload_options.request_timeout = 5s;

  TestBed test_bed(simulation, cluster_options, workload_options);
  WorkloadDriver& driver = test_bed.get_driver();
  if (has_short_timeout) driver.allow_error(ErrorCode::kTimeout);
  FaultInjector injector(test_bed, std::move(plan));
  for (std::uint64_t round_count = random.generate_between(4, 24); round_count > 0; --round_count) {
    driver.start_burst(random.generate_between(4, 20));
    simulation.run_for(random.generate_duration(0ms, 30ms));
    injector.inject_random_fault();
    simulation.run_for(random.generate_duration(0ms, random.choose_value({20ms, 500ms, 3000ms})));
  }
  injector.end_all_faults();
  test_bed.verify_convergence();
}

void run_random_without_short_leases(Simulation& simulation) {
  run_faults(simulation, /*has_short_leases=*/false);
}

const DirectedScenarios kScenarios{{"random-without-short-leases", run_random_without_short_leases}};

}  // namespace

void run_random_faults(Simulation& simulation) { run_faults(simulation, /*has_short_leases=*/true); }

}  // namespace shoal::simulation
