#include "rpc/io_scheduler.h"

namespace shoal {
namespace {

constexpr Duration kMaxDurationPerIteration = 10ms;

}  // namespace

bool IoScheduler::may_run_operation() { return postponed_operations_.empty() && has_time(); }

bool IoScheduler::has_time() {
  if (*start_time_) return loop_.now() - **start_time_ < kMaxDurationPerIteration;
  *start_time_ = loop_.now();
  loop_.defer([weak_start_time = std::weak_ptr(start_time_)] {
    if (const auto start_time = weak_start_time.lock()) start_time->reset();
  });
  return true;
}

void IoScheduler::postpone_operation(Callback operation) {
  if (postponed_operations_.empty()) timer_.start(0s, [this] { run_postponed_operations(); });
  postponed_operations_.push_back(std::move(operation));
}

void IoScheduler::run_postponed_operations() {
  const std::weak_ptr lifetime = start_time_;
  while (!postponed_operations_.empty() && has_time()) {
    Callback operation = std::move(postponed_operations_.front());
    postponed_operations_.pop_front();
    operation();
    if (lifetime.expired()) return;
  }
  if (!postponed_operations_.empty()) timer_.start(0s, [this] { run_postponed_operations(); });
}

}  // namespace shoal
