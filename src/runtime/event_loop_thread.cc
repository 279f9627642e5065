#include "runtime/event_loop_thread.h"

#include <csignal>

namespace shoal {

EventLoopThread::EventLoopThread(const char* thread_name, std::shared_ptr<spdlog::logger> logger)
    : loop_(std::move(logger)) {
  sigset_t all_signals;
  sigset_t caller_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &caller_signals);
  thread_ = std::thread([this] { loop_.run(); });
  pthread_sigmask(SIG_SETMASK, &caller_signals, nullptr);
  pthread_setname_np(thread_.native_handle(), thread_name);
}

void EventLoopThread::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

}  // namespace shoal
