// The threads that run the workers. Their loops run for the group's whole lifetime, so an idle session
// still answers its servers.
// Thread safety: belongs to the thread of the loop that it was given.
#pragma once

#include <memory>
#include <vector>

#include "tools/bench/worker.h"

namespace shoal::bench {

class WorkerGroup {
 public:
  WorkerGroup(EpollEventLoop& loop, const Target& target, RunState& run);
  ~WorkerGroup();

  // Each waits for all calls and returns one of their errors, if any. Neither may be cancelled.
  Task<Status> run_on_workers(const WorkerFunction& function);
  Task<Status> run_on_clients(Task<Status> (FileSystem::*method)());

  // Wakes the workers that wait for their next arrival.
  void notify_stop();
  // Returns the measurements of all workers since the previous call.
  Measurements take_measurements();

 private:
  class WorkerThread;
  using TaskFactory = std::function<std::vector<Task<Status>>(WorkerThread&)>;

  Task<Status> run_on_threads(TaskFactory create_tasks);

  EpollEventLoop& loop_;
  std::vector<std::unique_ptr<WorkerThread>> threads_;
};

}  // namespace shoal::bench
