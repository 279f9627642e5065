#include "c_api/loop_thread.h"

#include <csignal>

namespace shoal::c_api {

LoopThread::LoopThread() : loop_(std::make_shared<spdlog::logger>("libshoal")) {
  sigset_t all_signals;
  sigset_t caller_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &caller_signals);
  thread_ = std::thread([this] { loop_.run(); });
  pthread_sigmask(SIG_SETMASK, &caller_signals, nullptr);
  pthread_setname_np(thread_.native_handle(), "libshoal");
}

LoopThread::~LoopThread() {
  loop_.stop();
  thread_.join();
}

}  // namespace shoal::c_api
