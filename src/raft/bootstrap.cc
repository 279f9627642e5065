#include "raft/bootstrap.h"

#include <set>

#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr Duration kProbeTimeout = 1s;

// No member has id 0, so the reply carries only the identity of the disk at `address`. Fails with
// kExists for a member of a group, and with kNotPermitted for a former member or a storage server.
Task<Result<pb::RaftMember>> identify_empty_disk(Node& node, Address address) {
  pb::RaftMember member;
  member.set_name(address);
  member.set_address(address);
  SHOAL_CO_ASSIGN(const Packet reply,
                  co_await node.messenger.call_address(member, Channel::kHeartbeat, {}, kProbeTimeout));
  if (!reply.envelope.joins_by_address())
    co_return Error{ErrorCode::kNotPermitted, address + " is a storage server"};
  if (reply.envelope.group_id() != 0) co_return ErrorCode::kExists;
  if (reply.envelope.has_failure())
    co_return Error{
        ErrorCode::kNotPermitted,
        address + " was removed from an existing group, and its data directory has not been emptied"};
  member.set_id(reply.envelope.sender_id());
  co_return member;
}

}  // namespace

Status bootstrap_group(Node& node, std::uint64_t group_id,
                       const std::vector<pb::RaftMember>& initial_members) {
  if (group_id != 0 && group_id == node.get_group_id()) return {};
  SHOAL_TRY(validate_members(initial_members));
  if (group_id == 0 || node.get_group_id() != 0 || find_member(initial_members, node.get_id()) == nullptr) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "not an initial member with an empty disk: group_id={} member_id={:x} current_group_id={}", group_id,
        node.get_id(), node.get_group_id());
  }
  wire::Metadata& metadata = node.metadata.edit();
  metadata.set_group_id(group_id);
  wire::Membership& membership = *metadata.mutable_initial_membership();
  membership.mutable_voters()->Assign(initial_members.begin(), initial_members.end());
  *membership.mutable_desired_members() = membership.voters();
  node.metadata.save();
  node.memberships.reset(membership);
  node.loop.get_logger().info("raft: bootstrapped a group: group_id={} voter_count={}", group_id,
                              initial_members.size());
  node.election.campaign_soon();
  node.notify_status_change();
  return {};
}

Task<> bootstrap_group_by_addresses(Node& node, std::vector<Address> addresses, Address own_address) {
  std::ranges::sort(addresses);
  if (addresses.empty() || addresses.front() != own_address) co_return;
  std::set<std::string> logged_refusals;
  for (Backoff backoff(node.loop, 20ms, 500ms); node.get_group_id() == 0; co_await backoff.wait()) {
    std::vector<Task<Result<pb::RaftMember>>> probes;
    probes.reserve(addresses.size());
    for (const Address& address : addresses) probes.push_back(identify_empty_disk(node, address));
    std::vector<pb::RaftMember> initial_members;
    for (const Result<pb::RaftMember>& initial_member : co_await await_all(node.loop, std::move(probes))) {
      if (initial_member.code() == ErrorCode::kExists) co_return;
      if (initial_member.code() == ErrorCode::kNotPermitted &&
          logged_refusals.insert(initial_member.error().message).second) {
        node.loop.get_logger().warn("raft: {}, so no new group forms", initial_member.error().message);
      }
      if (initial_member) initial_members.push_back(*initial_member);
    }
    if (initial_members.size() != addresses.size() || node.get_group_id() != 0) continue;
    if (const Status status = bootstrap_group(node, node.loop.generate_random() | 1U, initial_members);
        !status) {
      node.fail(status.error());
    }
    co_return;
  }
}

}  // namespace shoal::raft
