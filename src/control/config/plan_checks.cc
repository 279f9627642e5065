#include "control/config/plan_checks.h"

#include <fmt/ranges.h>

#include "base/runtime/async.h"
#include "routing/node_call.h"

namespace shoal {
namespace {

constexpr Duration kProbeTimeout = 500ms;
// Two heartbeat intervals. A server that has been silent for this long, and does not answer, has stopped.
constexpr Duration kMaxRunningSilence = 2s;

std::string encode_operation(pb::ConfigRequest request) {
  request.clear_expected_version();
  request.clear_request_id();
  request.clear_dry_run();
  if (request.has_revive_set()) request.mutable_revive_set()->clear_accepts_data_loss();
  return request.SerializeAsString();
}

std::string format_servers(const pb::ChangePlan& plan) {
  std::string text;
  for (const pb::SetRecord& set : plan.sets()) {
    std::vector<std::string_view> names;
    for (const pb::RaftMember& member : set.members()) names.emplace_back(member.name());
    text += fmt::format("set_{}=[{}] ", set.id(), fmt::join(names, ","));
  }
  return fmt::format("{}spares=[{}]", text, fmt::join(plan.spare_names(), ","));
}

}  // namespace

Task<std::set<std::string>> fetch_reserved_spares(Transport& transport, const ServerMonitor& monitor,
                                                  const pb::ConfigRequest& request) {
  std::set<std::string> names;
  if (!request.has_add_servers() && !request.has_replace_server() && !request.has_remove_server())
    co_return names;
  // A server that does not answer is asked again, until it counts as stopped or has sent another heartbeat.
  for (std::optional<MonotonicTime> first_failure_time;;) {
    std::vector<std::string> asked_names;
    std::vector<Address> addresses;
    for (const auto& [name, server] : monitor.get_configuration().get_servers()) {
      if (!monitor.is_unassigned(server)) continue;
      asked_names.push_back(name);
      addresses.push_back(server.address());
    }
    const auto nodes = co_await fetch_node_statuses(transport, std::move(addresses), kProbeTimeout);
    bool is_complete = true;
    names.clear();
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const std::string& name = asked_names[index];
      if (!nodes[index] && monitor.get_silence(name) >= kMaxRunningSilence) continue;
      if (!nodes[index] || nodes[index]->stop_reservation_ms() > 0) names.insert(name);
      if (nodes[index] || monitor.find_heartbeat(name) == nullptr) continue;
      is_complete &= first_failure_time && monitor.get_reports().at(name).received_at > *first_failure_time;
    }
    if (is_complete) co_return names;
    if (!first_failure_time) first_failure_time = transport.get_loop().now();
    co_await sleep_for(transport.get_loop(), kProbeTimeout);
  }
}

Status check_no_reserved_member(const pb::ChangePlan& plan, const std::set<std::string>& reserved_names) {
  for (const pb::SetRecord& set : plan.sets()) {
    for (const pb::RaftMember& member : set.members()) {
      if (!reserved_names.contains(member.name())) continue;
      return make_error(ErrorCode::kNotPermitted,
                        "server {} would join set {}, but is reserved by safe-to-stop or does not answer: "
                        "wait for its restart, or cancel the reservation",
                        member.name(), set.id());
    }
  }
  return {};
}

pb::DryRunPlan describe_dry_run(std::uint64_t version, const pb::ConfigRequest& request,
                                const pb::ChangePlan& plan) {
  pb::DryRunPlan dry_run;
  dry_run.set_version(version);
  dry_run.set_operation(encode_operation(request));
  dry_run.set_servers(format_servers(plan));
  return dry_run;
}

Status check_dry_run_plan(const pb::DryRunPlanList& dry_runs, const pb::ConfigRequest& request,
                          const pb::ChangePlan& plan) {
  const auto expected =
      std::ranges::find(dry_runs.plans(), encode_operation(request), &pb::DryRunPlan::operation);
  if (expected == dry_runs.plans().end() || !request.has_expected_version() ||
      request.expected_version() != expected->version() || expected->servers() == format_servers(plan))
    return {};
  return make_error(ErrorCode::kConflict, "the plan has changed since the dry run, from {} to {}",
                    expected->servers(), format_servers(plan));
}

}  // namespace shoal
