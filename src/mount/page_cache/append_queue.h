// Runs the appends to one file in the order of their requests. The kernel sends all the pieces of an
// asynchronous write at once, so a failure also fails the appends that are queued behind it.
#pragma once

#include "base/common/result.h"
#include "base/runtime/async.h"

namespace shoal {

class AppendQueue {
 public:
  explicit AppendQueue(EventLoop& loop) : finished_(loop) {}

  // `append` returns fewer than `length` bytes only if a set is full.
  Task<Result<std::size_t>> run_append(Task<Result<std::size_t>> append, std::size_t length) {
    const std::uint64_t index = queued_count_++;
    while (finished_count_ != index) co_await finished_.wait();
    Result<std::size_t> result = last_error_;
    if (index >= failed_count_) {
      result = co_await append;
      if (!result || *result < length) {
        last_error_ = result ? Error{ErrorCode::kNoSpace, {}} : result.error();
        failed_count_ = queued_count_;
      }
    }
    ++finished_count_;
    finished_.notify_all();
    co_return result;
  }

  // For the append that is running.
  [[nodiscard]] bool has_waiting_append() const { return queued_count_ > finished_count_ + 1; }

 private:
  std::uint64_t queued_count_ = 0;
  std::uint64_t finished_count_ = 0;
  std::uint64_t failed_count_ = 0;  // The unfinished appends below this index fail with last_error_.
  Error last_error_;
  Notifier finished_;
};

}  // namespace shoal
