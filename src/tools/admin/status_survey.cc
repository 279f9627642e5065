#include "tools/admin/status_survey.h"

#include <algorithm>
#include <span>

#include "protocol/member_status.h"
#include "routing/router.h"
#include "tools/admin/admin_client.h"

namespace shoal {
namespace {

// `nodes` has the order of the set's servers.
void add_set(const pb::ReplicaSet& replica_set, std::span<const Result<pb::NodeStatus>> nodes,
             pb::ClusterStatus& status) {
  pb::SetStatus& set = *status.add_sets();
  set.set_id(replica_set.id());
  std::uint64_t leader_term = 0;
  bool has_checksum_mismatch = false;
  for (int index = 0; index < replica_set.servers_size(); ++index) {
    const pb::ServerEndpoint& endpoint = replica_set.servers(index);
    const pb::ReplicaStatus replica = nodes[index] ? nodes[index]->replica() : pb::ReplicaStatus();
    pb::ServerStatus& server = *status.add_servers();
    server.mutable_server()->set_name(endpoint.name());
    server.mutable_server()->set_address(endpoint.address());
    server.set_state(pb::ServerStatus::MEMBER);
    server.set_set_id(replica_set.id());
    server.set_is_alive(static_cast<bool>(nodes[index]));
    server.set_role(replica.role());
    if (replica.has_diagnostics()) *server.mutable_diagnostics() = replica.diagnostics();
    pb::MemberStatus& member = *set.add_members();
    member.mutable_member()->set_name(endpoint.name());
    member.set_is_alive(replica.group_id() == replica_set.id());
    member.set_is_rejoining(replica.is_rejoining());
    add_own_report(replica, member);
    if (member.is_alive() && replica.role() == pb::ReplicaStatus::LEADER && replica.term() > leader_term) {
      leader_term = replica.term();
      set.set_leader_name(endpoint.name());
      set.set_is_disputed(replica.is_disputed());
      has_checksum_mismatch = replica.has_checksum_mismatch();
    }
  }
  if (set.leader_name().empty() || set.is_disputed()) return;
  const bool is_complete = std::ranges::all_of(set.members(), [](const pb::MemberStatus& member) {
    return member.is_alive() && !member.is_rejoining() && member.divergence().empty();
  });
  set.set_health(is_complete && !has_checksum_mismatch ? pb::SetStatus::HEALTHY : pb::SetStatus::DEGRADED);
}

}  // namespace

Task<Result<pb::ClusterStatus>> survey_servers(Transport& transport, std::vector<Address> seed_addresses,
                                               Duration timeout) {
  VolumeLayout layout;
  pb::ClusterStatus status;
  {
    Router router(transport, layout, {.seed_addresses = std::move(seed_addresses)});
    SHOAL_CO_ASSIGN(*status.mutable_usage(), co_await router.fetch_layout(timeout));
  }
  std::vector<Address> addresses;
  for (const auto& [set_id, replica_set] : layout.get_sets()) {
    for (const pb::ServerEndpoint& server : replica_set.servers()) addresses.push_back(server.address());
  }
  const auto nodes = co_await fetch_node_statuses(transport, std::move(addresses), timeout);
  std::map<SetId, SlotSet> slots_by_owner = layout.get_slot_map().group_by_owner(kAllSlots);
  status.set_config_version(layout.get_version());
  status.set_layout_version(layout.get_version());
  status.set_is_serving(true);
  for (const auto& [set_id, replica_set] : layout.get_sets()) {
    if (replica_set.servers().empty()) continue;
    add_set(replica_set, std::span(nodes).subspan(status.servers_size()), status);
    pb::SetStatus& set = *status.mutable_sets()->rbegin();
    set.set_slot_count(slots_by_owner[set_id].count_values());
    if (set.slot_count() > 0 && set.health() == pb::SetStatus::UNAVAILABLE) status.set_is_serving(false);
  }
  const auto is_witness = [](const pb::SetStatus& set) {
    return set.slot_count() > 0 && set.health() == pb::SetStatus::HEALTHY;
  };
  if (std::ranges::none_of(status.sets(), is_witness)) {
    status.add_warnings(fmt::format(
        "no set has all its members, so each serves for at most {} s without the configuration store",
        kWitnessLeaseTerm / 1s));
  }
  co_return status;
}

Task<std::vector<pb::MemberStatus>> survey_config_servers(Transport& transport,
                                                          std::vector<Address> addresses) {
  constexpr Duration kProbeTimeout = 1s;
  const auto nodes = co_await fetch_node_statuses(transport, addresses, kProbeTimeout);
  std::vector<pb::MemberStatus> members(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    members[index].mutable_member()->set_name(addresses[index]);
    members[index].set_is_alive(static_cast<bool>(nodes[index]));
    if (nodes[index]) add_own_report(nodes[index]->replica(), members[index]);
  }
  co_return members;
}

}  // namespace shoal
