#include "client/write_pacer.h"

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

Future<bool> WritePacer::admit_write(std::size_t size) {
  const Promise<bool> admitted(loop_);
  queue_.push_back({size, admitted});
  if (loop_.now() - last_reply_time_ >= kReplyLifetime) interval_ = 0s;
  admit_due_writes();
  return admitted.get_future();
}

void WritePacer::record_reply(Duration latency, bool is_contended, std::size_t set_count) {
  const Duration paced_interval =
      latency * kSetsPerWrite / std::max(static_cast<Duration::rep>(set_count), kMinSetCount);
  const Duration target = is_contended ? std::min(paced_interval, kMaxInterval) : 0s;
  interval_ = (interval_ * (kAveragedSampleCount - 1) + target) / kAveragedSampleCount;
  last_reply_time_ = loop_.now();
  admit_due_writes();
}

void WritePacer::admit_due_writes() {
  for (const MonotonicTime now = loop_.now(); !queue_.empty(); queue_.pop_front()) {
    const Duration delay =
        last_admission_time_ + Duration(interval_.count() * last_admitted_size_ / kMiB) - now;
    if (delay > 0s) return timer_.start(delay, [this] { admit_due_writes(); });
    last_admission_time_ = now;
    last_admitted_size_ = queue_.front().size;
    queue_.front().admitted.set_value(true);
  }
}

}  // namespace shoal
