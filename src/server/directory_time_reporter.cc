#include "server/directory_time_reporter.h"

#include "layout/protocol_limits.h"

namespace shoal {
namespace {

// With the time that a report takes, this keeps a wide directory's modification time within 1 s.
constexpr Duration kReportPeriod = 400ms;

}  // namespace

void DirectoryTimeReporter::start_pending_report() {
  if (!is_reporting_ && !context_.state.changed_wide_directories.empty()) tasks_.spawn(report_changes());
}

Task<> DirectoryTimeReporter::report_changes() {
  is_reporting_ = true;
  co_await sleep_for(context_.loop, kReportPeriod);
  std::multimap<Slot, pb::DirectoryTime> times;
  for (const auto& [directory_id, timestamp] : std::exchange(context_.state.changed_wide_directories, {})) {
    pb::DirectoryTime& time = times.emplace(get_slot(directory_id), pb::DirectoryTime())->second;
    time.set_directory_id(directory_id);
    time.set_timestamp(timestamp);
    if (std::ssize(times) == kMaxBatchItemCount) tasks_.spawn(send_changes(std::exchange(times, {})));
  }
  tasks_.spawn(send_changes(std::move(times)));
  is_reporting_ = false;
}

Task<> DirectoryTimeReporter::send_changes(std::multimap<Slot, pb::DirectoryTime> times) {
  context_.router.observe_clock(context_.state.get_clock());
  const auto add_time = [](pb::SetRequest& request, const pb::DirectoryTime& time) {
    *request.mutable_touch_directories()->add_times() = time;
  };
  if (co_await context_.router.call_item_owners(times, {}, add_time)) co_return;
  for (const auto& [slot, time] : times) {
    context_.state.changed_wide_directories.try_emplace(time.directory_id(), time.timestamp());
  }
  start_pending_report();
}

}  // namespace shoal
