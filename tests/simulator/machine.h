// A simulated host: an address, a disk that outlives processes, and at most one running process.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/runtime/host_memory.h"
#include "base/runtime/task_scope.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_transport.h"

namespace shoal::simulator {

class Machine;

using HostMemoryImage = std::array<std::uint64_t, HostMemory::kWordCount>;

// One incarnation. Its loop, transport and disk stay valid, but inert, after it has ended.
class Process {
 public:
  SimulatedEventLoop& get_loop() { return loop_; }
  SimulatedTransport& get_transport() { return transport_; }
  Disk& get_disk() { return disk_; }
  IndexFactory& get_index_factory() { return disk_; }

  // The end of the process cancels its tasks, then destroys its objects in reverse order.
  template <typename T>
  T& adopt(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }
  template <typename T, typename... Arguments>
  T& emplace(Arguments&&... arguments) {
    return adopt(std::make_unique<T>(std::forward<Arguments>(arguments)...));
  }
  template <typename T>
  void spawn(Task<T> task) {
    tasks_.spawn(std::move(task));
  }

 private:
  friend class Machine;

  Process(Scheduler& scheduler, Network& network, Machine& machine);
  void end(bool resets_connections);

  SimulatedEventLoop loop_;
  SimulatedTransport transport_;
  SimulatedDisk disk_;
  std::vector<std::shared_ptr<void>> objects_;
  TaskScope tasks_;
};

// A process must not call crash or lose_power on its own machine; it calls exit_process.
class Machine {
 public:
  Machine(Scheduler& scheduler, Network& network, Address address, Role role);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;

  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] bool is_running() const { return running_process_ != nullptr; }
  // Requires is_running().
  Process& get_process();

  // Requires !is_running(). Restores power.
  Process& start_process();
  // Like SIGKILL: peers see their connections reset, and unsynced data stays in the page cache.
  // Has no effect without a process.
  void crash();
  // Peers see only silence. Also applies to the unsynced data of a process that has crashed.
  void lose_power(PowerLossMode mode = PowerLossMode::kRandom);
  // Stops the process now and completes the crash in the next event.
  void exit_process();
  // Calls `end_process` in the middle of a disk job, once jobs have made `mutation_count` more mutations.
  // `end_process` must call crash or lose_power. An empty one cancels the interruption.
  void interrupt_disk_job(std::uint64_t mutation_count, Callback end_process);

  // To wipe or roll back the disk, assign an empty or cloned image while no process runs.
  DiskImage& get_disk_image() { return disk_image_; }
  DiskConditions& get_disk_conditions() { return disk_conditions_; }
  // Outlives processes. A power loss clears it.
  HostMemoryImage& get_host_memory() { return host_memory_; }
  // Applies to the processes that start afterwards. At most kMaxClockDriftPpm in magnitude.
  void set_clock_drift(int drift_ppm) { clock_drift_ppm_ = drift_ppm; }

 private:
  friend class Process;

  void end_process(bool has_power);

  Scheduler& scheduler_;
  Network& network_;
  Address address_;
  Role role_;
  int clock_drift_ppm_ = 0;
  DiskImage disk_image_;
  DiskConditions disk_conditions_;
  HostMemoryImage host_memory_{};
  std::vector<std::unique_ptr<Process>> processes_;
  Process* running_process_ = nullptr;
};

}  // namespace shoal::simulator
