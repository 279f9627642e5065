#include "base/runtime/event_loop_thread.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>

namespace shoal {

EventLoopThread::EventLoopThread(const char* thread_name, std::shared_ptr<spdlog::logger> logger,
                                 FatalErrorHandler* handler)
    : loop_(std::move(logger)) {
  sigset_t all_signals;
  sigset_t caller_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &caller_signals);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &caller_signals, nullptr); };
  thread_ = Thread(thread_name, [this] { loop_.run(); }, handler);
}

void EventLoopThread::stop() {
  if (thread_.is_running()) loop_.stop();
  thread_.join();
}

}  // namespace shoal
