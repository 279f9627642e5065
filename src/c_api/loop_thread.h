// An event loop on a thread of its own, on which application threads run tasks and wait for them.
// A fatal error on that thread, or on one that it started, stops the loop and leaves the process running.
#pragma once

#include <unistd.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <future>
#include <mutex>
#include <optional>

#include "base/common/result.h"
#include "base/runtime/event_loop_thread.h"

namespace shoal::c_api {

// Small, and without allocated members, so that it can be thrown when memory has run out.
struct ClientFailure : std::exception {
  [[nodiscard]] const char* what() const noexcept override { return message.data(); }

  int error_number = 0;
  std::array<char, 256> message{};
};

class LoopThread final : private FatalErrorHandler {
 public:
  // The loop logs nothing.
  LoopThread() : thread_("libshoal", std::make_shared<spdlog::logger>("libshoal"), this) {
    contain_allocation_failures();
  }
  // Requires that stop_loop has returned true.
  ~LoopThread() override { thread_.stop(); }

  // Requires that no run_task call is in progress. Returns false after a fatal error.
  [[nodiscard]] bool stop_loop();
  // Returns once stop_loop or a fatal error has ended the loop. Thread-safe.
  void wait_until_stopped() const { thread_.wait_until_stopped(); }
  // Throws ClientFailure after a fatal error, as run_task does.
  void throw_if_failed() const;
  // Fails with kBadHandle in a child of fork, as run_task does.
  [[nodiscard]] Status check_process() const;

  // For tasks only.
  EpollEventLoop& get_loop() { return thread_.get_loop(); }

  // Calls `make_task` on the loop's thread and returns the Result of its Task. Thread-safe.
  template <typename TaskFactory>
  auto run_task(const TaskFactory& make_task) {
    return start_and_wait(make_task, static_cast<decltype(make_task())*>(nullptr));
  }

  // Does not wait. The loop calls `callback` before it starts any later task. Thread-safe.
  Status post_callback(Callback callback);

 private:
  struct Waiter : boost::intrusive::list_base_hook<> {
    void wake_once();

    std::promise<void> wakeup;
    std::atomic_flag is_woken;
  };

  // Returns once `waiter` has been woken by the loop, or the loop has stopped after a fatal error.
  void post_and_wait(Callback callback, Waiter& waiter);
  void handle_fatal_error(FatalError error) noexcept override;

  template <typename TaskFactory, typename T>
  Result<T> start_and_wait(const TaskFactory& make_task, Task<Result<T>>* /*task_type*/) {
    SHOAL_TRY(check_process());
    std::optional<Result<T>> result;
    Waiter waiter;
    post_and_wait([&] { tasks_.spawn(forward_result(make_task, result, waiter)); }, waiter);
    if (!result) throw ClientFailure(failure_);
    return *std::move(result);
  }

  // The task's frame is destroyed before the waiting thread continues.
  template <typename TaskFactory, typename T>
  static Task<> forward_result(const TaskFactory& make_task, std::optional<Result<T>>& result,
                               Waiter& waiter) {
    result.emplace(co_await make_task());
    waiter.wake_once();
  }

  const pid_t process_id_ = ::getpid();
  std::mutex mutex_;
  boost::intrusive::list<Waiter> waiters_;
  ClientFailure failure_;  // Constant once has_failed_ is set.
  std::atomic<bool> has_failed_ = false;
  EventLoopThread thread_;
  TaskScope tasks_;
};

}  // namespace shoal::c_api
