// Asks the sets how many bytes each slot holds: when a rebalance starts, and when their heartbeats have shown
// uneven bytes for some time. The result is not replicated, and is only advice: any choice of slots is safe.
#pragma once

#include <functional>
#include <optional>

#include "control/config/server_monitor.h"
#include "control/config/usage_planner.h"
#include "routing/router.h"

namespace shoal {

struct UsageSample {
  SlotUsage usage;
  std::uint64_t unmeasured_bytes = 0;  // Stored in slots that the measurement has not reached.
  bool is_progressing = false;         // The measurement has advanced during the call, and continues.
};

class UsageSurvey {
 public:
  using SetCaller = std::function<Task<SetReply>(SetId, pb::SetRequest)>;

  // `on_finished` follows each survey, whether it succeeded or not.
  UsageSurvey(EventLoop& loop, const ServerMonitor& monitor, Duration leveling_delay, SetCaller call_set,
              std::function<void()> on_finished);

  // Starts a survey, or discards the last one, if that is due.
  // `is_rebalancing` is true while moves are recorded or planned.
  void update(bool is_rebalancing);
  // Makes the next update measure again, unless a survey is running.
  void expire_result() {
    if (tasks_.empty()) start_time_.reset();
  }

  // True in the first seconds of a survey. Moves do not wait longer for the survey of a large volume.
  [[nodiscard]] bool delays_moves() const;
  // Returns null without a result.
  [[nodiscard]] const SlotUsage* find_usage() const { return usage_ ? &*usage_ : nullptr; }

  // True if there is a result, which was requested because of uneven bytes and has rounds of moves left.
  [[nodiscard]] bool is_leveling() const { return usage_ && remaining_round_count_ > 0; }
  void finish_leveling_round(bool has_moves);

  // Measures those sets, apart from any survey. Slots that it does not reach within seconds have no bytes.
  // After a result with is_progressing, the next call for the same sets continues that measurement.
  Task<UsageSample> sample_sets(std::set<SetId> set_ids);

 private:
  struct Measurement;

  void discard_unused_measurement();
  Task<> run_measurement(Measurement& measurement);
  [[nodiscard]] std::uint64_t get_stored_bytes(SetId set_id) const;
  [[nodiscard]] std::uint64_t get_total_stored_bytes() const;
  [[nodiscard]] bool has_uneven_bytes(std::span<const SetShare> shares) const;
  Task<> run_survey();
  Task<Status> measure_set(SetId set_id, SlotUsage& usage);

  EventLoop& loop_;
  const ServerMonitor& monitor_;
  Duration leveling_delay_;
  SetCaller call_set_;
  std::function<void()> on_finished_;
  std::optional<SlotUsage> usage_;
  std::optional<MonotonicTime> start_time_;  // Of the last survey, until it is discarded.
  Duration last_duration_{0};
  MonotonicTime uneven_since_;
  int remaining_round_count_ = 0;
  std::shared_ptr<Measurement> measurement_;  // Of sample_sets.
  TaskScope tasks_;                           // Holds run_survey only.
};

}  // namespace shoal
