// The entry point of the simulator: virtual time, a network and machines.
//
//   Simulation simulation(seed);
//   Machine& machine = simulation.add_machine("server-1:1");
//   Process& process = machine.start_process();
//   Server& server = process.emplace<Server>(process.get_transport(), process.get_disk());
//   Status status = simulation.run_task(server.start());
//   machine.lose_power();  // Destroys `server`.
//
// Objects that a Process does not own must be destroyed before the Simulation.
#pragma once

#include <deque>
#include <optional>

#include "simulator/machine.h"

namespace shoal::simulator {

class Simulation : public Scheduler {
 public:
  static constexpr Duration kDefaultTimeout = 10min;

  explicit Simulation(std::uint64_t seed) : Scheduler(seed) {}
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation() { end_all_processes(); }

  void end_all_processes() {
    network_.set_filter(nullptr);
    for (Machine& machine : machines_) machine.crash();
  }

  Network& get_network() { return network_; }
  // `role` is what the peers of the machine's processes see.
  Machine& add_machine(Address address, Role role = Role::kServer) {
    return machines_.emplace_back(*this, network_, std::move(address), role);
  }

  // Runs the simulation until `awaitable`, a Task or a Future, has a value. Aborts on timeout.
  template <typename Awaitable>
  auto run_task(Awaitable awaitable, Duration timeout = kDefaultTimeout) {
    using Value = decltype(awaitable.await_resume());
    std::optional<std::conditional_t<std::is_void_v<Value>, std::monostate, Value>> value;
    TaskScope scope;
    scope.spawn(store_value(awaitable, value));
    const bool is_finished = run_until([&value] { return value.has_value(); }, timeout);
    SHOAL_CHECK(is_finished, "run_task timed out: timeout_ms={}", timeout / 1ms);
    if constexpr (!std::is_void_v<Value>) return *std::move(value);
  }

 private:
  static Task<> store_value(auto& awaitable, auto& value) {
    if constexpr (std::is_void_v<decltype(awaitable.await_resume())>) {
      co_await awaitable;
      value.emplace();
    } else {
      value.emplace(co_await awaitable);
    }
  }

  Network network_{*this};
  std::deque<Machine> machines_;
};

}  // namespace shoal::simulator
