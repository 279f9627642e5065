// Returns the usage of projects in this set's slots, from memory.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/projects/project_records.h"

namespace shoal {
namespace {

// The client of a transaction resolves it after its call has returned, and the log defers that. Writes wait
// for a home's poll, so it has this shorter timeout than a listing.
constexpr Duration kPollResolutionTimeout = 400ms;

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return validate_slot_list(request.get_project_usage().home_slots());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  if (request.get_project_usage().lists_projects()) reads.add_prefix(make_key(Table::kProject));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  const pb::GetProjectUsage& query = request.get_project_usage();
  const SlotSet home_slots(query.home_slots());
  const auto is_selected = [&](ProjectId project_id) {
    return home_slots.contains(get_slot(project_id)) &&
           (query.project_id() == kNoProject || query.project_id() == project_id);
  };
  pb::ProjectUsageReport& report = *context.response.mutable_project_usage();
  report = make_empty_report(context.state);
  for (const auto& [project_id, sums] : context.state.project_usage.get_sums()) {
    if (!is_selected(project_id) || sums.by_owner.empty()) continue;
    if (!query.is_by_owner()) {
      *report.add_rows() = make_usage_row(project_id, sums.total);
      continue;
    }
    for (const auto& [owner, usage] : sums.by_owner)
      *report.add_rows() = make_usage_row(project_id, usage, owner);
  }
  if (!query.lists_projects()) return {};
  *report.mutable_slots() = context.state.get_owned_slots().to_slot_list();
  SHOAL_ASSIGN(std::vector<pb::Project> projects, list_projects(context.state));
  for (pb::Project& project : projects) {
    if (is_selected(project.project_id())) *report.add_projects() = std::move(project);
  }
  return {};
}

// Counts the intents that were prepared by `timestamp` and whose resolution may change the usage of a
// project, and starts the recovery of the overdue ones.
std::size_t check_pending_changes(SetLeader& leader, Timestamp timestamp) {
  std::size_t intent_count = 0;
  for (const auto& [key, intent] : leader.context.state.transactions.get_intents()) {
    const pb::Step& step = intent.step();
    if (intent.prepared_at() <= timestamp &&
        (step.has_create_inode() || step.has_remove_directory() || step.has_drop_link())) {
      leader.gate.check_grace_period(intent.transaction());
      ++intent_count;
    }
  }
  return intent_count;
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const pb::GetProjectUsage& query = call.request.get_project_usage();
  if (query.expires_statuses()) leader.project_reporter.expire_status(query.project_id());
  LeaderContext& context = leader.context;
  const Timestamp arrival_clock = context.state.get_clock();
  const MonotonicTime deadline =
      context.loop.now() + (query.lists_projects() ? kMaxQueueWait : kPollResolutionTimeout);
  while (context.loop.now() < deadline && check_pending_changes(leader, arrival_clock) != 0)
    co_await sleep_for(context.loop, 5ms);
  const bool is_exact = check_pending_changes(leader, arrival_clock) == 0;
  SHOAL_CO_TRY(co_await serve_read(leader, call));
  call.reply.response.mutable_project_usage()->set_removal_delay_ms(
      leader.project_reporter.get_removal_delay() / 1ms);
  // A survey that lacks slots is repeated, and reported as incomplete in the end.
  if (!is_exact) call.reply.response.mutable_project_usage()->clear_slots();
  co_return {};
}

}  // namespace

constinit const Operation kGetProjectUsageOperation{
    .operation_case = pb::SetRequest::kGetProjectUsage,
    .roles = kAdministratorRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
