#include "tools/admin/disk_confirmation.h"

#include <algorithm>
#include <set>

#include "tools/admin/admin_client.h"

namespace shoal {
namespace {

constexpr Duration kCallTimeout = 3s;

using RunningMembers = std::vector<RunningMember>;

bool is_in_service(const pb::ReplicaStatus& replica) {
  return replica.role() == pb::ReplicaStatus::LEADER || replica.role() == pb::ReplicaStatus::FOLLOWER ||
         replica.role() == pb::ReplicaStatus::CANDIDATE || replica.role() == pb::ReplicaStatus::LEARNER;
}

bool is_listed(const RunningMembers& members, std::uint64_t member_id) {
  return std::ranges::any_of(members, [&](const RunningMember& member) {
    return std::ranges::any_of(member.replica.members(), [&](const pb::MemberStatus& listed) {
      return listed.member().id() == member_id;
    });
  });
}

bool is_waiting(const RunningMembers& members) {
  return std::ranges::none_of(members, [](const auto& member) { return member.replica.has_leader(); }) &&
         std::ranges::any_of(members, [](const auto& member) {
           return member.replica.is_unproven() || member.replica.is_rolled_back() ||
                  member.replica.may_lack_committed_entries();
         });
}

RunningMembers::const_iterator find_most_recent(const RunningMembers& members) {
  return std::ranges::max_element(members, {}, [](const RunningMember& member) {
    return std::pair(member.replica.last_term(), member.replica.last_index());
  });
}

RunningMembers::const_iterator find_running(const RunningMembers& members, const pb::MemberStatus& voter) {
  return std::ranges::find(members, voter.member().id(),
                           [](const RunningMember& member) { return member.replica.member_id(); });
}

std::vector<std::string> list_absent_voters(const RunningMembers& members) {
  std::vector<std::string> names;
  for (const pb::MemberStatus& voter : find_most_recent(members)->replica.members()) {
    if (voter.is_voter() && find_running(members, voter) == members.end())
      names.push_back(voter.member().name());
  }
  return names;
}

bool has_torn_frame(const RunningMember& member) { return member.replica.torn_last_index() != 0; }

// True if all voters answer, and their election may drop entries of an invalid last frame.
bool waits_for_torn_frames(const RunningMembers& members) {
  const auto may_have_lost_entries = [](const RunningMember& member) {
    return has_torn_frame(member) || member.replica.is_rolled_back();
  };
  const auto voter_count =
      std::ranges::count_if(find_most_recent(members)->replica.members(), &pb::MemberStatus::is_voter);
  return voter_count > 0 && list_absent_voters(members).empty() &&
         std::ranges::any_of(members, has_torn_frame) &&
         2 * std::ranges::count_if(members, may_have_lost_entries) >= voter_count;
}

Status check_confirmation(const RunningMembers& members, const std::set<std::uint64_t>& live_member_ids) {
  const auto most_recent = find_most_recent(members);
  if (most_recent->replica.may_lack_committed_entries())
    return Error{ErrorCode::kNotPermitted, "every running member's log may lack confirmed changes"};
  if (waits_for_torn_frames(members)) return {};
  int voter_count = 0;
  int running_count = 0;
  std::set<std::uint64_t> intact_ids;
  for (const pb::MemberStatus& voter : most_recent->replica.members()) {
    if (!voter.is_voter()) continue;
    ++voter_count;
    const auto running = find_running(members, voter);
    if (running != members.end() || live_member_ids.contains(voter.member().id())) ++running_count;
    if (running != members.end() && !running->replica.is_rolled_back())
      intact_ids.insert(voter.member().id());
  }
  if (running_count == voter_count && voter_count > 0)
    return Error{ErrorCode::kNotPermitted,
                 "all its members run, and compare their logs once they reach each other"};
  // While one voter replaces another, a quorum is a majority without each of them. Otherwise both ids are 0.
  const auto has_majority_without = [&](std::uint64_t member_id) {
    return 2 * std::ranges::count_if(intact_ids, [&](std::uint64_t id) { return id != member_id; }) >
           voter_count - (member_id == 0 ? 0 : 1);
  };
  if (has_majority_without(most_recent->replica.incoming_id()) &&
      has_majority_without(most_recent->replica.outgoing_id()))
    return {};
  return make_error(ErrorCode::kNotPermitted,
                    "only {} of its {} voters run with a disk that is not known to be old or damaged",
                    intact_ids.size(), voter_count);
}

Task<Status> confirm_members(Transport& transport, const RunningMembers& members,
                             std::vector<std::string>& confirmed_names) {
  // Confirmed disks could elect a leader without the most recent log.
  const bool covers_only_frames = waits_for_torn_frames(members);
  for (const RunningMember& member : members) {
    if (!(covers_only_frames ? has_torn_frame(member) : member.replica.is_unproven())) continue;
    pb::NodeRequest request;
    if (covers_only_frames) {
      request.set_accept_torn_frame(member.replica.member_id());
    } else {
      request.set_confirm_disk(member.replica.member_id());
    }
    SHOAL_CO_TRY(co_await call_node(transport, member.address, request, kCallTimeout));
    confirmed_names.push_back(member.name);
  }
  co_return {};
}

}  // namespace

Task<std::vector<WaitingGroup>> confirm_waiting_disks(Transport& transport, std::vector<Address> addresses,
                                                      ConfirmationOptions options) {
  const auto nodes = co_await fetch_node_statuses(transport, addresses, kCallTimeout);
  // A server that answers may be out of service, or have another disk.
  std::set<std::uint64_t> live_member_ids;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!nodes[index] && options.live_member_ids.contains(addresses[index]))
      live_member_ids.insert(options.live_member_ids.at(addresses[index]));
  }
  std::map<std::uint64_t, RunningMembers> members_by_group;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (const Result<pb::NodeStatus>& node = nodes[index]; node && is_in_service(node->replica()))
      members_by_group[node->replica().group_id()].push_back(
          {addresses[index], node->name(), node->replica()});
  }
  // An initial member that no leader has reached does not know its group.
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const Result<pb::NodeStatus>& node = nodes[index];
    if (!node || node->replica().role() != pb::ReplicaStatus::UNASSIGNED) continue;
    for (auto& [group_id, members] : members_by_group) {
      if (is_listed(members, node->replica().member_id()))
        members.push_back({addresses[index], node->name(), node->replica()});
    }
  }
  std::vector<WaitingGroup> groups;
  for (const std::uint64_t group_id : options.group_ids) {
    if (group_id == kAnyGroupId ? !members_by_group.empty() : members_by_group.contains(group_id)) continue;
    groups.push_back(
        {.group_id = group_id,
         .status = Error{ErrorCode::kUnavailable, "no member answers: start them, and repeat the command"}});
  }
  for (const auto& [group_id, members] : members_by_group) {
    if (!is_waiting(members)) continue;
    WaitingGroup& group = groups.emplace_back(
        WaitingGroup{.group_id = group_id, .members = members, .absent_names = list_absent_voters(members)});
    group.status = check_confirmation(members, live_member_ids);
    if (group.status && options.accepts_data_loss(group_id))
      group.status = co_await confirm_members(transport, members, group.confirmed_names);
  }
  co_return groups;
}

}  // namespace shoal
