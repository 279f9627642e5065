// How a wide directory's share lease has lately been used, as its home's leader has seen it. This chooses
// between an acquisition and a poll, both of which are safe.
#pragma once

#include <algorithm>
#include <utility>

#include "base/runtime/event_loop.h"

namespace shoal {

class ShareActivity {
 public:
  // A shorter lease does not repay its acquisition.
  static constexpr Duration kMinLeaseDuration = 1s;

  [[nodiscard]] bool may_acquire(MonotonicTime now) const { return now >= next_acquisition_time_; }
  void record_acquisition(MonotonicTime now) { acquisition_time_ = now; }
  void record_failure(MonotonicTime now) { delay_acquisitions(now); }
  // A poll has found no change for kMinLeaseDuration.
  void record_quiet_poll() { next_acquisition_time_ = MonotonicTime::min(); }
  // The session's change ends the lease. Returns true if it should become the sole writer.
  bool record_release(std::uint64_t session_id, MonotonicTime now) {
    const bool is_same_writer = std::exchange(writer_id_, session_id) == session_id;
    if (now >= acquisition_time_ + kMinLeaseDuration) {
      short_lease_count_ = 0;
      delay_ = 0s;
    } else if (++short_lease_count_ > kMaxShortLeaseCount) {
      // A sole writer with frequent readers causes acquisitions too.
      short_lease_count_ = is_same_writer ? kMaxShortLeaseCount - 1 : kMaxShortLeaseCount;
      delay_acquisitions(now);
      return false;
    }
    return is_same_writer;
  }

 private:
  static constexpr int kMaxShortLeaseCount = 2;  // In a row.
  static constexpr Duration kMinDelay = 1s;
  static constexpr Duration kMaxDelay = 32s;

  void delay_acquisitions(MonotonicTime now) {
    delay_ = std::clamp(2 * delay_, kMinDelay, kMaxDelay);
    next_acquisition_time_ = now + delay_;
  }

  MonotonicTime acquisition_time_ = MonotonicTime::min();
  MonotonicTime next_acquisition_time_ = MonotonicTime::min();
  Duration delay_{};
  int short_lease_count_ = 0;
  std::uint64_t writer_id_ = 0;  // That ended the last lease.
};

}  // namespace shoal
