#include "control/config/store_membership.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/common/escape.h"
#include "base/runtime/async.h"
#include "control/config/server_monitor.h"
#include "routing/node_call.h"
#include "rpc/address.h"

namespace shoal {
namespace {

constexpr std::size_t kMinMemberCount = 3;
constexpr std::size_t kMaxMemberCount = 7;
constexpr Duration kProbeTimeout = 1500ms;
constexpr Duration kLogProbeTimeout = 3s;
constexpr Duration kLogPollInterval = 20ms;
constexpr Duration kSettingsPollInterval = 2s;
constexpr std::string_view kForeignStoreMessage =
    "belongs to another configuration store. Start it with an empty data_directory, and with a current "
    "member in config_servers";

std::vector<Address> list_addresses(const DesiredMembers& desired) {
  std::vector<Address> addresses;
  addresses.reserve(desired.members.size());
  for (const pb::RaftMember& member : desired.members) addresses.push_back(member.address());
  return addresses;
}

Status validate_addresses(const std::vector<Address>& addresses, std::size_t current_count) {
  if (addresses.size() < std::min(current_count, kMinMemberCount)) {
    return make_error(ErrorCode::kNotPermitted,
                      "the configuration store would be left with {} of the {} members that it needs to "
                      "survive the loss of one: add a server first, or use `shoal move-config-server`",
                      addresses.size(), kMinMemberCount);
  }
  if (addresses.size() > kMaxMemberCount)
    return make_error(ErrorCode::kNotPermitted, "the configuration store has at most {} members",
                      kMaxMemberCount);
  for (const Address& address : addresses) {
    SHOAL_TRY(parse_address(address));
    if (std::ranges::count(addresses, address) > 1)
      return make_error(ErrorCode::kInvalidArgument, "addresses repeats {}", escape_name(address));
  }
  return {};
}

Result<pb::RaftMember> make_new_member(const Address& address, const Result<pb::NodeStatus>& node,
                                       std::uint64_t group_id) {
  const auto make_refusal = [&address](std::string_view reason) {
    return make_error(ErrorCode::kNotPermitted, "cannot add {}: {}", escape_name(address), reason);
  };
  if (!node) {
    return make_refusal(
        fmt::format("it does not answer the configuration leader ({}). Start `shoal config-server` there",
                    node.error().to_string()));
  }
  if (!node->is_config_server()) return make_refusal("it is storage server " + escape_name(node->name()));
  if (node->name() != address) return make_refusal("it advertises the address " + escape_name(node->name()));
  if (node->replica().group_id() == group_id)
    return make_refusal("it has the data of a former member. Start it with an empty data_directory");
  if (node->replica().group_id() != 0) return make_refusal(fmt::format("it {}", kForeignStoreMessage));
  pb::RaftMember member;
  member.set_id(node->replica().member_id());
  member.set_name(address);
  member.set_address(address);
  return member;
}

// Prefers the desired member, since an address has two while one disk replaces another. Returns null if the
// log has none at `address`.
const pb::RaftMember* find_logged_member(const DesiredMembers& desired, const pb::ReplicaStatus& leader,
                                         const Address& address) {
  for (const pb::RaftMember& member : desired.members) {
    if (member.address() == address) return &member;
  }
  for (const pb::MemberStatus& member : leader.members()) {
    if (member.member().address() == address) return &member.member();
  }
  return nullptr;
}

bool has_hung_disk(const pb::NodeStatus& node) {
  return node.replica().diagnostics().sync_latency().hung_seconds() > 0;
}

// Returns an empty string if the server will count towards a majority. A voter needs the log up to
// `required_index`.
std::string_view describe_unavailability(const pb::RaftMember& member, const Result<pb::NodeStatus>& node,
                                         const pb::ReplicaStatus& leader, std::uint64_t required_index) {
  if (!node) return "does not answer";
  if (node->is_stopping()) return "is stopping";
  if (node->stop_reservation_ms() > 0) return "is reserved by safe-to-stop";
  if (has_hung_disk(*node)) return "has a disk that hangs";
  const pb::MemberStatus* status = find_member_status(leader, member.id());
  if (status == nullptr || !status->is_voter()) return "";
  if (!is_working_voter(*status)) return "has not rejoined";
  return status->match_index() < required_index ? "has not acknowledged its leader's log" : "";
}

// `nodes` has the order of `addresses`.
Result<std::vector<pb::RaftMember>> plan_members(const Replica& replica,
                                                 const std::vector<Address>& addresses,
                                                 const std::vector<Result<pb::NodeStatus>>& nodes,
                                                 std::uint64_t required_index) {
  const DesiredMembers desired = replica.get_desired_members();
  const pb::ReplicaStatus leader = replica.get_status();
  std::vector<pb::RaftMember> members;
  std::vector<std::string> reasons;
  std::vector<std::size_t> available_indexes;
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    pb::RaftMember& member = members.emplace_back();
    if (const pb::RaftMember* logged_member = find_logged_member(desired, leader, addresses[index])) {
      member = *logged_member;
    } else {
      SHOAL_ASSIGN(member, make_new_member(addresses[index], nodes[index], leader.group_id()));
    }
    const auto has_link = [&](std::size_t peer_index) {
      return can_reach_address(*nodes[index], addresses[peer_index]) &&
             can_reach_address(*nodes[peer_index], addresses[index]);
    };
    std::string_view reason = describe_unavailability(member, nodes[index], leader, required_index);
    if (reason.empty() && !std::ranges::all_of(available_indexes, has_link))
      reason = "has no working link to another member";
    if (reason.empty()) {
      available_indexes.push_back(index);
    } else {
      reasons.push_back(fmt::format("{} {}", member.address(), reason));
    }
  }
  if (2 * reasons.size() < members.size()) return members;
  return make_error(ErrorCode::kNotPermitted, "the configuration store would lose its majority: {}",
                    fmt::join(reasons, "; "));
}

// Returns false if `addresses` are the desired members already.
Result<bool> needs_change(const DesiredMembers& desired, const pb::SetConfigServers& request) {
  if (std::ranges::is_permutation(list_addresses(desired), request.addresses())) return false;
  if (desired.version == request.base_version()) return true;
  return make_error(ErrorCode::kBusy, "another command has changed the configuration servers to {}",
                    fmt::join(list_addresses(desired), ", "));
}

}  // namespace

