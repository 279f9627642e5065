// Writes replies to the kernel on other threads, while several callers keep the event loop busy.
//
// The caller of a synchronous request applies the reply in its own thread, so a late write has the effect of
// a caller that is scheduled late. Only the caller's state in /proc differs: read it after
// wait_for_queued_replies.
#pragma once

#include <sys/uio.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace shoal {

class ReplyQueue {
 public:
  ReplyQueue(int descriptor, int thread_count);
  // Writes the remaining replies.
  ~ReplyQueue();

  // Returns the size of the reply.
  ssize_t add_reply(std::span<const iovec> parts);
  static void wait_for_queued_replies();

 private:
  void write_replies();

  const int descriptor_;
  std::mutex mutex_;
  std::condition_variable reply_added_;
  std::deque<std::string> replies_;
  std::size_t awake_thread_count_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace shoal
