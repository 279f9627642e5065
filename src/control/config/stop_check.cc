#include "control/config/stop_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/common/escape.h"

namespace shoal {
namespace {

bool keeps_majority(const pb::ReplicaStatus& leader, const std::set<std::string>& stopped_names) {
  const auto voter_count = std::ranges::count_if(leader.members(), &pb::MemberStatus::is_voter);
  const auto remaining_count = std::ranges::count_if(leader.members(), [&](const pb::MemberStatus& member) {
    return is_working_voter(member) && !stopped_names.contains(member.member().name());
  });
  return remaining_count > voter_count / 2;
}

bool has_unknown_membership(const ServerMonitor& monitor, const std::string& name) {
  const Configuration& configuration = monitor.get_configuration();
  if (configuration.get_volume().is_reconciling()) return configuration.find_server(name) != nullptr;
  const auto report = monitor.get_reports().find(name);
  if (report == monitor.get_reports().end()) return false;
  const SetId set_id = report->second.heartbeat.replica().group_id();
  return set_id != kNoSet && configuration.find_set(set_id) == nullptr;
}

}  // namespace

Status check_set_survives(const ServerMonitor& monitor, SetId set_id,
                          const std::set<std::string>& stopped_names) {
  const pb::Heartbeat* leader = monitor.find_leader(set_id);
  if (leader == nullptr) return make_error(ErrorCode::kNotPermitted, "set {} has no leader", set_id);
  if (keeps_majority(leader->replica(), stopped_names)) return {};
  return make_error(ErrorCode::kNotPermitted, "set {} would lose its majority", set_id);
}

Status check_stop(const ServerMonitor& monitor, const pb::ReplicaStatus& config_leader,
                  const std::set<std::string>& stopped_names) {
  const Configuration& configuration = monitor.get_configuration();
  for (const std::string& name : stopped_names) {
    const auto has_name = [&](const pb::MemberStatus& member) { return member.member().name() == name; };
    if (configuration.find_server(name) == nullptr &&
        std::ranges::none_of(config_leader.members(), has_name)) {
      return make_error(ErrorCode::kNotFound,
                        "{} is neither a storage server's name nor a configuration server's address",
                        escape_name(name.substr(0, kMaxNameLength)));
    }
  }
  std::vector<std::string> reasons;
  if (!keeps_majority(config_leader, stopped_names)) {
    reasons.emplace_back("the configuration store would lose its majority");
  }
  for (const std::string& name : stopped_names) {
    if (has_unknown_membership(monitor, name)) {
      reasons.push_back(fmt::format(
          "the replica set of server {} is unknown until the configuration store has been restored", name));
    }
  }
  const auto is_stopped = [&](const pb::ServerEndpoint& server) {
    return stopped_names.contains(server.name());
  };
  for (const auto& [set_id, replica_set] : configuration.get_layout().get_sets()) {
    if (std::ranges::none_of(replica_set.servers(), is_stopped)) continue;
    const Status status = check_set_survives(monitor, set_id, stopped_names);
    if (!status) reasons.push_back(status.error().message);
  }
  if (reasons.empty()) return {};
  return make_error(ErrorCode::kNotPermitted, "{}", fmt::join(reasons, "; "));
}

}  // namespace shoal
