#include "client/data/write_pacer.h"

#include <algorithm>

namespace shoal {
namespace {

// On average, a paced session has one write in flight for this many sets.
constexpr Duration::rep kSetsPerWrite = 6;
// Smaller volumes are paced like one of this size.
constexpr Duration::rep kMinSetCount = 4;
// A paced session still writes 20 MiB/s.
constexpr Duration kMaxInterval = 50ms;
constexpr int kAveragedSampleCount = 4;
// Pacing ends this long after the last reply.
constexpr Duration kReplyLifetime = 1s;

}  // namespace

Future<bool> WritePacer::wait_for_send_time(std::size_t size) {
  const Promise<bool> released(loop_);
  queue_.push_back({size, released});
  if (loop_.now() - last_reply_time_ >= kReplyLifetime) interval_ = 0s;
  release_due_writes();
  return released.get_future();
}

void WritePacer::record_reply(Duration latency, bool is_contended, std::size_t set_count) {
  const Duration paced_interval =
      latency * kSetsPerWrite / std::max(static_cast<Duration::rep>(set_count), kMinSetCount);
  const Duration target = is_contended ? std::min(paced_interval, kMaxInterval) : 0s;
  interval_ = (interval_ * (kAveragedSampleCount - 1) + target) / kAveragedSampleCount;
  last_reply_time_ = loop_.now();
  release_due_writes();
}

void WritePacer::release_due_writes() {
  for (const MonotonicTime now = loop_.now(); !queue_.empty(); queue_.pop_front()) {
    const Duration delay =
        last_release_time_ + Duration(interval_.count() * last_released_size_ / kMiB) - now;
    if (delay > 0s) return timer_.start(delay, [this] { release_due_writes(); });
    last_release_time_ = now;
    last_released_size_ = queue_.front().size;
    queue_.front().released.set_value(true);
  }
}

}  // namespace shoal
