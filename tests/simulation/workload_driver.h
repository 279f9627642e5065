// Client processes that run the namespace and publish workloads in bursts, one operation at a time each.
#pragma once

#include "runtime/async.h"
#include "simulation/cluster.h"
#include "simulation/namespace_workload.h"
#include "simulation/publish_workload.h"

namespace shoal::simulation {

struct WorkloadOptions {
  std::size_t namespace_client_count = 3;
  std::size_t publish_client_count = 1;
  Duration request_timeout = RouterOptions().request_timeout;
};

struct Worker {
  Machine& machine;
  int client_index = 0;
  bool is_publisher = false;
  std::uint64_t remaining_count = 0;  // Includes the operation in progress.
  Notifier* burst_started = nullptr;  // Valid while the machine runs.
};

class WorkloadDriver {
 public:
  WorkloadDriver(Simulation& simulation, Cluster& cluster, History& history,
                 PublishWorkload& publish_workload, WorkloadOptions options);

  std::deque<Worker>& get_workers() { return workers_; }
  // Has every worker run up to `operation_count` more operations.
  void start_burst(std::uint64_t operation_count);
  // Fails the scenario unless the workers finish their operations. Advances the simulation.
  void wait_until_idle();
  // Kills the worker's process and starts another, unless too many outcomes are already unknown.
  void restart_worker(Worker& worker);

  // While set, a publish operation may fail with kNoSpace.
  void set_allows_no_space(bool allows_no_space) { allows_no_space_ = allows_no_space; }
  // While set, an operation may time out, if the request timeout is shorter than the default.
  void set_allows_timeouts(bool allows_timeouts) { allows_timeouts_ = allows_timeouts; }

 private:
  void start_worker(Worker& worker);
  Task<> run_worker(Worker& worker, Client& client);
  Task<> run_operation(const Worker& worker, Client& client);

  Simulation& simulation_;
  Cluster& cluster_;
  History& history_;
  NamespaceWorkload namespace_workload_;
  PublishWorkload& publish_workload_;
  WorkloadOptions options_;
  std::deque<Worker> workers_;
  std::size_t indeterminate_count_ = 0;
  bool allows_no_space_ = false;
  bool allows_timeouts_ = false;
};

}  // namespace shoal::simulation
