#include "rpc/read_scheduler.h"

namespace shoal {
namespace {

constexpr Duration kMaxReadDuration = 10ms;

}  // namespace

bool ReadScheduler::may_read() { return postponed_reads_.empty() && has_time(); }

bool ReadScheduler::has_time() {
  if (*start_time_) return loop_.now() - **start_time_ < kMaxReadDuration;
  *start_time_ = loop_.now();
  loop_.defer([weak_start_time = std::weak_ptr(start_time_)] {
    if (const auto start_time = weak_start_time.lock()) start_time->reset();
  });
  return true;
}

void ReadScheduler::postpone_read(Callback read) {
  if (postponed_reads_.empty()) timer_.start(0s, [this] { run_postponed_reads(); });
  postponed_reads_.push_back(std::move(read));
}

void ReadScheduler::run_postponed_reads() {
  const std::weak_ptr lifetime = start_time_;
  while (!postponed_reads_.empty() && has_time()) {
    Callback read = std::move(postponed_reads_.front());
    postponed_reads_.pop_front();
    read();
    if (lifetime.expired()) return;
  }
  if (!postponed_reads_.empty()) timer_.start(0s, [this] { run_postponed_reads(); });
}

}  // namespace shoal
