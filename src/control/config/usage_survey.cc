#include "control/config/usage_survey.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace shoal {
namespace {

// A smaller volume, or a smaller distance of a set from its share, is not worth a survey.
constexpr std::uint64_t kMinSignificantBytes = 4 * kMiB;
constexpr double kUnevenDeviation = 0.04;
constexpr Duration kMaxMoveDelay = 3s;
constexpr Duration kMeasurementIdleTimeout = 10s;
constexpr Duration kMaxSurveyAge = 10min;
constexpr Duration kPageInterval = 5ms;
// Surveys that find nothing to move are repeated, so the time between two grows with their duration.
constexpr int kMinIntervalInDurations = 20;
constexpr int kMaxLevelingRoundCount = 8;
// Each leveling adds intervals to the layout and doubles the delay, so that short-lived files cause few.
constexpr Duration kMaxLevelingDelay = 1h;

// Includes the last reports of followers and of dead members, since the set may have no leader.
std::uint64_t get_max_reported_bytes(const ServerMonitor& monitor, SetId set_id) {
  const pb::SetRecord* set = monitor.get_configuration().find_set(set_id);
  if (set == nullptr) return 0;
  std::uint64_t byte_count = 0;
  for (const pb::RaftMember& member : set->members()) {
    const auto report = monitor.get_reports().find(member.name());
    if (report != monitor.get_reports().end())
      byte_count = std::max(byte_count, report->second.heartbeat.stored_bytes());
  }
  return byte_count;
}

}  // namespace

UsageSurvey::UsageSurvey(EventLoop& loop, const ServerMonitor& monitor, Duration leveling_delay,
                         SetCaller call_set, std::function<void()> on_finished)
    : loop_(loop),
      monitor_(monitor),
      leveling_delay_(leveling_delay),
      call_set_(std::move(call_set)),
      on_finished_(std::move(on_finished)),
      uneven_since_(loop.now()) {}

void UsageSurvey::update(bool is_rebalancing) {
  const MonotonicTime now = loop_.now();
  discard_unused_measurement();
  if (!tasks_.empty()) return;
  if (is_rebalancing || is_leveling()) {
    uneven_since_ = now;
    const bool is_current = start_time_ && now - *start_time_ < kMaxSurveyAge + last_duration_;
    if (!is_current && get_total_stored_bytes() >= kMinSignificantBytes) tasks_.spawn(run_survey());
    return;
  }
  usage_.reset();
  start_time_.reset();
  remaining_round_count_ = 0;
  // In a large volume some set often changes its leader, which must not restart the delay.
  const std::vector<SetShare> shares = monitor_.get_configuration().compute_shares();
  if (std::ranges::any_of(
          shares, [this](const SetShare& share) { return monitor_.find_leader(share.set_id) == nullptr; }))
    return;
  if (!has_uneven_bytes(shares)) {
    uneven_since_ = now;
  } else if (now - uneven_since_ >= std::max(leveling_delay_, kMinIntervalInDurations * last_duration_)) {
    uneven_since_ = now;
    remaining_round_count_ = kMaxLevelingRoundCount;
    tasks_.spawn(run_survey());
  }
}

void UsageSurvey::finish_leveling_round(bool has_moves) {
  if (has_moves && remaining_round_count_ == kMaxLevelingRoundCount)
    leveling_delay_ = std::min(2 * leveling_delay_, kMaxLevelingDelay);
  remaining_round_count_ = has_moves ? remaining_round_count_ - 1 : 0;
}

bool UsageSurvey::delays_moves() const {
  return !tasks_.empty() && loop_.now() - *start_time_ < kMaxMoveDelay;
}

std::uint64_t UsageSurvey::get_stored_bytes(SetId set_id) const {
  const pb::Heartbeat* leader = monitor_.find_leader(set_id);
  return leader == nullptr ? 0 : leader->stored_bytes();
}

std::uint64_t UsageSurvey::get_total_stored_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [set_id, set] : monitor_.get_configuration().get_sets())
    byte_count += get_stored_bytes(set_id);
  return byte_count;
}

bool UsageSurvey::has_uneven_bytes(std::span<const SetShare> shares) const {
  const double bytes_per_slot = static_cast<double>(get_total_stored_bytes()) / kSlotCount;
  return std::ranges::any_of(shares, [&](const SetShare& share) {
    const double share_bytes = bytes_per_slot * share.slot_count;
    return std::abs(static_cast<double>(get_stored_bytes(share.set_id)) - share_bytes) >
           std::max<double>(kMinSignificantBytes, kUnevenDeviation * share_bytes);
  });
}

