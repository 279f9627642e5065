// Runs the appends to one file in the order of their requests. The kernel sends all the pieces of an
// asynchronous write at once, so a failure also fails the appends that are queued behind it.
#pragma once

#include "common/result.h"
#include "runtime/async.h"

namespace shoal {

class AppendQueue {
 public:
  explicit AppendQueue(EventLoop& loop) : finished_(loop) {}

  Task<Status> run_append(Task<Status> append) {
    const std::uint64_t index = queued_count_++;
    while (finished_count_ != index) co_await finished_.wait();
    if (index >= failed_count_) {
      last_status_ = co_await append;
      if (!last_status_) failed_count_ = queued_count_;
    }
    ++finished_count_;
    finished_.notify_all();
    co_return last_status_;
  }

 private:
  std::uint64_t queued_count_ = 0;
  std::uint64_t finished_count_ = 0;
  std::uint64_t failed_count_ = 0;  // The unfinished appends below this index fail with last_status_.
  Status last_status_;
  Notifier finished_;
};

}  // namespace shoal
