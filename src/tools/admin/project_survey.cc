#include "tools/admin/project_survey.h"

#include "base/runtime/async.h"

namespace shoal {
namespace {

Task<ProjectSurvey> ask_sets(Router& router, const pb::SetRequest& request) {
  const std::vector<SetId> set_ids = router.get_layout().list_current_sets();
  std::vector<Task<SetReply>> calls;
  calls.reserve(set_ids.size());
  for (const SetId set_id : set_ids) calls.push_back(router.call_set(set_id, request));
  const std::vector<SetReply> replies = co_await await_all(router.get_loop(), std::move(calls));
  ProjectSurvey survey;
  SlotSet covered_slots;
  std::uint64_t slot_count = 0;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].get_status()) {
      if (replies[index].get_code() != ErrorCode::kNotFound) survey.silent_set_ids.push_back(set_ids[index]);
      continue;
    }
    const pb::ProjectUsageReport& report = replies[index].response.project_usage();
    covered_slots.add(SlotSet(report.slots()));
    slot_count += report.slot_count();
    survey.projects.insert(survey.projects.end(), report.projects().begin(), report.projects().end());
    survey.rows.insert(survey.rows.end(), report.rows().begin(), report.rows().end());
  }
  survey.is_complete = slot_count == kSlotCount && covered_slots.count_values() == kSlotCount;
  co_return survey;
}

}  // namespace

Task<ProjectSurvey> survey_projects(Router& router, pb::GetProjectUsage query) {
  pb::SetRequest request;
  *query.mutable_home_slots() = kAllSlots.to_slot_list();
  query.set_lists_projects(true);
  *request.mutable_get_project_usage() = std::move(query);
  EventLoop& loop = router.get_loop();
  const MonotonicTime deadline = loop.now() + router.get_request_timeout();
  for (Backoff backoff(loop, 5ms, 100ms);; co_await backoff.wait()) {
    ProjectSurvey survey = co_await ask_sets(router, request);
    if (survey.is_complete || loop.now() >= deadline) co_return survey;
  }
}

}  // namespace shoal
