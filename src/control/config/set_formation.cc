#include "control/config/set_formation.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "control/config/spare_capacity.h"

namespace shoal {
namespace {

// The servers of one failure domain. The next one to use is last.
using DomainServers = std::vector<pb::ServerRecord>;

std::vector<DomainServers> group_by_domain(std::vector<pb::ServerRecord> servers) {
  std::ranges::sort(servers, [](const pb::ServerRecord& left, const pb::ServerRecord& right) {
    return std::forward_as_tuple(left.capacity_bytes(), right.name()) <
           std::forward_as_tuple(right.capacity_bytes(), left.name());
  });
  std::map<std::string, DomainServers> servers_by_domain;
  for (pb::ServerRecord& server : servers) {
    servers_by_domain[server.failure_domain()].push_back(std::move(server));
  }
  std::vector<DomainServers> domains;
  domains.reserve(servers_by_domain.size());
  for (auto& [name, domain] : servers_by_domain) domains.push_back(std::move(domain));
  return domains;
}

// Takes one server from each of the fullest domains, which leaves room for the most groups.
ServerGroup take_group(std::vector<DomainServers>& domains) {
  std::ranges::sort(domains, std::greater(), [](const DomainServers& domain) {
    return std::tuple(domain.size(), domain.back().capacity_bytes(),
                      std::string_view(domain.back().failure_domain()));
  });
  ServerGroup group;
  std::size_t domain_index = 0;
  for (pb::ServerRecord& member : group) {
    while (domains[domain_index % domains.size()].empty()) ++domain_index;
    DomainServers& domain = domains[domain_index++ % domains.size()];
    member = std::move(domain.back());
    domain.pop_back();
  }
  std::ranges::sort(group, {}, &pb::ServerRecord::name);
  std::erase_if(domains, std::mem_fn(&DomainServers::empty));
  return group;
}

// Without a leader's report, any member may be one.
bool may_be_voter(const pb::Heartbeat* leader, const pb::RaftMember& member) {
  if (leader == nullptr) return true;
  const pb::MemberStatus* status = find_member_status(leader->replica(), member.id());
  return status != nullptr && status->is_voter();
}

// Returns the failure domains of the desired members of `set` besides `replaced_name`.
std::set<std::string> list_other_domains(const Configuration& configuration, const pb::SetRecord& set,
                                         const std::string& replaced_name) {
  std::set<std::string> domains;
  for (const pb::RaftMember& member : set.members()) {
    const pb::ServerRecord* server = configuration.find_server(member.name());
    if (member.name() != replaced_name && server != nullptr) domains.insert(server->failure_domain());
  }
  return domains;
}

// Returns the failure domains that may hold another replica when the successor of `replaced_name` gets its
// vote. The copies end in any order, so a departing voter counts while another member's copy is pending.
std::set<std::string> list_used_domains(const ServerMonitor& monitor, const pb::SetRecord& set,
                                        const std::string& replaced_name) {
  const Configuration& configuration = monitor.get_configuration();
  const pb::Heartbeat* leader = monitor.find_leader(set.id());
  std::set<std::string> domains;
  const auto is_other_pending = [&](const pb::RaftMember& member) {
    return member.name() != replaced_name && (leader == nullptr || !may_be_voter(leader, member));
  };
  if (std::ranges::any_of(set.members(), is_other_pending)) {
    for (const pb::RaftMember& member : set.departing_members()) {
      const pb::ServerRecord* server = configuration.find_server(member.name());
      if (server != nullptr && server->member_id() == member.id() && may_be_voter(leader, member))
        domains.insert(server->failure_domain());
    }
    // This one has already been checked for the same index.
    if (const pb::ServerRecord* replaced = configuration.find_server(replaced_name))
      domains.erase(replaced->failure_domain());
  }
  domains.merge(list_other_domains(configuration, set, replaced_name));
  return domains;
}

// Returns a set other than `set_id` that lists the server of `spare` with its former disk and can use the new
// one, or null.
const pb::SetRecord* find_waiting_set(const ServerMonitor& monitor, const pb::ServerRecord& spare,
                                      SetId set_id) {
  const Configuration& configuration = monitor.get_configuration();
  for (const auto& [id, set] : configuration.get_sets()) {
    if (id != set_id && std::ranges::count(set.members(), spare.name(), &pb::RaftMember::name) > 0 &&
        check_spare_capacity(monitor, set, spare) &&
        is_domain_permitted(configuration, set, spare.name(), spare))
      return &set;
  }
  return nullptr;
}

}  // namespace

bool is_domain_permitted(const Configuration& configuration, const pb::SetRecord& set,
                         const std::string& replaced_name, const pb::ServerRecord& server) {
  return configuration.shares_failure_domain(set) ||
         !list_other_domains(configuration, set, replaced_name).contains(server.failure_domain());
}

std::vector<ServerGroup> form_groups(std::vector<pb::ServerRecord>& servers, std::size_t max_group_count,
                                     bool allow_shared_domains) {
  max_group_count = std::min(max_group_count, servers.size() / kReplicaCount);
  std::vector<DomainServers> domains = group_by_domain(std::exchange(servers, {}));
  std::vector<ServerGroup> groups;
  while (groups.size() < max_group_count && (allow_shared_domains || domains.size() >= kReplicaCount)) {
    groups.push_back(take_group(domains));
  }
  for (DomainServers& domain : domains) std::ranges::move(domain, std::back_inserter(servers));
  return groups;
}

bool do_voters_share_failure_domain(const Configuration& configuration, const pb::ReplicaStatus& leader) {
  pb::SetRecord voters;
  for (const pb::MemberStatus& status : leader.members()) {
    if (status.is_voter() && status.member().id() != leader.outgoing_id())
      *voters.add_members() = status.member();
  }
  return configuration.shares_failure_domain(voters);
}

Result<const pb::ServerRecord*> choose_spare(const ServerMonitor& monitor, const pb::SetRecord& set,
                                             const std::string& replaced_name,
                                             const std::set<std::string>& excluded_names,
                                             bool allows_shared_domain) {
  const Configuration& configuration = monitor.get_configuration();
  std::set<std::string> used_names;
  for (const pb::RaftMember& member : set.members()) {
    if (member.name() != replaced_name) used_names.insert(member.name());
  }
  const std::set<std::string> used_domains = list_used_domains(monitor, set, replaced_name);
  const auto get_rank = [&](const pb::ServerRecord& server) {
    const bool is_smaller = is_smaller_than_set(server, set);
    return std::tuple(used_domains.contains(server.failure_domain()), is_smaller,
                      server.name() != replaced_name,
                      is_smaller ? set.weight() - server.capacity_bytes() : server.capacity_bytes());
  };
  Result<const pb::ServerRecord*> best = Error{ErrorCode::kNotFound, "no spare is available"};
  for (const pb::ServerRecord* spare : list_spares(monitor)) {
    if (excluded_names.contains(spare->name()) || used_names.contains(spare->name())) continue;
    Status status = check_spare_capacity(monitor, set, *spare);
    if (used_domains.contains(spare->failure_domain()) && !allows_shared_domain &&
        !configuration.shares_failure_domain(set)) {
      status =
          make_error(ErrorCode::kNotPermitted, "spare {} is in failure domain {}, which set {} already uses",
                     spare->name(), spare->failure_domain(), set.id());
    }
    if (const pb::SetRecord* waiting_set = find_waiting_set(monitor, *spare, set.id())) {
      status = make_error(ErrorCode::kNotPermitted, "the new disk of server {} is reserved for its set {}",
                          spare->name(), waiting_set->id());
    }
    if (!status) {
      if (!best) best = status.error();
    } else if (!best || get_rank(*spare) < get_rank(**best)) {
      best = spare;
    }
  }
  return best;
}

void replace_member(pb::SetRecord& set, std::uint64_t replaced_id, const pb::ServerRecord& spare,
                    std::uint64_t version) {
  const auto replaced = std::ranges::find(*set.mutable_members(), replaced_id, &pb::RaftMember::id);
  if (replaced == set.mutable_members()->end()) {
    *set.add_members() = make_member(spare);
  } else {
    *set.add_departing_members() = std::exchange(*replaced, make_member(spare));
  }
  set.set_membership_version(version);
}

bool differ_by_more_than(std::uint64_t left, std::uint64_t right, int percent) {
  const auto [smaller, larger] = std::minmax(left, right);
  return larger - smaller > larger / 100 * percent;
}

WeightChooser::WeightChooser(const Configuration& configuration) {
  for (const auto& [set_id, set] : configuration.get_sets()) {
    if (!is_removed(set)) weights_.insert(set.weight());
  }
}

std::uint64_t WeightChooser::choose_weight(std::uint64_t capacity_bytes) {
  for (const std::uint64_t weight : weights_) {
    if (!differ_by_more_than(weight, capacity_bytes, kWeightTolerancePercent)) return weight;
  }
  weights_.insert(capacity_bytes);
  return capacity_bytes;
}

}  // namespace shoal
