// A thread that runs the functions of other threads, one at a time.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

namespace shoal::promises {

class CallerThread {
 public:
  // Returns when `function` has run. Thread-safe, but `function` must not call it.
  void run_function(const std::function<void()>& function) {
    std::unique_lock lock(mutex_);
    std::future<void> completion = tasks_.emplace_back(function).get_future();
    lock.unlock();
    condition_.notify_one();
    completion.get();
  }

 private:
  void run_tasks(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (condition_.wait(lock, stop_token, [&] { return !tasks_.empty(); })) {
      std::packaged_task<void()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::packaged_task<void()>> tasks_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { run_tasks(stop_token); }};
};

}  // namespace shoal::promises
