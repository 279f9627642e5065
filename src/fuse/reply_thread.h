// A thread that writes replies to the kernel from the CPU of their caller (journal/reply-thread.md).
//
// A reply from another CPU wakes the caller with an inter-processor interrupt, which takes about 50 us in a
// virtual machine. The scheduler treats a CPU that runs only a SCHED_IDLE thread as idle, so a reply from
// this thread wakes the caller on the same CPU, with one context switch.
// Thread safety: all functions belong to one other thread. They take no mutex, because this thread could be
// starved while it holds one.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <string>
#include <thread>

#include "common/units.h"

namespace shoal {

class ReplyThread {
 public:
  explicit ReplyThread(int descriptor) : descriptor_(descriptor), thread_([this] { run_thread(); }) {}
  ReplyThread(const ReplyThread&) = delete;
  ReplyThread& operator=(const ReplyThread&) = delete;
  // Close the descriptor first: the thread's read of /proc waits for a caller that is blocked inside execve.
  ~ReplyThread();

  // The thread polls for replies on the CPU of `caller_id`, until `timeout` after the last call.
  void start_polling(pid_t caller_id, Duration timeout);
  // Afterwards the thread writes only replies that are submitted later.
  void stop_polling();
  [[nodiscard]] bool is_polling() const { return is_polling_; }

  // The thread may write `reply` at any later time, or never.
  void submit_reply(const std::string& reply) { exchange_reply(std::make_unique<std::string>(reply)); }
  // Has no effect if the thread has taken the reply.
  void cancel_reply() { exchange_reply(nullptr); }

 private:
  std::unique_ptr<std::string> exchange_reply(std::unique_ptr<std::string> reply);
  void wake_thread();
  void run_thread();
  // Returns when the caller's CPU should be looked up again, or at the deadline.
  void poll_for_replies();

  const int descriptor_;
  std::atomic<pid_t> caller_id_ = 0;
  std::atomic<MonotonicTime> deadline_;
  std::atomic<bool> is_awake_ = false;
  std::atomic<bool> is_polling_ = false;
  std::atomic<bool> is_exiting_ = false;
  std::atomic<std::string*> submitted_reply_ = nullptr;
  std::thread thread_;
};

}  // namespace shoal
