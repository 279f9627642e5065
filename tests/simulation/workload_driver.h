// Client processes that run the namespace, publish and lock workloads in bursts, one operation at a time
// each.
#pragma once

#include <set>

#include "base/runtime/async.h"
#include "simulation/cluster.h"
#include "simulation/lock_workload.h"
#include "simulation/namespace_workload.h"
#include "simulation/operation_executor.h"
#include "simulation/publish_workload.h"

namespace shoal::simulation {

struct WorkloadOptions {
  std::size_t namespace_client_count = 3;
  std::size_t publish_client_count = 1;
  std::size_t reader_count = 0;
  std::size_t lock_client_count = 0;
  Duration request_timeout = RouterOptions().request_timeout;
};

// A reader slowly repeats the hot reads, so it still answers from its cache when it is cut off.
enum class WorkerRole : std::uint8_t { kNamespace, kPublisher, kReader, kLocker };

struct Worker {
  Machine& machine;
  int client_index = 0;
  WorkerRole role = WorkerRole::kNamespace;
  std::uint64_t remaining_count = 0;  // Includes the operation in progress.
  bool has_open_file = false;
  Notifier* burst_started = nullptr;  // Valid while the machine runs.
};

class WorkloadDriver {
 public:
  WorkloadDriver(Simulation& simulation, Cluster& cluster, History& history,
                 PublishWorkload& publish_workload, LockWorkload& lock_workload, WorkloadOptions options);

  std::deque<Worker>& get_workers() { return workers_; }
  // Has every worker run up to `operation_count` more operations.
  void start_burst(std::uint64_t operation_count);
  // Fails the scenario unless the workers finish their operations and sync their files. Advances the
  // simulation.
  void wait_until_idle();
  // Kills the worker's process and starts another, unless too many outcomes are already unknown.
  void restart_worker(Worker& worker);
  // Gives every worker a new client. Requires that they are idle.
  void reconnect_workers();

  // kNoSpace, kTimeout, kLockExpired and kIo fail the scenario unless they are allowed.
  void allow_error(ErrorCode code) { allowed_errors_.insert(code); }
  [[nodiscard]] bool is_allowed(ErrorCode code) const { return allowed_errors_.contains(code); }
  void forbid_errors() { allowed_errors_.clear(); }

 private:
  [[nodiscard]] bool has_many_unknown_outcomes() const;
  void start_worker(Worker& worker);
  Task<> run_worker(Worker& worker, OperationExecutor& executor);
  // Replaces the process of `client`, which a recovery has evicted. Never returns.
  Task<> reconnect_worker(Client& client);
  Task<> run_publish_operation(Client& client);
  Task<> run_lock_operation(Client& client);
  Task<> run_namespace_operation(WorkerRole role, OperationExecutor& executor);
  Task<> execute_operation(OperationExecutor& executor, Operation operation);

  Simulation& simulation_;
  Cluster& cluster_;
  History& history_;
  NamespaceWorkload namespace_workload_;
  PublishWorkload& publish_workload_;
  LockWorkload& lock_workload_;
  WorkloadOptions options_;
  std::deque<Worker> workers_;
  std::size_t restart_count_ = 0;
  std::set<ErrorCode> allowed_errors_;
};

}  // namespace shoal::simulation
