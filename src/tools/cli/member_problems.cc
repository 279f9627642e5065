#include "tools/cli/member_problems.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/member_status.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxRowCount = 12;

std::string get_problem_reason(const pb::MemberStatus& member) {
  if (!member.divergence().empty()) return member.divergence();
  return member.is_rolled_back() ? "its disk is old, copied or damaged"
                                 : "it has restarted without proof that its disk is current";
}

bool is_unproven(const pb::MemberStatus& member) {
  return member.is_unproven() && member.divergence().empty();
}

void describe_group(const std::string& group_name, const MemberStatuses& members, bool has_leader,
                    std::vector<TableRow>& rows) {
  std::vector<std::string> causes;
  for (const pb::MemberStatus& member : members) {
    if (get_problem_name(member).empty()) continue;
    std::string cause = fmt::format("{}: {}", member.member().name(), get_problem_reason(member));
    if (member.divergence().empty()) {
      causes.push_back(std::move(cause));
    } else {
      rows.push_back({"Diverged:", fmt::format("{}, {}", group_name, cause)});
    }
  }
  if (has_leader || causes.empty()) return;
  rows.push_back(
      {"Waiting:", fmt::format("{} needs all its members{}. {}", group_name,
                               std::ranges::any_of(members, is_unproven) ? ", or `shoal confirm-disks`" : "",
                               fmt::join(causes, "; "))});
}

void describe_slow_members(const MemberStatuses& members, std::vector<std::string>& descriptions) {
  for (const pb::MemberStatus& member : members) {
    if (member.slow_cause() == pb::SLOW_CAUSE_NONE) continue;
    descriptions.push_back(
        fmt::format("{} ({})", member.member().name(), get_slow_cause_name(member.slow_cause())));
  }
}

}  // namespace

std::string get_problem_name(const pb::MemberStatus& member) {
  if (!member.divergence().empty()) return "diverged";
  if (member.is_rolled_back()) return "rolled-back";
  return member.is_unproven() ? "unproven" : "";
}

Json get_problems_json(const MemberStatuses& members) {
  Json problems = Json::array();
  for (const pb::MemberStatus& member : members) {
    if (const std::string name = get_problem_name(member); !name.empty())
      problems.push_back(
          {{"server", member.member().name()}, {"problem", name}, {"reason", get_problem_reason(member)}});
    if (member.slow_cause() != pb::SLOW_CAUSE_NONE) {
      problems.push_back({{"server", member.member().name()},
                          {"problem", "slow"},
                          {"reason", get_slow_cause_name(member.slow_cause())}});
    }
  }
  return problems;
}

std::vector<TableRow> describe_member_problems(const pb::ClusterStatus& status) {
  std::vector<TableRow> rows;
  std::vector<std::string> slow_members;
  describe_slow_members(status.config_members(), slow_members);
  for (const pb::SetStatus& set : status.sets()) describe_slow_members(set.members(), slow_members);
  if (!slow_members.empty()) rows.push_back({"Slow:", format_short_list(slow_members)});
  describe_group("the configuration store", status.config_members(), status.has_config_replica(), rows);
  for (const pb::SetStatus& set : status.sets()) {
    describe_group(fmt::format("set {}", set.id()), set.members(), !set.leader_name().empty(), rows);
    if (set.is_disputed())
      rows.push_back({"Disputed:", fmt::format("the replicas of set {} differ, and no two agree", set.id())});
  }
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.role() == pb::ReplicaStatus::DIVERGED && server.state() != pb::ServerStatus::MEMBER) {
      rows.push_back({"Diverged:", fmt::format("{} was replaced in set {}, and keeps its data",
                                               server.server().name(), server.set_id())});
    }
  }
  if (const std::size_t row_count = rows.size(); row_count > kMaxRowCount) {
    rows.resize(kMaxRowCount);
    rows.push_back({"", fmt::format("and {} more; --json lists all", row_count - kMaxRowCount)});
  }
  return rows;
}

}  // namespace shoal
