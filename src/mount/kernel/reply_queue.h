// Lets other threads write replies while the event loop has further requests (journal/reply-queue.md).
// Waking the caller costs more than computing a leased answer, and needs none of the loop's state.
//
// Only a reply that its caller applies may be queued. The kernel cannot tell a late one from a caller that is
// scheduled late, which the mount must tolerate anyway. Everything that could tell them apart flushes first:
// a notification, a call of an own thread, the acknowledgement of a recall, and a read of the caller's state.
// KernelCaller::prevent_reply_caching does not, because only the reply that follows it depends on it.
//
// Invariant: outside a batch, the queue is empty or a writer thread will empty it.
// Thread safety: only the thread that has created the object may use it, and it may have only one.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <span>
#include <string>

#include "base/runtime/machine_load.h"
#include "base/runtime/worker_pool.h"

namespace shoal {

class ReplyQueue {
 public:
  using WriteFunction = ssize_t (*)(int descriptor, const void* message, std::size_t size);

  ReplyQueue(EpollEventLoop& loop, int descriptor, WriteFunction write_function = ::write);
  ReplyQueue(const ReplyQueue&) = delete;
  ReplyQueue& operator=(const ReplyQueue&) = delete;
  ~ReplyQueue();

  // Call it once a batch of requests has a second one. Replies then wait for each other until end_batch.
  void begin_batch() { is_batching_ = true; }
  void end_batch();
  // Returns false if the caller must write the reply itself.
  bool try_push(pid_t thread_id, std::span<const iovec> parts);
  // Writes the oldest reply on this thread. Returns false if every reply has been taken.
  bool write_next();
  // These return once the kernel has received every queued reply, or those to `thread_id`.
  void flush();
  void flush_thread(pid_t thread_id);

 private:
  static constexpr std::size_t kSlotCount = 32;
  static constexpr std::size_t kCacheLineSize = 64;

  struct alignas(kCacheLineSize) Slot {
    std::atomic<bool> is_pending;  // Until the write has returned. Only then may the loop change the slot.
    pid_t thread_id = 0;
    std::string message;
  };

  void start_writer_if_needed();
  void run_writer(bool may_spin);
  [[nodiscard]] bool has_untaken_reply() const { return taken_count_ != pushed_count_; }

  EpollEventLoop& loop_;
  int descriptor_;
  WriteFunction write_function_;
  bool is_batching_ = false;
  MachineLoad machine_load_;
  std::array<Slot, kSlotCount> slots_;
  std::atomic<std::uint64_t> pushed_count_;
  std::atomic<std::uint64_t> taken_count_;
  std::atomic<std::size_t> writer_count_;  // Those that will look at the queue again.
  WorkerPool writers_;
};

// These flush the calling thread's queue, if it has one.
void flush_queued_replies();
void flush_queued_replies(pid_t thread_id);

}  // namespace shoal
