#include "base/runtime/log_queue.h"

namespace shoal {

void LogQueue::submit(Callback work, Callback on_complete) {
  Callback complete = [queue = std::weak_ptr(self_), on_complete = std::move(on_complete)]() mutable {
    if (const auto self = queue.lock()) (*self)->start_next();
    if (on_complete) on_complete();
  };
  start_when_idle([this, work = std::move(work), complete = std::move(complete)]() mutable {
    thread_.submit(std::move(work), std::move(complete));
  });
}

void LogQueue::submit_synced_write(SyncedWrite write, StatusCallback on_complete) {
  StatusCallback complete = [this, on_complete = std::move(on_complete)](Status status) mutable {
    start_next();
    on_complete(std::move(status));
  };
  start_when_idle([this, write = std::move(write), complete = std::move(complete)]() mutable {
    writer_->start_write(std::move(write), std::move(complete));
  });
}

void LogQueue::start_when_idle(Callback start) {
  if (!std::exchange(is_busy_, true)) return start();
  waiting_starts_.push_back(std::move(start));
}

void LogQueue::start_next() {
  is_busy_ = !waiting_starts_.empty();
  if (!is_busy_) return;
  Callback start = std::move(waiting_starts_.front());
  waiting_starts_.pop_front();
  start();
}

}  // namespace shoal