Task<> UsageSurvey::run_survey() {
  start_time_ = loop_.now();
  SlotUsage usage(kSlotCount);
  std::vector<Task<Status>> measurements;
  for (const auto& [set_id, slots] :
       monitor_.get_configuration().get_layout().get_slot_map().group_by_owner(kAllSlots)) {
    measurements.push_back(measure_set(set_id, usage));
  }
  const std::vector<Status> statuses = co_await await_all(loop_, std::move(measurements));
  const auto failure_count = std::ranges::count_if(statuses, [](const Status& status) { return !status; });
  last_duration_ = loop_.now() - *start_time_;
  usage_ = failure_count == 0 ? std::optional(std::move(usage)) : std::nullopt;
  loop_.get_logger().info("measured the usage of slots: duration_ms={} failed_set_count={}",
                          last_duration_ / 1ms, failure_count);
  on_finished_();
}

struct UsageSurvey::Measurement {
  Measurement(EventLoop& loop, std::set<SetId> measured_ids)
      : set_ids(std::move(measured_ids)), finished(loop) {}

  [[nodiscard]] std::uint64_t sum_bytes() const {
    return std::accumulate(usage.begin(), usage.end(), std::uint64_t{0});
  }

  std::set<SetId> set_ids;
  SlotUsage usage = SlotUsage(kSlotCount);
  bool is_running = true;
  bool is_complete = false;
  MonotonicTime requested_at;
  Notifier finished;
  TaskScope task;
};

void UsageSurvey::discard_unused_measurement() {
  if (measurement_ && loop_.now() - measurement_->requested_at > kMeasurementIdleTimeout)
    measurement_.reset();
}

Task<> UsageSurvey::run_measurement(Measurement& measurement) {
  std::vector<Task<Status>> scans;
  for (const SetId set_id : measurement.set_ids) {
    if (get_max_reported_bytes(monitor_, set_id) > 0) scans.push_back(measure_set(set_id, measurement.usage));
  }
  const std::vector<Status> statuses = co_await await_all(loop_, std::move(scans));
  measurement.is_running = false;
  measurement.is_complete =
      std::ranges::all_of(statuses, [](const Status& status) { return static_cast<bool>(status); });
  measurement.finished.notify_all();
}

Task<UsageSample> UsageSurvey::sample_sets(std::set<SetId> set_ids) {
  discard_unused_measurement();
  if (!measurement_ || measurement_->set_ids != set_ids) {
    measurement_ = std::make_shared<Measurement>(loop_, set_ids);
    measurement_->task.spawn(run_measurement(*measurement_));
  }
  const std::shared_ptr<Measurement> measurement = measurement_;
  measurement->requested_at = loop_.now();
  const std::uint64_t previous_bytes = measurement->sum_bytes();
  if (measurement->is_running) co_await measurement->finished.wait_for(kMaxMoveDelay);
  std::uint64_t stored_bytes = 0;
  for (const SetId set_id : set_ids) stored_bytes += get_max_reported_bytes(monitor_, set_id);
  const std::uint64_t measured_bytes = measurement->sum_bytes();
  const bool is_progressing = measurement->is_running && measured_bytes > previous_bytes;
  if (!is_progressing && measurement_ == measurement) measurement_.reset();
  co_return UsageSample{measurement->usage,
                        measurement->is_complete ? 0 : stored_bytes - std::min(stored_bytes, measured_bytes),
                        is_progressing};
}

// A slot that changes owner meanwhile may be counted twice or not at all.
Task<Status> UsageSurvey::measure_set(SetId set_id, SlotUsage& usage) {
  pb::SetRequest request;
  request.set_scan_usage("");
  while (true) {
    const SetReply reply = co_await call_set_(set_id, request);
    SHOAL_CO_TRY(reply.get_status());
    const pb::UsagePage& page = reply.response.usage_page();
    for (const pb::UsagePage::SlotBytes& item : page.slots()) {
      if (item.slot() < kSlotCount) usage[item.slot()] += item.byte_count();
    }
    if (page.next_cursor().empty()) co_return {};
    request.set_scan_usage(page.next_cursor());
    co_await sleep_for(loop_, kPageInterval);
  }
}

}  // namespace shoal
