#include "server/directories/share_change_reporter.h"

#include "state/namespace/blockers.h"
#include "state/namespace/wide_directories.h"

namespace shoal {

void ShareChangeReporter::schedule_report(InodeId directory_id, const pb::SetResponse& response) {
  if (response.has_report_delay_ms())
    schedules_[directory_id] = {context_.loop.now() + response.report_delay_ms() * 1ms,
                                context_.state.get_clock()};
}

void ShareChangeReporter::record_change(const pb::SetRequest& request) {
  for (const pb::Step* step : get_steps(request)) {
    const pb::EntryName* name = find_entry_name(*step);
    if (name == nullptr || !name->wide()) continue;
    const Schedule* schedule = schedules_.find(name->directory_id());
    if (schedule == nullptr || context_.loop.now() < schedule->report_time) continue;
    // A prepared step may yet be aborted.
    const Result<pb::Decision> change = get_last_share_change(context_.state, name->directory_id());
    if (!change || change->timestamp() <= schedule->scheduled_at) continue;
    schedules_.erase(name->directory_id());
    tasks_.spawn(send_report(name->directory_id()));
  }
}

Task<> ShareChangeReporter::send_report(InodeId directory_id) {
  pb::SetRequest request;
  request.set_report_share_change(directory_id);
  const SetReply reply = co_await context_.router.call_slot(get_slot(directory_id), std::move(request));
  schedule_report(directory_id, reply.response);
}

}  // namespace shoal
