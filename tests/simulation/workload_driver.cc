#include "simulation/workload_driver.h"

#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

// Each indeterminate mutation can double the time of the linearizability check.
constexpr std::size_t kMaxIndeterminateCount = 4;
constexpr std::size_t kMaxWriteCountPerOpen = 4;
constexpr Duration kMaxOpenIdleTime = 1500ms;
constexpr Duration kIdleTimeout = 4min;

}  // namespace

WorkloadDriver::WorkloadDriver(Simulation& simulation, Cluster& cluster, History& history,
                               PublishWorkload& publish_workload, LockWorkload& lock_workload,
                               WorkloadOptions options)
    : simulation_(simulation),
      cluster_(cluster),
      history_(history),
      namespace_workload_(simulation.get_random()),
      publish_workload_(publish_workload),
      lock_workload_(lock_workload),
      options_(options) {
  std::vector<WorkerRole> roles(options.namespace_client_count, WorkerRole::kNamespace);
  roles.insert(roles.end(), options.publish_client_count, WorkerRole::kPublisher);
  roles.insert(roles.end(), options.reader_count, WorkerRole::kReader);
  roles.insert(roles.end(), options.lock_client_count, WorkerRole::kLocker);
  for (const WorkerRole role : roles) {
    const int client_index = static_cast<int>(workers_.size()) + 1;
    Machine& machine = simulation.add_machine(fmt::format("client{}", client_index), Role::kClient);
    start_worker(workers_.emplace_back(Worker{machine, client_index, role}));
  }
}

void WorkloadDriver::start_burst(std::uint64_t operation_count) {
  if (simulation_.get_random().generate_bool(0.4)) namespace_workload_.change_focus();
  for (Worker& worker : workers_) {
    worker.remaining_count = std::max(worker.remaining_count, operation_count);
    worker.burst_started->notify_all();
  }
}

void WorkloadDriver::wait_until_idle() {
  const auto find_busy_worker = [this] {
    return std::ranges::find_if(
        workers_, [](const Worker& worker) { return worker.remaining_count > 0 || worker.has_open_file; });
  };
  if (simulation_.run_until([&] { return find_busy_worker() == workers_.end(); }, kIdleTimeout)) return;
  const Worker& worker = *find_busy_worker();
  std::string last_operation = "a publish or lock operation, or connect";
  for (const Operation& operation : history_.get_operations()) {
    if (operation.client_index == worker.client_index) last_operation = operation.describe();
  }
  fail_scenario("client {} did not finish without faults: {}", worker.client_index, last_operation);
}

bool WorkloadDriver::has_many_unknown_outcomes() const {
  return restart_count_ + history_.get_indeterminate_count() >= kMaxIndeterminateCount;
}

void WorkloadDriver::restart_worker(Worker& worker) {
  if (has_many_unknown_outcomes()) return;
  if (worker.role == WorkerRole::kNamespace && worker.remaining_count > 0) ++restart_count_;
  worker.machine.crash();
  start_worker(worker);
}

void WorkloadDriver::reconnect_workers() {
  for (Worker& worker : workers_) {
    worker.machine.crash();
    start_worker(worker);
  }
}

void WorkloadDriver::start_worker(Worker& worker) {
  Client& client = cluster_.start_client(worker.machine, options_.request_timeout);
  simulator::Process& process = worker.machine.get_process();
  worker.has_open_file = false;
  worker.burst_started = &process.emplace<Notifier>(process.get_loop());
  process.spawn(run_worker(
      worker, process.emplace<OperationExecutor>(client, worker.client_index, history_, simulation_)));
}

Task<> WorkloadDriver::run_worker(Worker& worker, OperationExecutor& executor) {
  Client& client = executor.get_client();
  expect_value(co_await client.connect(RouterOptions().request_timeout), "connect");
  simulator::Random& random = simulation_.get_random();
  while (true) {
    while (worker.remaining_count == 0) {
      if (co_await worker.burst_started->wait_for(kMaxOpenIdleTime)) continue;
      executor.close_file();
      worker.has_open_file = false;
    }
    const Duration max_delay = worker.role == WorkerRole::kReader ? random.choose_value({5ms, 500ms}) : 3ms;
    if (worker.role == WorkerRole::kReader || random.generate_bool(0.3)) {
      co_await sleep_for(client.get_router().get_loop(), random.generate_duration(0ms, max_delay));
    }
    if (worker.role == WorkerRole::kPublisher) {
      co_await run_publish_operation(client);
    } else if (worker.role == WorkerRole::kLocker) {
      co_await run_lock_operation(client);
    } else if (!is_allowed(ErrorCode::kTimeout) || !has_many_unknown_outcomes()) {
      co_await run_namespace_operation(worker.role, executor);
    }
    worker.has_open_file = executor.get_open_inode_id() != 0;
    --worker.remaining_count;
  }
}

Task<> WorkloadDriver::reconnect_worker(Client& client) {
  cluster_.expect_recovery_cause();
  EventLoop& loop = client.get_router().get_loop();
  Worker& worker = *std::ranges::find_if(workers_, [&loop](const Worker& candidate) {
    return &candidate.machine.get_process().get_loop() == &loop;
  });
  simulation_.schedule(0ms, [this, &worker] {
    worker.machine.crash();
    start_worker(worker);
  });
  co_await sleep_for(loop, kIdleTimeout);
}

Task<> WorkloadDriver::run_publish_operation(Client& client) {
  const Status status = co_await publish_workload_.run_random_operation(client);
  if (is_recovery_eviction(status)) co_await reconnect_worker(client);
  if (status.code() == ErrorCode::kIo || !is_allowed(status.code()))
    expect_value(status, "a publish operation");
}

Task<> WorkloadDriver::run_lock_operation(Client& client) {
  const Status status = co_await lock_workload_.run_random_attempt(client);
  if (is_recovery_eviction(status)) co_await reconnect_worker(client);
  if (!is_allowed(status.code())) expect_value(status, "a lock operation");
}

Task<> WorkloadDriver::run_namespace_operation(WorkerRole role, OperationExecutor& executor) {
  if (executor.get_write_count() >= kMaxWriteCountPerOpen || simulation_.get_random().generate_bool(0.05))
    executor.close_file();
  Operation operation = role == WorkerRole::kReader
                            ? namespace_workload_.generate_hot_read()
                            : namespace_workload_.generate_operation(executor.get_open_inode_id());
  // As the kernel does. The client then knows the inode, and commits in parallel.
  const bool removes_name = operation.type == OperationType::kRename ||
                            operation.type == OperationType::kUnlink ||
                            operation.type == OperationType::kRemoveDirectory;
  if (removes_name && simulation_.get_random().generate_bool())
    co_await execute_operation(executor, {.type = OperationType::kLookup, .location = operation.location});
  co_await execute_operation(executor, std::move(operation));
}

Task<> WorkloadDriver::execute_operation(OperationExecutor& executor, Operation operation) {
  const Operation& record = *co_await executor.execute(std::move(operation));
  if (!record.has_returned()) co_await reconnect_worker(executor.get_client());
  namespace_workload_.observe_result(record);
  const bool is_fault = record.code == ErrorCode::kTimeout || record.code == ErrorCode::kNoSpace ||
                        record.code == ErrorCode::kIo;
  if (is_fault && !is_allowed(record.code)) {
    fail_scenario("unexpected failure: {}: {}", Error{record.code, {}}.to_string(), record.describe());
  }
  // The model has no suspect files.
  if (record.code == ErrorCode::kIo && !record.is_mutation()) history_.discard_result(record);
}

}  // namespace shoal::simulation
