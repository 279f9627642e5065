#include "server/directory_time_reporter.h"

#include "layout/protocol_limits.h"
#include "routing/reachability.h"

namespace shoal {
namespace {

// With the time that a report takes, this keeps a wide directory's modification time within 1 s.
constexpr Duration kReportPeriod = 400ms;

}  // namespace

void DirectoryTimeReporter::start_pending_report() {
  if (!is_reporting_ && (!context_.state.changed_wide_directories.empty() || !unsent_times_.empty()))
    tasks_.spawn(report_changes());
}

Task<> DirectoryTimeReporter::report_changes() {
  is_reporting_ = true;
  co_await sleep_for(context_.loop, kReportPeriod);
  for (const auto& [directory_id, timestamp] : std::exchange(context_.state.changed_wide_directories, {}))
    queue_change(directory_id, timestamp);
  std::map<SetId, std::multimap<Slot, pb::DirectoryTime>> times_by_set;
  std::erase_if(unsent_times_, [&](const auto& change) {
    const Slot slot = get_slot(change.first);
    if (has_unreachable_owner(context_.router, slot)) return false;
    auto& times = times_by_set[context_.router.find_owner(slot)];
    if (std::ssize(times) == kMaxBatchItemCount) return false;
    pb::DirectoryTime& time = times.emplace(slot, pb::DirectoryTime())->second;
    time.set_directory_id(change.first);
    time.set_timestamp(change.second);
    return true;
  });
  for (auto& [set_id, times] : times_by_set) tasks_.spawn(send_changes(std::move(times)));
  is_reporting_ = false;
  start_pending_report();
}

void DirectoryTimeReporter::queue_change(InodeId directory_id, Timestamp timestamp) {
  Timestamp& latest_time = unsent_times_[directory_id];
  latest_time = std::max(latest_time, timestamp);
}

Task<> DirectoryTimeReporter::send_changes(std::multimap<Slot, pb::DirectoryTime> times) {
  context_.router.observe_clock(context_.state.get_clock());
  const auto add_time = [](pb::SetRequest& request, const pb::DirectoryTime& time) {
    *request.mutable_touch_directories()->add_times() = time;
  };
  if (co_await context_.router.call_item_owners(times, {}, add_time)) co_return;
  for (const auto& [slot, time] : times) queue_change(time.directory_id(), time.timestamp());
  start_pending_report();
}

}  // namespace shoal
