#include "admin/stop_check.h"

#include <algorithm>

namespace shoal {
namespace {

constexpr Duration kProbeTimeout = 2s;

using Members = google::protobuf::RepeatedPtrField<pb::MemberStatus>;

bool is_working_voter(const Result<pb::NodeStatus>& node) {
  if (!node || node->replica().is_rejoining() || node->replica().is_rebuilding()) return false;
  return node->replica().role() == pb::ReplicaStatus::LEADER ||
         node->replica().role() == pb::ReplicaStatus::FOLLOWER;
}

Task<Status> check_group(Transport& transport, std::string group_name, const Members& members,
                         const std::set<std::string>& stopped_names) {
  std::vector<Address> remaining_addresses;
  for (const pb::MemberStatus& member : members) {
    if (!stopped_names.contains(member.member().name()))
      remaining_addresses.push_back(member.member().address());
  }
  if (std::ssize(remaining_addresses) == members.size()) co_return {};
  const auto nodes = co_await fetch_node_statuses(transport, std::move(remaining_addresses), kProbeTimeout);
  const auto working_count = std::ranges::count_if(nodes, is_working_voter);
  if (working_count > members.size() / 2) co_return {};
  co_return make_error(ErrorCode::kNotPermitted,
                       "{} would lose its majority: only {} of its {} members would be working", group_name,
                       working_count, members.size());
}

}  // namespace

Task<Status> check_stop(AdminClient& client, std::set<std::string> server_names) {
  pb::ConfigRequest request;
  request.mutable_check_stop()->mutable_server_names()->Assign(server_names.begin(), server_names.end());
  SHOAL_CO_TRY(co_await client.call(std::move(request)));
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await client.get_status());
  Transport& transport = client.get_transport();
  for (const pb::SetStatus& set : status.sets()) {
    SHOAL_CO_TRY(co_await check_group(transport, fmt::format("replica set {}", set.id()), set.members(),
                                      server_names));
  }
  co_return co_await check_group(transport, "the configuration store", status.config_replica().members(),
                                 server_names);
}

}  // namespace shoal
