#include "tools/bench/worker_group.h"

#include <csignal>
#include <deque>
#include <thread>

namespace shoal::bench {
namespace {

Status find_error(const std::vector<Status>& statuses) {
  for (const Status& status : statuses) SHOAL_TRY(status);
  return {};
}

// A signal handler on a worker's thread would interrupt its system calls.
void block_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

class WorkerGroup::WorkerThread {
 public:
  WorkerThread(const Target& target, RunState& run, std::size_t first_index, std::size_t worker_count)
      : thread_(&WorkerThread::run_loop, this, std::cref(target), std::ref(run), first_index, worker_count) {}

  ~WorkerThread() {
    state.loop.stop();
    thread_.join();
  }

  // Runs the tasks concurrently on this thread, and then calls `on_finished` on it. Thread-safe.
  void start_tasks(const TaskFactory& create_tasks, std::function<void(Status)> on_finished) {
    state.loop.post_from_other_thread([this, &create_tasks, on_finished = std::move(on_finished)] {
      tasks_.spawn(await_tasks(create_tasks(*this), on_finished));
    });
  }

  ThreadState state;
  std::vector<std::unique_ptr<FileSystem>> clients;
  std::deque<Worker> workers;

 private:
  void run_loop(const Target& target, RunState& run, std::size_t first_index, std::size_t worker_count) {
    block_termination_signals();
    // A worker's peer is the next worker's client, so the last worker needs an additional one.
    clients = target.create_clients(state.loop, first_index, worker_count + 1);
    for (std::size_t index = 0; index < worker_count; ++index) {
      workers.emplace_back(run, state, first_index + index, *clients[index], *clients[index + 1]);
    }
    state.loop.run();
    clients.clear();
  }

  Task<> await_tasks(std::vector<Task<Status>> tasks, std::function<void(Status)> on_finished) {
    on_finished(find_error(co_await await_all(state.loop, std::move(tasks))));
  }

  TaskScope tasks_;
  std::thread thread_;
};

WorkerGroup::WorkerGroup(EpollEventLoop& loop, const Target& target, RunState& run) : loop_(loop) {
  const std::size_t thread_count = target.get_thread_count(run.worker_count);
  for (std::size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    const std::size_t first_index = run.worker_count * thread_index / thread_count;
    const std::size_t end_index = run.worker_count * (thread_index + 1) / thread_count;
    threads_.push_back(std::make_unique<WorkerThread>(target, run, first_index, end_index - first_index));
  }
}

WorkerGroup::~WorkerGroup() = default;

Task<Status> WorkerGroup::run_on_workers(const WorkerFunction& function) {
  return run_on_threads([&function](WorkerThread& thread) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(thread.workers.size());
    for (Worker& worker : thread.workers) tasks.push_back(function(worker));
    return tasks;
  });
}

Task<Status> WorkerGroup::run_on_clients(Task<Status> (FileSystem::*method)()) {
  return run_on_threads([method](WorkerThread& thread) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(thread.clients.size());
    for (const std::unique_ptr<FileSystem>& client : thread.clients) {
      tasks.push_back(std::invoke(method, client));
    }
    return tasks;
  });
}

void WorkerGroup::notify_stop() {
  for (const std::unique_ptr<WorkerThread>& thread : threads_) {
    ThreadState& state = thread->state;
    state.loop.post_from_other_thread([&state] { state.stop_requested.notify_all(); });
  }
}

Measurements WorkerGroup::take_measurements() {
  Measurements sum;
  for (const std::unique_ptr<WorkerThread>& thread : threads_) {
    sum.merge(thread->state.measurements.take_measurements());
  }
  return sum;
}

Task<Status> WorkerGroup::run_on_threads(TaskFactory create_tasks) {
  std::vector<Status> statuses;
  const Promise<bool> finished(loop_);
  const auto add_status = [&](const Status& status) {
    statuses.push_back(status);
    if (statuses.size() == threads_.size()) finished.set_value(true);
  };
  for (const std::unique_ptr<WorkerThread>& thread : threads_) {
    thread->start_tasks(create_tasks, [this, &add_status](const Status& status) {
      loop_.post_from_other_thread([&add_status, status] { add_status(status); });
    });
  }
  co_await finished.get_future();
  co_return find_error(statuses);
}

}  // namespace shoal::bench
