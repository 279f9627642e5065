#include "mount/dentries/running_plans.h"

#include <algorithm>

namespace shoal {
namespace {

bool are_independent(const MovePlan& first, const MovePlan& second) {
  for (const auto& first_step : first) {
    for (const auto& second_step : second) {
      if (first_step.first != second_step.first && first_step.second != second_step.second) continue;
      if (first_step != second_step || &first_step == &first.back() || &second_step == &second.back())
        return false;
    }
  }
  return !first.empty() && !second.empty();
}

}  // namespace

RunningPlan* RunningPlans::try_start_plan(MovePlan steps, MonotonicTime fetch_time) {
  has_waiting_plan_ |= std::ranges::any_of(
      plans_, [&](const RunningPlan& plan) { return !are_independent(plan.reserved_steps, steps); });
  if (has_waiting_plan_) return nullptr;
  return &plans_.emplace_back(RunningPlan{.reserved_steps = std::move(steps), .fetch_time = fetch_time});
}

void RunningPlans::finish_plan(const RunningPlan& plan) {
  plans_.remove_if([&](const RunningPlan& other) { return &other == &plan; });
  if (!plans_.empty()) return;
  has_waiting_plan_ = false;
  all_finished_.notify_all();
}

}  // namespace shoal
