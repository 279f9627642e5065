#include "simulator/scheduler.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

namespace shoal::simulator {
namespace {

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:11.6f} {:<10} {} {}\n", std::chrono::duration<double>(scheduler_.now()).count(),
               message.logger_name, spdlog::level::to_short_c_str(message.level), message.payload);
  }
  void flush_() override {}

  const Scheduler& scheduler_;
};

}  // namespace

EventId Scheduler::schedule(Duration delay, Callback callback) {
  const EventId event_id = ++last_event_id_;
  events_.emplace(now_ + std::max(delay, Duration::zero()), event_id);
  callbacks_.emplace(event_id, std::move(callback));
  return event_id;
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Scheduler::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = now_ + timeout;
  while (!condition()) {
    if (!run_next_event(deadline)) {
      now_ = deadline;
      return false;
    }
  }
  return true;
}

bool Scheduler::run_next_event(Duration deadline) {
  while (!events_.empty() && events_.top().first <= deadline) {
    const auto [time, event_id] = events_.top();
    events_.pop();
    auto node = callbacks_.extract(event_id);
    if (!node) continue;
    now_ = time;
    ++event_count_;
    add_to_trace(time.count() + event_id);
    node.mapped()();
    return true;
  }
  return false;
}

spdlog::logger Scheduler::create_logger(const std::string& name) {
  spdlog::logger logger(name);
  logger.set_level(log_level_);
  if (log_level_ != spdlog::level::off) logger.sinks().push_back(std::make_shared<VirtualTimeSink>(*this));
  return logger;
}

}  // namespace shoal::simulator
