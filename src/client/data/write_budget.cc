#include "client/data/write_budget.h"

#include <algorithm>

namespace shoal {
namespace {

constexpr Duration kMaxSaveDuration = 1s;
constexpr Duration kSuspensionPeriod = 10s;
// A survey can first wait for a silent set at each of its three levels.
constexpr Duration kSurveyTimeout = 10s;

}  // namespace

void WriteBudget::record_save_duration(Duration duration) {
  if (duration > kMaxSaveDuration) limit_ = std::max(limit_ / 2, kMinLimit);
  if (duration < kMaxSaveDuration / 3 && used_bytes_ >= limit_ / 2) limit_ = std::min(limit_ * 2, kMaxLimit);
}

void WriteBudget::record_nearly_full_set() { resumption_time_ = loop_.now() + kSuspensionPeriod; }

Task<> WriteBudget::run_survey() {
  const Result<pb::VolumeUsage> usage = co_await usage_.fetch_usage();
  if (usage) {
    survey_time_ = loop_.now();
    if (usage_.has_nearly_full_set()) record_nearly_full_set();
  }
  survey_finished_.notify_all();
}

Task<bool> WriteBudget::confirm_free_space() {
  // A stream finds the next survey finished.
  if (!has_current_survey() && survey_task_.empty()) {
    survey_deadline_ = loop_.now() + kSurveyTimeout;
    survey_task_.spawn(run_survey());
  }
  const auto is_current = [this] { return loop_.now() < survey_time_ + kMaxReportAge; };
  if (!is_current() && !survey_task_.empty() && loop_.now() < survey_deadline_)
    co_await survey_finished_.wait_for(survey_deadline_ - loop_.now());
  co_return is_current() && !is_suspended();
}

}  // namespace shoal
