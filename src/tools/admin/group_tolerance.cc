#include "tools/admin/group_tolerance.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/common/escape.h"
#include "base/common/units.h"
#include "routing/node_call.h"

namespace shoal {
namespace {

std::int64_t to_seconds(std::uint64_t duration_ms) {
  return std::chrono::ceil<std::chrono::seconds>(duration_ms * 1ms).count();
}

std::uint64_t get_peer_reservation_ms(const std::string& name, const std::vector<ProbedMember>& members) {
  std::uint64_t remaining_ms = 0;
  for (const ProbedMember& peer : members) {
    if (peer.node && peer.node->peer_stop_reservation_ms().contains(name))
      remaining_ms = std::max(remaining_ms, peer.node->peer_stop_reservation_ms().at(name));
  }
  return remaining_ms;
}

// Returns an empty string if the member is available.
std::string describe_unavailability(const ProbedMember& probed, const std::vector<ProbedMember>& members,
                                    const std::set<std::string>& stopped_names) {
  if (stopped_names.contains(probed.member.name())) return "would be stopped";
  if (!probed.node) return "does not answer";
  const pb::ReplicaStatus& replica = probed.node->replica();
  if (replica.member_id() != probed.member.id()) return "has lost its data";
  if (probed.node->name() != probed.member.name()) return "answers as " + escape_name(probed.node->name());
  if (probed.node->is_stopping()) return "is stopping";
  if (const std::uint64_t remaining_ms = probed.node->stop_reservation_ms(); remaining_ms > 0) {
    return fmt::format("is reserved by safe-to-stop until it restarts, or for {} s",
                       to_seconds(remaining_ms));
  }
  if (const std::uint64_t remaining_ms = get_peer_reservation_ms(probed.member.name(), members);
      remaining_ms > 0)
    return fmt::format("is reserved by safe-to-stop until --cancel, or for {} s", to_seconds(remaining_ms));
  if (!probed.is_voter) return "";
  if (replica.is_rebuilding()) return "is being rebuilt";
  if (replica.is_rejoining()) return "has not rejoined";
  if (probed.is_log_stalled) return "has not acknowledged its leader's log";
  const bool is_working =
      replica.role() == pb::ReplicaStatus::LEADER || replica.role() == pb::ReplicaStatus::FOLLOWER;
  return is_working ? "" : "follows no leader";
}

// Returns an empty string if `probed` and each of `peers` reach each other.
std::string describe_failed_link(const ProbedMember& probed, const std::vector<const ProbedMember*>& peers) {
  for (const ProbedMember* peer : peers) {
    if (!can_reach_address(*probed.node, peer->member.address()) ||
        !can_reach_address(*peer->node, probed.member.address()))
      return "has no working link to " + peer->member.name();
  }
  return "";
}

}  // namespace

Status check_group_tolerance(std::string_view group_name, const std::vector<ProbedMember>& members,
                             const std::set<std::string>& stopped_names) {
  std::vector<std::string> reasons;
  std::vector<const ProbedMember*> available_members;
  for (const ProbedMember& probed : members) {
    std::string reason = describe_unavailability(probed, members, stopped_names);
    if (reason.empty()) reason = describe_failed_link(probed, available_members);
    if (reason.empty()) {
      available_members.push_back(&probed);
    } else {
      reasons.push_back(fmt::format("{} {}", probed.member.name(), reason));
    }
  }
  const auto smallest_count = std::min(std::ranges::count_if(members, &ProbedMember::is_desired),
                                       std::ranges::count_if(members, &ProbedMember::is_voter));
  if (2 * std::ssize(reasons) < smallest_count) return {};
  return make_error(ErrorCode::kNotPermitted, "{} would lose its majority: {}", group_name,
                    fmt::join(reasons, "; "));
}

}  // namespace shoal
