#include "server/directories/share_change_reporter.h"

#include "state/namespace/blockers.h"

namespace shoal {

void ShareChangeReporter::schedule_report(InodeId directory_id, const pb::SetResponse& response) {
  if (response.has_report_delay_ms())
    report_times_[directory_id] = context_.loop.now() + response.report_delay_ms() * 1ms;
}

void ShareChangeReporter::record_change(const pb::SetRequest& request) {
  for (const pb::Step* step : get_steps(request)) {
    const pb::EntryName* name = find_entry_name(*step);
    if (name == nullptr || !name->wide()) continue;
    const MonotonicTime* report_time = report_times_.find(name->directory_id());
    if (report_time == nullptr || context_.loop.now() < *report_time) continue;
    report_times_.erase(name->directory_id());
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
