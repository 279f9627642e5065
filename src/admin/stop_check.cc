#include "admin/stop_check.h"

#include <algorithm>
#include <map>

#include "admin/group_tolerance.h"
#include "common/escape.h"
#include "runtime/async.h"

namespace shoal {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr std::size_t kMaxConcurrentTaskCount = 64;

using Members = google::protobuf::RepeatedPtrField<pb::MemberStatus>;
using ServerNames = std::set<std::string>;

// Asks the members from `first_index` on. Those to be stopped are not asked, because they may hang.
Task<> probe_members(Transport& transport, std::vector<ProbedMember>& members, std::size_t first_index,
                     const ServerNames& stopped_names) {
  std::vector<ProbedMember*> probed_members;
  std::vector<Address> addresses;
  for (std::size_t index = first_index; index < members.size(); ++index) {
    if (stopped_names.contains(members[index].member.name())) continue;
    probed_members.push_back(&members[index]);
    addresses.push_back(members[index].member.address());
  }
  auto nodes = co_await fetch_node_statuses(transport, std::move(addresses), kProbeTimeout);
  for (std::size_t index = 0; index < nodes.size(); ++index) probed_members[index]->node = nodes[index];
}

// Marks the voters, and appends the members that the group's log has besides the desired ones.
void merge_memberships(std::vector<ProbedMember>& members) {
  Members reported_members;
  for (const ProbedMember& probed : members) {
    if (probed.node) reported_members.MergeFrom(probed.node->replica().members());
  }
  for (const pb::MemberStatus& reported : reported_members) {
    auto position = std::ranges::find(members, reported.member().id(),
                                      [](const ProbedMember& probed) { return probed.member.id(); });
    if (position == members.end()) position = members.insert(position, {.member = reported.member()});
    position->is_voter = position->is_voter || reported.is_voter();
  }
}

Task<Status> check_group(Transport& transport, std::string group_name, const Members& desired_members,
                         const ServerNames& stopped_names) {
  std::vector<ProbedMember> members;
  for (const pb::MemberStatus& desired : desired_members) {
    members.push_back({.member = desired.member(), .is_desired = true});
  }
  co_await probe_members(transport, members, 0, stopped_names);
  merge_memberships(members);
  co_await probe_members(transport, members, desired_members.size(), stopped_names);
  co_return check_group_tolerance(group_name, members, stopped_names);
}

Task<Status> check_affected_groups(Transport& transport, const pb::ClusterStatus& status,
                                   const ServerNames& stopped_names) {
  std::set<SetId> affected_set_ids;  // Also covers the departing members.
  for (const pb::ServerStatus& server : status.servers()) {
    if (stopped_names.contains(server.server().name())) affected_set_ids.insert(server.set_id());
  }
  std::vector<Task<Status>> checks;
  for (const pb::SetStatus& set : status.sets()) {
    if (!affected_set_ids.contains(set.id())) continue;
    checks.push_back(
        check_group(transport, fmt::format("replica set {}", set.id()), set.members(), stopped_names));
  }
  const Members& store_members = status.config_replica().members();
  if (std::ranges::any_of(store_members, [&](const pb::MemberStatus& member) {
        return stopped_names.contains(member.member().name());
      })) {
    checks.push_back(check_group(transport, "the configuration store", store_members, stopped_names));
  }
  const auto results = co_await await_all(transport.get_loop(), std::move(checks), kMaxConcurrentTaskCount);
  for (const Status& result : results) SHOAL_CO_TRY(result);
  co_return {};
}

// Returns the status on which the successful check was based.
Task<Result<pb::ClusterStatus>> check_store_and_groups(AdminClient& client, const ServerNames& server_names) {
  pb::ConfigRequest request;
  request.mutable_check_stop()->mutable_server_names()->Assign(server_names.begin(), server_names.end());
  SHOAL_CO_TRY(co_await client.call(std::move(request)));
  SHOAL_CO_ASSIGN(pb::ClusterStatus status, co_await client.get_status());
  SHOAL_CO_TRY(co_await check_affected_groups(client.get_transport(), status, server_names));
  co_return status;
}

// Returns the error of each server that did not apply the request, by name.
Task<std::map<std::string, Error>> send_reservation(Transport& transport, const pb::ClusterStatus& status,
                                                    const ServerNames& server_names, std::uint64_t id,
                                                    Duration duration) {
  std::map<std::string, Address> addresses;
  for (const pb::ServerStatus& server : status.servers()) {
    addresses[server.server().name()] = server.server().address();
  }
  for (const pb::MemberStatus& member : status.config_replica().members()) {
    addresses[member.member().name()] = member.member().address();
  }
  pb::NodeRequest request;
  request.mutable_reserve_stop()->set_id(id);
  request.mutable_reserve_stop()->set_duration_ms(duration / 1ms);
  std::map<std::string, Error> errors;
  std::vector<std::string> called_names;
  std::vector<Task<Result<pb::NodeResponse>>> calls;
  for (const std::string& name : server_names) {
    if (!addresses.contains(name)) {
      errors.emplace(name, Error{ErrorCode::kNotFound, "no server has registered under this name"});
      continue;
    }
    called_names.push_back(name);
    calls.push_back(call_node(transport, addresses[name], request, kProbeTimeout));
  }
  const auto responses = co_await await_all(transport.get_loop(), std::move(calls), kMaxConcurrentTaskCount);
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (!responses[index]) errors.emplace(called_names[index], responses[index].error());
  }
  co_return errors;
}

}  // namespace

Task<Status> check_stop(AdminClient& client, ServerNames server_names) {
  co_return to_status(co_await check_store_and_groups(client, server_names));
}

Task<Result<std::vector<std::string>>> reserve_stop(AdminClient& client, ServerNames server_names,
                                                    Duration duration) {
  // The first check keeps a caller that must wait from blocking the others with its marks.
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await check_store_and_groups(client, server_names));
  Transport& transport = client.get_transport();
  const std::uint64_t id = transport.get_loop().generate_random() | 1;
  const auto errors = co_await send_reservation(transport, status, server_names, id, duration);
  if (const Status recheck = co_await check_affected_groups(transport, status, server_names); !recheck) {
    // A mark that this fails to remove expires.
    co_await send_reservation(transport, status, server_names, id, Duration::zero());
    co_return recheck.error();
  }
  std::vector<std::string> unreserved_names;
  unreserved_names.reserve(errors.size());
  for (const auto& [name, error] : errors) unreserved_names.push_back(name);
  co_return unreserved_names;
}

Task<Status> cancel_stop(AdminClient& client, ServerNames server_names) {
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await client.get_status());
  const auto errors =
      co_await send_reservation(client.get_transport(), status, server_names, 0, Duration::zero());
  if (errors.empty()) co_return {};
  const auto& [name, error] = *errors.begin();
  co_return make_error(error.code, "{}: {}", escape_name(name), error.to_string());
}

}  // namespace shoal
