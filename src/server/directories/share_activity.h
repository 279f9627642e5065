// How a wide directory has lately been used, as its home's leader has seen it. This chooses among the states
// of the share lease, all of which are safe.
#pragma once

#include <algorithm>
#include <utility>

#include "base/runtime/event_loop.h"

namespace shoal {

class ShareActivity {
 public:
  // With a recall and a commit, the times are final within 0.5 s of the last change.
  static constexpr Duration kSilenceTimeout = 300ms;

  // An acquisition has delayed new attachments for `duration`.
  void record_acquisition(MonotonicTime now, Duration duration) {
    cost_end_time_ = std::min(std::max(cost_end_time_, now) + kAcquisitionCost + 2 * duration,
                              now + kMaxCost + kAcquisitionCost);
  }
  // Returns true if the session has also ended the previous lease.
  bool record_writer(std::uint64_t session_id) { return std::exchange(writer_id_, session_id) == session_id; }
  void record_report(MonotonicTime now) {
    change_time_ = now;
    ++report_count_;
  }
  // Returns how long the sender of a report omits further ones.
  Duration schedule_report(MonotonicTime now) {
    last_report_time_ = std::max(last_report_time_, now) + kReportInterval;
    return last_report_time_ - now;
  }
  // Every set attaches again, and so gets a new delay.
  void cancel_reports() { last_report_time_ = MonotonicTime::min(); }

  [[nodiscard]] std::uint64_t get_report_count() const { return report_count_; }
  [[nodiscard]] MonotonicTime get_silence_time() const { return change_time_ + kSilenceTimeout; }
  // True if an optional acquisition would leave the directory far from contended.
  [[nodiscard]] bool has_spare_acquisitions(MonotonicTime now) const {
    return cost_end_time_ < now + kMaxCost / 2 && !is_contended(now);
  }
  // True if exact times cost too much, or if the directory was busy a moment ago.
  [[nodiscard]] bool is_contended(MonotonicTime now) const {
    return cost_end_time_ > now + kMaxCost || now < get_silence_time() + kResumptionPeriod;
  }

 private:
  // A directory may have 4 quick acquisitions a second, and 8 at once.
  static constexpr Duration kAcquisitionCost = 250ms;
  static constexpr Duration kMaxCost = 2s;
  // Reports from many sets arrive at random times. At this rate, one gap in 160,000 exceeds kSilenceTimeout.
  static constexpr Duration kReportInterval = 25ms;
  static constexpr Duration kResumptionPeriod = 200ms;

  MonotonicTime cost_end_time_ = MonotonicTime::min();
  MonotonicTime change_time_ = MonotonicTime::min();       // Known only while the sets report.
  MonotonicTime last_report_time_ = MonotonicTime::min();  // The latest one that is scheduled.
  std::uint64_t report_count_ = 0;
  std::uint64_t writer_id_ = 0;
};

}  // namespace shoal
