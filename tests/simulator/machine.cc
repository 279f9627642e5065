#include "simulator/machine.h"

namespace shoal::simulator {

Process::Process(Scheduler& scheduler, Network& network, Machine& machine)
    : loop_(scheduler, machine.address_, machine.clock_drift_ppm_),
      transport_(network, loop_, machine.address_, machine.role_),
      disk_(scheduler, loop_, machine.disk_image_, machine.disk_conditions_) {}

void Process::end(bool resets_connections) {
  loop_.stop();
  tasks_.cancel_all();
  while (!objects_.empty()) objects_.pop_back();
  transport_.close(resets_connections);
  disk_.destroy_jobs();
  loop_.destroy_callbacks();
}

Machine::Machine(Scheduler& scheduler, Network& network, Address address, Role role)
    : scheduler_(scheduler), network_(network), address_(std::move(address)), role_(role) {
  network_.set_host(address_, nullptr, true);
}

Process& Machine::get_process() {
  SHOAL_CHECK(is_running(), "no process runs on {}", address_);
  return *running_process_;
}

Process& Machine::start_process() {
  SHOAL_CHECK(!is_running(), "a process already runs on {}", address_);
  running_process_ = processes_.emplace_back(new Process(scheduler_, network_, *this)).get();
  network_.set_host(address_, &running_process_->transport_, true);
  return *running_process_;
}

void Machine::crash() {
  if (is_running()) end_process(true);
}

void Machine::lose_power(PowerLossMode mode) {
  if (is_running()) end_process(false);
  network_.set_host(address_, nullptr, false);
  host_memory_ = {};
  disk_image_.lose_power(mode, scheduler_.get_random());
}

void Machine::exit_process() {
  get_process().loop_.stop();
  scheduler_.schedule(0s, [this, process = running_process_] {
    if (running_process_ == process) crash();
  });
}

void Machine::interrupt_disk_job(std::uint64_t mutation_count, Callback end_process) {
  get_process().disk_.interrupt_job(mutation_count, std::move(end_process));
}

void Machine::end_process(bool has_power) {
  // Destructors may write to the disk, which a killed process cannot do.
  DiskImage image = disk_image_.clone();
  network_.set_host(address_, nullptr, has_power);
  std::exchange(running_process_, nullptr)->end(has_power);
  disk_image_ = std::move(image);
  disk_image_.crash_process(scheduler_.get_random());
}

}  // namespace shoal::simulator
