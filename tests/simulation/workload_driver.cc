#include "simulation/workload_driver.h"

#include "simulation/failure.h"
#include "simulation/operation_executor.h"

namespace shoal::simulation {
namespace {

// Each indeterminate mutation can double the time of the linearizability check.
constexpr std::size_t kMaxIndeterminateCount = 4;
constexpr Duration kIdleTimeout = 4min;

}  // namespace

WorkloadDriver::WorkloadDriver(Simulation& simulation, Cluster& cluster, History& history,
                               PublishWorkload& publish_workload, WorkloadOptions options)
    : simulation_(simulation),
      cluster_(cluster),
      history_(history),
      namespace_workload_(simulation.get_random()),
      publish_workload_(publish_workload),
      options_(options) {
  for (std::size_t index = 1; index <= options.namespace_client_count + options.publish_client_count;
       ++index) {
    Machine& machine = simulation.add_machine(fmt::format("client{}", index), Role::kClient);
    start_worker(workers_.emplace_back(
        Worker{machine, static_cast<int>(index), index > options.namespace_client_count}));
  }
}

void WorkloadDriver::start_burst(std::uint64_t operation_count) {
  namespace_workload_.change_focus();
  for (Worker& worker : workers_) {
    worker.remaining_count = std::max(worker.remaining_count, operation_count);
    worker.burst_started->notify_all();
  }
}

void WorkloadDriver::wait_until_idle() {
  const auto find_busy_worker = [this] {
    return std::ranges::find_if(workers_, [](const Worker& worker) { return worker.remaining_count > 0; });
  };
  if (simulation_.run_until([&] { return find_busy_worker() == workers_.end(); }, kIdleTimeout)) return;
  const Worker& worker = *find_busy_worker();
  std::string last_operation = "a publish operation or connect";
  for (const Operation& operation : history_.get_operations()) {
    if (operation.client_index == worker.client_index) last_operation = operation.describe();
  }
  fail_scenario("client {} did not finish without faults: {}", worker.client_index, last_operation);
}

void WorkloadDriver::restart_worker(Worker& worker) {
  if (indeterminate_count_ >= kMaxIndeterminateCount) return;
  if (!worker.is_publisher && worker.remaining_count > 0) ++indeterminate_count_;
  worker.machine.crash();
  start_worker(worker);
}

void WorkloadDriver::start_worker(Worker& worker) {
  Client& client = cluster_.start_client(worker.machine, options_.request_timeout);
  simulator::Process& process = worker.machine.get_process();
  worker.burst_started = &process.emplace<Notifier>(process.get_loop());
  process.spawn(run_worker(worker, client));
}

Task<> WorkloadDriver::run_worker(Worker& worker, Client& client) {
  expect_value(co_await client.connect(RouterOptions().request_timeout), "connect");
  simulator::Random& random = simulation_.get_random();
  while (true) {
    while (worker.remaining_count == 0) co_await worker.burst_started->wait();
    if (random.generate_bool(0.3))
      co_await sleep_for(client.get_router().get_loop(), random.generate_duration(0ms, 3ms));
    if (!allows_timeouts_ || indeterminate_count_ < kMaxIndeterminateCount)
      co_await run_operation(worker, client);
    --worker.remaining_count;
  }
}

Task<> WorkloadDriver::run_operation(const Worker& worker, Client& client) {
  const bool allows_timeout = allows_timeouts_;
  const bool allowed_no_space = allows_no_space_;
  if (worker.is_publisher) {
    const Status status = co_await publish_workload_.run_random_operation(client);
    if (status.code() == ErrorCode::kNoSpace && (allowed_no_space || allows_no_space_)) co_return;
    if (status.code() != ErrorCode::kTimeout || !allows_timeout) expect_value(status, "a publish operation");
    co_return;
  }
  Operation operation = namespace_workload_.generate_operation();
  operation.client_index = worker.client_index;
  const Operation& record = *co_await execute_operation(client, std::move(operation), history_, simulation_);
  namespace_workload_.observe_result(record);
  if (record.is_indeterminate() && record.is_mutation()) ++indeterminate_count_;
  const bool is_expected = record.code == ErrorCode::kTimeout   ? allows_timeout
                           : record.code == ErrorCode::kNoSpace ? allowed_no_space || allows_no_space_
                                                                : true;
  if (!is_expected) fail_scenario("unexpected failure: {}", record.describe());
}

}  // namespace shoal::simulation
