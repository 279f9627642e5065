// An event loop on a thread of its own, which blocks all signals.
// Lifetime: objects that were built on the loop may be destroyed on any thread once stop() has returned.
#pragma once

#include <memory>

#include "base/common/thread.h"
#include "base/runtime/epoll_event_loop.h"

namespace shoal {

class EventLoopThread {
 public:
  // `thread_name` has at most 15 characters. Throws std::system_error if descriptors or threads have run out.
  EventLoopThread(const char* thread_name, std::shared_ptr<spdlog::logger> logger,
                  FatalErrorHandler* handler = get_fatal_error_handler());
  ~EventLoopThread() { stop(); }

  // Other threads may call only its thread-safe functions.
  EpollEventLoop& get_loop() { return loop_; }
  // Returns once the thread has ended.
  void stop();
  // Returns once the loop has returned or its thread has failed. Thread-safe.
  void wait_until_stopped() const { thread_.wait_until_stopped(); }

 private:
  EpollEventLoop loop_;
  Thread thread_;
};

}  // namespace shoal
