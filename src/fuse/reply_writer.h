// Writes replies to the kernel, from a spinning SCHED_IDLE thread when that is free
// (journal/reply-thread.md).
//
// Waking a caller on a halted CPU takes about 50 us in a virtual machine, a third of it in the waker. The
// scheduler treats a CPU that runs only a SCHED_IDLE thread as idle, so callers can run on that thread's CPU,
// where a reply costs one context switch. The thread migrates to the CPU of a caller that is the only one.
//
// The thread can be starved, so nothing depends on it: the event loop writes each of its replies again,
// before the next request or reply and at the latest after a short timeout. The kernel refuses the second
// copy.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <atomic>
#include <span>
#include <string>
#include <thread>

#include "runtime/asio_event_loop.h"

namespace shoal {

class ReplyWriter {
 public:
  // `descriptor` outlives this object.
  ReplyWriter(AsioEventLoop& loop, int descriptor);
  ReplyWriter(const ReplyWriter&) = delete;
  ReplyWriter& operator=(const ReplyWriter&) = delete;
  ~ReplyWriter();

  // Call it before a request is handled. Afterwards the kernel has every earlier reply.
  void record_request(std::uint64_t request_id, pid_t caller_id);
  // Returns as writev does. A reply that the thread takes counts as written.
  ssize_t write_reply(std::uint64_t request_id, std::span<const iovec> parts);

 private:
  enum class ThreadState : std::uint8_t { kBlocked, kBusy, kSpinning };

  struct Reply {
    std::string content;
    pid_t caller_id = 0;
  };

  void flush_reply();
  void notify_thread();
  void run_thread();
  void wait_for_work();

  AsioEventLoop& loop_;
  const int descriptor_;
  absl::flat_hash_map<std::uint64_t, pid_t> caller_ids_;  // By request id.
  Reply last_submitted_reply_;                            // Its content is empty once it is flushed.
  Timer flush_timer_;

  // Shared with the thread, without a mutex that it could hold while it is starved.
  std::atomic<bool> has_work_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<ThreadState> thread_state_ = ThreadState::kBusy;
  std::atomic<Reply*> submitted_reply_ = nullptr;  // Owned by the side that removes it.
  std::thread thread_;
};

}  // namespace shoal
