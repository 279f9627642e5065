#include "mount/kernel/reply_queue.h"

#include <algorithm>

#include "base/common/check.h"
#include "base/runtime/monotonic_clock.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxWriterCount = 3;
// Waking a writer costs as much as writing one reply, so each needs this many.
constexpr std::uint64_t kRepliesPerWriter = 3;
// About the cost of a sleep and a wakeup. Only a lone writer spins, and only while the machine has spare
// cores.
constexpr Duration kSpinDuration = 30us;
// Copying a larger reply costs the loop more than its caller's wakeup.
constexpr std::size_t kMaxReplySize = 65 * kKiB;

thread_local ReplyQueue* current_queue = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

ReplyQueue::ReplyQueue(EpollEventLoop& loop, int descriptor, WriteFunction write_function)
    : loop_(loop),
      descriptor_(descriptor),
      write_function_(write_function),
      writers_(loop, "reply-queue", kMaxWriterCount) {
  SHOAL_CHECK(std::exchange(current_queue, this) == nullptr);
}

ReplyQueue::~ReplyQueue() {
  flush();
  current_queue = nullptr;
}

bool ReplyQueue::try_push(pid_t thread_id, std::span<const iovec> parts) {
  if (!is_batching_ && writer_count_ == 0) return false;
  Slot& slot = slots_[pushed_count_ % kSlotCount];
  std::size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  if (size > kMaxReplySize || slot.is_pending) return false;
  slot.message.clear();
  for (const iovec& part : parts) slot.message.append(static_cast<const char*>(part.iov_base), part.iov_len);
  slot.thread_id = thread_id;
  slot.is_pending.store(true, std::memory_order_relaxed);
  ++pushed_count_;
  start_writer_if_needed();
  if (!is_batching_) end_batch();
  return true;
}

void ReplyQueue::end_batch() {
  is_batching_ = false;
  while (writer_count_ == 0 && write_next()) {
  }
}

void ReplyQueue::start_writer_if_needed() {
  const std::size_t writer_count = writer_count_;
  if (writer_count >= kMaxWriterCount ||
      pushed_count_ - taken_count_ < (writer_count + 1) * kRepliesPerWriter)
    return;
  ++writer_count_;
  writers_.submit_detached(
      [this, may_spin = machine_load_.has_spare_core(loop_.now())] { run_writer(may_spin); });
}

bool ReplyQueue::write_next() {
  std::uint64_t index = taken_count_;
  do {
    if (index == pushed_count_) return false;
  } while (!taken_count_.compare_exchange_weak(index, index + 1));
  Slot& slot = slots_[index % kSlotCount];
  // The kernel refuses such a reply only after the connection has ended.
  write_function_(descriptor_, slot.message.data(), slot.message.size());
  slot.is_pending = false;
  slot.is_pending.notify_one();
  return true;
}

void ReplyQueue::run_writer(bool may_spin) {
  while (true) {
    while (write_next()) {
    }
    if (may_spin && writer_count_ == 1) {
      const MonotonicTime deadline = read_monotonic_clock() + kSpinDuration;
      while (!has_untaken_reply() && read_monotonic_clock() < deadline) {
      }
      if (has_untaken_reply()) continue;
    }
    --writer_count_;
    // The loop may have counted this writer after its last push.
    if (!has_untaken_reply()) return;
    ++writer_count_;
  }
}

void ReplyQueue::flush() {
  while (write_next()) {
  }
  for (const Slot& slot : slots_) slot.is_pending.wait(true);
}

void ReplyQueue::flush_thread(pid_t thread_id) {
  for (const Slot& slot : slots_) {
    if (slot.thread_id != thread_id) continue;
    while (slot.is_pending && write_next()) {
    }
    slot.is_pending.wait(true);
  }
}

void flush_queued_replies() {
  if (current_queue != nullptr) current_queue->flush();
}

void flush_queued_replies(pid_t thread_id) {
  if (current_queue != nullptr) current_queue->flush_thread(thread_id);
}

}  // namespace shoal
