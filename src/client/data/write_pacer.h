// Spaces the large chunk writes of one session while replica sets report that small mutations compete with
// them (server/admission/mutation_mix.h). A small commit waits for every MiB ahead of it on its connection,
// in its log and in its disk's queue, so only a bound on the chunks in flight bounds its latency
// (journal/stream-latency.md).
//
// The interval follows the latency of the writes, so the rate falls when disks or servers are slow. It limits
// the rate and not the writes in flight, so a write to an unavailable set does not block the others.
#pragma once

#include <deque>

#include "base/runtime/future.h"

namespace shoal {

class WritePacer {
 public:
  explicit WritePacer(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // Completes when a write of `size` bytes may be sent. Writes are released in call order.
  Future<bool> wait_for_send_time(std::size_t size);
  // `is_contended` is from the reply, and `set_count` is the number of replica sets in the volume.
  void record_reply(Duration latency, bool is_contended, std::size_t set_count);

 private:
  struct QueuedWrite {
    std::size_t size;
    Promise<bool> released;
  };

  void release_due_writes();

  EventLoop& loop_;
  Duration interval_ = 0s;  // For one MiB.
  MonotonicTime last_reply_time_;
  MonotonicTime last_release_time_;
  std::size_t last_released_size_ = 0;
  std::deque<QueuedWrite> queue_;
  Timer timer_;
};

}  // namespace shoal
