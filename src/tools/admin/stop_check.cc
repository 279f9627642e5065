#include "tools/admin/stop_check.h"

#include <algorithm>
#include <map>

#include "base/common/escape.h"
#include "base/runtime/async.h"
#include "tools/admin/group_tolerance.h"

namespace shoal {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr Duration kPollInterval = 50ms;
constexpr std::size_t kMaxConcurrentTaskCount = 64;

using Members = google::protobuf::RepeatedPtrField<pb::MemberStatus>;
using ServerNames = std::set<std::string>;

std::uint64_t get_member_id(const ProbedMember& probed) { return probed.member.id(); }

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
  auto nodes = co_await probe_node_links(transport, std::move(addresses), kProbeTimeout);
  for (std::size_t index = 0; index < nodes.size(); ++index) probed_members[index]->node = nodes[index];
}

// Marks the voters, and appends the members that the group's log has besides the desired ones.
void merge_memberships(std::vector<ProbedMember>& members) {
  Members reported_members;
  for (const ProbedMember& probed : members) {
    if (probed.node) reported_members.MergeFrom(probed.node->replica().members());
  }
  for (const pb::MemberStatus& reported : reported_members) {
    auto position = std::ranges::find(members, reported.member().id(), get_member_id);
    if (position == members.end()) position = members.insert(position, {.member = reported.member()});
    position->is_voter = position->is_voter || reported.is_voter();
  }
}

// Returns the address of the leader of the latest term that a member knows, or an empty one.
Address find_leader_address(const std::vector<ProbedMember>& members) {
  std::pair<std::uint64_t, std::uint64_t> term_and_id;
  for (const ProbedMember& probed : members) {
    if (probed.node)
      term_and_id =
          std::max(term_and_id, {probed.node->replica().term(), probed.node->replica().leader().id()});
  }
  const auto leader = std::ranges::find(members, term_and_id.second, get_member_id);
  return leader == members.end() ? Address() : leader->member.address();
}

