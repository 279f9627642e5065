// An event loop on a thread of its own, which blocks all signals.
// Lifetime: objects that were built on the loop may be destroyed on any thread once stop() has returned.
#pragma once

#include <memory>
#include <thread>

#include "runtime/asio_event_loop.h"

namespace shoal {

class EventLoopThread {
 public:
  // `thread_name` has at most 15 characters.
  EventLoopThread(const char* thread_name, std::shared_ptr<spdlog::logger> logger);
  ~EventLoopThread() { stop(); }

  // Other threads may call only its thread-safe functions.
  AsioEventLoop& get_loop() { return loop_; }
  // Returns once the thread has ended.
  void stop();

 private:
  AsioEventLoop loop_;
  std::thread thread_;
};

}  // namespace shoal
