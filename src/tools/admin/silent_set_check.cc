#include "tools/admin/silent_set_check.h"

#include <algorithm>
#include <map>

#include "routing/node_call.h"

namespace shoal {
namespace {

constexpr Duration kProbeTimeout = 1s;

void add_leader_report(const pb::NodeStatus& leader, pb::SetStatus& set) {
  set.set_leader_name(leader.name());
  set.set_health(pb::SetStatus::DEGRADED);
  for (pb::MemberStatus& member : *set.mutable_members()) {
    for (const pb::MemberStatus& reported : leader.replica().members()) {
      if (reported.member().id() == member.member().id()) member = reported;
    }
  }
}

}  // namespace

Task<> check_silent_sets(Transport& transport, pb::ClusterStatus& status) {
  std::map<std::uint64_t, pb::SetStatus*> unavailable_sets;
  for (pb::SetStatus& set : *status.mutable_sets()) {
    if (set.health() == pb::SetStatus::UNAVAILABLE && !set.is_disputed()) unavailable_sets[set.id()] = &set;
  }
  std::vector<Address> addresses;
  for (const pb::ServerStatus& server : status.servers()) {
    if (!server.is_alive() && unavailable_sets.contains(server.set_id()))
      addresses.push_back(server.server().address());
  }
  const auto nodes = co_await fetch_node_statuses(transport, std::move(addresses), kProbeTimeout);
  std::size_t serving_count = 0;
  for (const Result<pb::NodeStatus>& node : nodes) {
    if (!node || node->replica().role() != pb::ReplicaStatus::LEADER || node->replica().is_disputed())
      continue;
    if (const auto set = unavailable_sets.extract(node->replica().group_id())) {
      add_leader_report(*node, *set.mapped());
      ++serving_count;
    }
  }
  if (serving_count == 0) co_return;
  status.add_warnings(fmt::format(
      "the configuration leader {} gets no heartbeats from the running leader of {} set{}; check the network",
      status.config_replica().leader().address(), serving_count, serving_count == 1 ? "" : "s"));
  status.set_is_serving(
      status.is_initialized() &&
      std::ranges::none_of(status.moves(), &pb::MoveProgress::is_handoff_stalled) &&
      std::ranges::none_of(unavailable_sets, [](const auto& item) { return item.second->slot_count() > 0; }));
}

}  // namespace shoal