pb::ConfigMembership describe_config_membership(const Replica& replica, const Configuration& configuration) {
  const DesiredMembers desired = replica.get_desired_members();
  pb::ConfigMembership membership;
  for (const pb::RaftMember& member : desired.members) membership.add_addresses(member.address());
  membership.set_version(desired.version);
  membership.set_is_converged(desired.is_converged);
  membership.set_volume_id(configuration.get_volume().id());
  return membership;
}

StoreMembership::StoreMembership(Transport& transport, Replica& replica)
    : transport_(transport), replica_(replica) {
  tasks_.spawn(poll_settings_periodically());
}

Task<Status> StoreMembership::change_members(pb::SetConfigServers request, bool is_dry_run) {
  Result<bool> is_needed = needs_change(replica_.get_desired_members(), request);
  if (!is_needed || !*is_needed) co_return to_status(is_needed);
  const std::vector<Address> addresses(request.addresses().begin(), request.addresses().end());
  SHOAL_CO_TRY(validate_addresses(addresses, replica_.get_desired_members().members.size()));
  const auto nodes = co_await probe_node_links(transport_, addresses, kProbeTimeout);
  // A member answers even if its disk is full or has just begun to hang, so it must also store a new entry.
  std::uint64_t required_index = 0;
  if (plan_members(replica_, addresses, nodes, required_index)) {
    required_index = replica_.get_status().last_index() + 1;
    static_cast<void>(replica_.propose_empty_entry());
    EventLoop& loop = transport_.get_loop();
    const MonotonicTime deadline = loop.now() + kLogProbeTimeout;
    while (!plan_members(replica_, addresses, nodes, required_index) && loop.now() < deadline)
      co_await sleep_for(loop, kLogPollInterval);
  }
  // Another request may have been faster.
  is_needed = needs_change(replica_.get_desired_members(), request);
  if (!is_needed || !*is_needed) co_return to_status(is_needed);
  SHOAL_CO_ASSIGN(const std::vector<pb::RaftMember> members,
                  plan_members(replica_, addresses, nodes, required_index));
  if (is_dry_run) co_return {};
  SHOAL_CO_TRY(replica_.propose_desired_members(members));
  transport_.get_loop().get_logger().info("changing the configuration servers to {}",
                                          fmt::join(addresses, ","));
  co_return {};
}

void StoreMembership::add_warnings(pb::ClusterStatus& status) const {
  const DesiredMembers desired = replica_.get_desired_members();
  const std::vector<Address> addresses = list_addresses(desired);
  if (!desired.is_converged) {
    status.add_warnings(
        fmt::format("the configuration servers are being changed to {}", fmt::join(addresses, ", ")));
  }
  for (const Address& address : foreign_addresses_)
    status.add_warnings(
        fmt::format("{} {}. Stop that store's other members first", address, kForeignStoreMessage));
  std::vector<Address> differing_addresses;
  for (const Address& address : addresses) {
    if (const auto hung = hung_diagnostics_.find(address); hung != hung_diagnostics_.end())
      (*status.mutable_config_diagnostics())[address] = hung->second;
    const auto configured = configured_addresses_.find(address);
    if (configured != configured_addresses_.end() &&
        !std::ranges::is_permutation(configured->second, addresses))
      differing_addresses.push_back(address);
  }
  if (differing_addresses.empty()) return;
  status.add_warnings(fmt::format(
      "config_servers on {} differs from the store's members ({}). Correct it, or change the members with "
      "`shoal add-config-server`, `remove-config-server` or `move-config-server`",
      fmt::join(differing_addresses, ", "), fmt::join(addresses, ", ")));
}

Task<> StoreMembership::poll_settings_periodically() {
  while (true) {
    const std::vector<Address> addresses = list_addresses(replica_.get_desired_members());
    const auto nodes = co_await fetch_node_statuses(transport_, addresses, kProbeTimeout);
    configured_addresses_.clear();
    foreign_addresses_.clear();
    const std::uint64_t own_group_id = replica_.get_status().group_id();
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      if (!nodes[index]) continue;
      hung_diagnostics_.erase(addresses[index]);
      if (has_hung_disk(*nodes[index]))
        hung_diagnostics_.emplace(addresses[index], nodes[index]->replica().diagnostics());
      const std::uint64_t group_id = nodes[index]->replica().group_id();
      if (nodes[index]->is_config_server() && group_id != 0 && group_id != own_group_id)
        foreign_addresses_.push_back(addresses[index]);
      const auto& configured = nodes[index]->configured_addresses();
      configured_addresses_[addresses[index]].assign(configured.begin(), configured.end());
    }
    co_await sleep_for(transport_.get_loop(), kSettingsPollInterval);
  }
}

}  // namespace shoal
