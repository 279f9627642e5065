#include "base/runtime/event_loop_thread.h"

#include "base/runtime/signals.h"

namespace shoal {

EventLoopThread::EventLoopThread(const char* thread_name, std::shared_ptr<spdlog::logger> logger,
                                 FatalErrorHandler* handler)
    : loop_(std::move(logger)) {
  const BlockedSignalsScope blocked_signals;
  thread_ = Thread(thread_name, [this] { loop_.run(); }, handler);
}

void EventLoopThread::stop() {
  if (thread_.is_running()) loop_.stop();
  thread_.join();
}

}  // namespace shoal
