// An event loop on a thread of its own, on which application threads run tasks and wait for them.
#pragma once

#include <unistd.h>

#include <future>

#include "common/result.h"
#include "runtime/event_loop_thread.h"

namespace shoal::c_api {

class LoopThread {
 public:
  // The loop logs nothing.
  LoopThread() : thread_("libshoal", std::make_shared<spdlog::logger>("libshoal")) {}
  // Requires that no run_task call is in progress.
  ~LoopThread() { thread_.stop(); }

  // For tasks only.
  AsioEventLoop& get_loop() { return thread_.get_loop(); }

  // Calls `make_task` on the loop's thread and returns the Result of its Task. Thread-safe.
  template <typename TaskFactory>
  auto run_task(const TaskFactory& make_task) {
    return start_and_wait(make_task, static_cast<decltype(make_task())*>(nullptr));
  }

 private:
  template <typename TaskFactory, typename T>
  Result<T> start_and_wait(const TaskFactory& make_task, Task<Result<T>>* /*task_type*/) {
    if (::getpid() != process_id_) {
      return make_error(ErrorCode::kBadHandle, "the handle belongs to parent process {}", process_id_);
    }
    std::promise<Result<T>> promise;
    std::future<Result<T>> result = promise.get_future();
    get_loop().post_from_other_thread([this, &make_task, promise = std::move(promise)]() mutable {
      tasks_.spawn(forward_result(make_task, std::move(promise)));
    });
    return result.get();
  }

  // The task's frame is destroyed before the waiting thread continues.
  template <typename TaskFactory, typename T>
  static Task<> forward_result(const TaskFactory& make_task, std::promise<Result<T>> promise) {
    Result<T> result = co_await make_task();
    promise.set_value(std::move(result));
  }

  const pid_t process_id_ = ::getpid();
  EventLoopThread thread_;
  TaskScope tasks_;
};

}  // namespace shoal::c_api
