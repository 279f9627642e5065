// Owns concurrently running tasks and cancels the unfinished ones when it is destroyed.
// Declare a TaskScope after the members that its tasks use. A task must not cancel its own scope.
#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <exception>

#include "base/runtime/task.h"

namespace shoal {

class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` up to its first suspension before returning, and discards its result.
  template <typename T>
  void spawn(Task<T> task) {
    run_root(*this, std::move(task));
  }

  void cancel_all() {
    while (!roots_.empty()) std::coroutine_handle<RootPromise>::from_promise(roots_.back()).destroy();
  }

  [[nodiscard]] bool empty() const { return roots_.empty(); }

 private:
  struct RootPromise;
  struct Root {
    using promise_type = RootPromise;
  };
  struct RootPromise
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    RootPromise(TaskScope& scope, const auto& /*task*/) { scope.roots_.push_back(*this); }
    static Root get_return_object() { return {}; }
    static std::suspend_never initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    static void return_void() {}
    static void unhandled_exception() { std::terminate(); }
  };

  template <typename T>
  static Root run_root(TaskScope& /*scope*/, Task<T> task) {
    static_cast<void>(co_await task);
  }

  boost::intrusive::list<RootPromise, boost::intrusive::constant_time_size<false>> roots_;
};

}  // namespace shoal