// A member answers requests even if its disk is full or hangs. Only its leader knows what it has written.
Task<> mark_stalled_logs(Transport& transport, std::vector<ProbedMember>& members) {
  for (ProbedMember& probed : members) probed.is_log_stalled = probed.node && probed.is_voter;
  const Address leader_address = find_leader_address(members);
  if (leader_address.empty()) co_return;
  // An idle group writes nothing otherwise. If the entry does not commit, the loop finds who lacks it.
  pb::NodeRequest request;
  request.mutable_probe_log();
  static_cast<void>(co_await call_node(transport, leader_address, request, kProbeTimeout));
  EventLoop& loop = transport.get_loop();
  const MonotonicTime deadline = loop.now() + kProbeTimeout;
  std::uint64_t required_index = UINT64_MAX;
  while (loop.now() < deadline) {
    const auto leader = co_await fetch_node_status(transport, leader_address, kProbeTimeout);
    if (!leader || leader->replica().role() != pb::ReplicaStatus::LEADER) co_return;
    required_index = std::min(required_index, leader->replica().last_index());
    for (const pb::MemberStatus& reported : leader->replica().members()) {
      const auto probed = std::ranges::find(members, reported.member().id(), get_member_id);
      if (probed != members.end() && probed->node && probed->is_voter)
        probed->is_log_stalled = reported.match_index() < required_index;
    }
    if (std::ranges::none_of(members, &ProbedMember::is_log_stalled)) co_return;
    co_await sleep_for(loop, kPollInterval);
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
  SHOAL_CO_TRY(check_group_tolerance(group_name, members, stopped_names));
  co_await mark_stalled_logs(transport, members);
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

// Sends one reservation, or its end, to the servers that it concerns.
class ReservationSender {
 public:
  ReservationSender(Transport& transport, const pb::ClusterStatus& status, std::uint64_t id,
                    Duration duration)
      : transport_(transport) {
    reservation_.set_id(id);
    reservation_.set_duration_ms(duration / 1ms);
    for (const pb::ServerStatus& server : status.servers()) {
      const auto set = std::ranges::find(status.sets(), server.set_id(), &pb::SetStatus::id);
      targets_[server.server().name()] = {server.server().address(),
                                          set == status.sets().end() ? nullptr : &set->members()};
    }
    const Members& store_members = status.config_replica().members();
    for (const pb::MemberStatus& member : store_members)
      targets_[member.member().name()] = {member.member().address(), &store_members};
  }

  // Tries every server, also after a failure.
  Task<Result<ReservationHolders>> send_to_all(const ServerNames& server_names) const {
    std::vector<Task<Result<ReservationHolder>>> tasks;
    tasks.reserve(server_names.size());
    for (const std::string& name : server_names) tasks.push_back(send_for_server(name, server_names));
    const auto results = co_await await_all(transport_.get_loop(), std::move(tasks), kMaxConcurrentTaskCount);
    ReservationHolders holders;
    for (const std::string& name : server_names) {
      const Result<ReservationHolder>& holder = results[holders.size()];
      if (!holder) co_return make_error(holder.code(), "{}: {}", escape_name(name), holder.error().message);
      holders[name] = *holder;
    }
    co_return holders;
  }

 private:
  struct Target {
    Address address;
    const Members* group_members = nullptr;  // Null for a spare.
  };

  [[nodiscard]] bool is_ending() const { return reservation_.duration_ms() == 0; }

  Task<Result<ReservationHolder>> send_for_server(const std::string& name,
                                                  const ServerNames& server_names) const {
    if (!targets_.contains(name))
      co_return Error{ErrorCode::kNotFound, "no server has registered under this name"};
    const Target& target = targets_.at(name);
    pb::NodeRequest request;
    *request.mutable_reserve_stop() = reservation_;
    const auto response = co_await call_node(transport_, target.address, request, kProbeTimeout);
    // The stop that another caller has begun or reserved does not end this reservation.
    const bool is_only_stop =
        response && !response->status().is_stopping() && response->status().stop_reservation_ms() == 0;
    if (target.group_members != nullptr) {
      const Status status = co_await send_to_peers(name, *target.group_members, server_names);
      if (status) co_return is_only_stop ? ReservationHolder::kServer : ReservationHolder::kPeers;
      const bool is_optional =
          is_ending() ? static_cast<bool>(response) : status.code() == ErrorCode::kUnsupported;
      if (!is_optional) co_return status.error();
    }
    co_return response ? ReservationHolder::kServer : ReservationHolder::kNone;
  }

  // Every successful check hears from a majority, so a majority must hold the reservation.
  Task<Status> send_to_peers(const std::string& name, const Members& members,
                             const ServerNames& server_names) const {
    pb::NodeRequest request;
    *request.mutable_reserve_peer_stop() = reservation_;
    request.mutable_reserve_peer_stop()->set_peer_name(name);
    std::vector<Task<Result<pb::NodeResponse>>> calls;
    for (const pb::MemberStatus& peer : members) {
      if (is_ending() ? peer.member().name() != name : !server_names.contains(peer.member().name()))
        calls.push_back(call_node(transport_, peer.member().address(), request, kProbeTimeout));
    }
    const auto responses = co_await await_all(transport_.get_loop(), std::move(calls));
    const auto count_responses = [&](ErrorCode code) {
      return std::ranges::count(responses, code, &Result<pb::NodeResponse>::code);
    };
    if (count_responses(ErrorCode::kOk) > members.size() / 2) co_return {};
    co_return Error{
        count_responses(ErrorCode::kUnsupported) > 0 ? ErrorCode::kUnsupported : ErrorCode::kNotPermitted,
        "too few other members recorded the change of its reservation"};
  }

  Transport& transport_;
  pb::ReserveStop reservation_;
  std::map<std::string, Target> targets_;
};

}  // namespace

Task<Status> check_stop(AdminClient& client, ServerNames server_names) {
  co_return to_status(co_await check_store_and_groups(client, server_names));
}

Task<Result<ReservationHolders>> reserve_stop(AdminClient& client, ServerNames server_names,
                                              Duration duration) {
  // The first check keeps a caller that must wait from blocking the others with its marks.
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await check_store_and_groups(client, server_names));
  Transport& transport = client.get_transport();
  const std::uint64_t id = transport.get_loop().generate_random() | 1;
  const ReservationSender reservation(transport, status, id, duration);
  const Result<ReservationHolders> holders = co_await reservation.send_to_all(server_names);
  Status recheck = to_status(holders);
  // With a new status, because a spare may have become a member before it was marked.
  if (holders) recheck = co_await check_stop(client, server_names);
  if (recheck) co_return holders;
  // A mark that this fails to remove expires.
  const ReservationSender removal(transport, status, id, Duration::zero());
  static_cast<void>(co_await removal.send_to_all(server_names));
  co_return recheck.error();
}

Task<Status> cancel_stop(AdminClient& client, ServerNames server_names) {
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await client.get_status());
  const ReservationSender removal(client.get_transport(), status, 0, Duration::zero());
  co_return to_status(co_await removal.send_to_all(server_names));
}

}  // namespace shoal
