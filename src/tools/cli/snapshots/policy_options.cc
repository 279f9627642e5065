#include "tools/cli/snapshots/policy_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/common/escape.h"
#include "base/settings/quantity.h"

namespace shoal {
namespace {

using Policy = pb::ChangeSnapshots::Policy;

constexpr std::string_view kNone = "none";

Status parse_schedules(const std::string& text, Policy& policy) {
  policy.set_replaces_schedules(true);
  if (text == kNone) return {};
  for (const std::string& item : std::vector<std::string>(absl::StrSplit(text, ','))) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(item, absl::MaxSplits('=', 1));
    const auto* period = std::ranges::find(kSchedulePeriods, parts.first, &SchedulePeriod::name);
    std::uint32_t count = 0;
    if (period == kSchedulePeriods.end() || !absl::SimpleAtoi(parts.second, &count)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "expected minutely=N, hourly=N, daily=N or weekly=N, but got \"{}\"",
                        escape_name(item));
    }
    pb::SnapshotSchedule& schedule = *policy.add_schedules();
    schedule.set_period_s(period->period_s);
    schedule.set_kept_count(count);
  }
  return {};
}

Status parse_undo_window(const std::string& text, Policy& policy) {
  SHOAL_ASSIGN(const Duration window, parse_duration(text == kNone ? "0" : text));
  policy.set_undo_window(window.count());
  return {};
}

CLI::Option* add_policy_option(CLI::App& command, const std::string& name, std::optional<Policy>& policy,
                               Status (*parse)(const std::string&, Policy&), const std::string& description) {
  const auto apply_value = [name, &policy, parse](const std::string& text) {
    Status status = parse(text, policy ? *policy : policy.emplace());
    if (status) status = validate_snapshot_policy(*policy);
    if (!status) throw CLI::ValidationError(name, status.error().to_string());
  };
  return command.add_option_function<std::string>(name, apply_value, description);
}

}  // namespace

void add_policy_options(CLI::App& command, std::optional<Policy>& policy) {
  add_policy_option(command, "--keep", policy, parse_schedules,
                    "Take snapshots on these schedules and keep the latest N of each: minutely=N, hourly=N, "
                    "daily=N and weekly=N, separated by commas, or \"none\"")
      ->type_name("LIST");
  add_policy_option(command, "--undo-window", policy, parse_undo_window,
                    "Keep the state at every 10 s boundary for this long, or \"none\"")
      ->type_name("DURATION");
}

std::string format_policy(const pb::SnapshotCatalog& catalog) {
  std::vector<std::string> schedules;
  for (const pb::SnapshotSchedule& schedule : catalog.schedules())
    schedules.push_back(fmt::format("{}={}", get_schedule_name(schedule.period_s()), schedule.kept_count()));
  if (schedules.empty()) schedules.emplace_back(kNone);
  return fmt::format("keep {}, undo window {}", fmt::join(schedules, ","),
                     catalog.undo_window() == 0 ? kNone : format_duration(Duration(catalog.undo_window())));
}

}  // namespace shoal
