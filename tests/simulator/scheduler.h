// Virtual time: the one event queue, random number generator and trace of a simulation.
// Events run in order of time, then of scheduling, so equal seeds and calls give equal trace hashes.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <queue>
#include <vector>

#include "base/runtime/event_loop.h"
#include "simulator/random.h"

namespace shoal::simulator {

using EventId = std::uint64_t;  // 0 is never a valid id.

class Scheduler {
 public:
  explicit Scheduler(std::uint64_t seed) : seed_(seed), random_(seed) {}

  [[nodiscard]] std::uint64_t get_seed() const { return seed_; }
  // The time since the start of the simulation, free of drift.
  [[nodiscard]] Duration now() const { return now_; }
  Random& get_random() { return random_; }

  // Runs `callback` outside every process.
  EventId schedule(Duration delay, Callback callback);
  void cancel(EventId event_id) { static_cast<void>(callbacks_.extract(event_id)); }

  void run_for(Duration duration);
  // Evaluates `condition` after every event. Returns false on timeout.
  bool run_until(absl::FunctionRef<bool()> condition, Duration timeout);

  void add_to_trace(std::uint64_t value) { trace_hash_ = (trace_hash_ ^ value) * 0x9E3779B97F4A7C15 + 1; }
  [[nodiscard]] std::uint64_t get_trace_hash() const { return trace_hash_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }

  // Applies to the processes that start afterwards. They log to standard error.
  void set_log_level(spdlog::level::level_enum level) { log_level_ = level; }
  // Returns a logger whose lines start with the virtual time and `name`.
  spdlog::logger create_logger(const std::string& name);

 private:
  using Event = std::pair<Duration, EventId>;

  // Returns false if no event is due by `deadline`.
  bool run_next_event(Duration deadline);

  std::uint64_t seed_;
  Random random_;
  Duration now_{0};
  EventId last_event_id_ = 0;
  std::uint64_t event_count_ = 0;
  std::uint64_t trace_hash_ = 0;
  spdlog::level::level_enum log_level_ = spdlog::level::off;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  absl::flat_hash_map<EventId, Callback> callbacks_;  // Without the cancelled events.
};

}  // namespace shoal::simulator
