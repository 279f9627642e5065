#include "control/config/restored_sets.h"

#include <algorithm>

#include "control/config/set_formation.h"

namespace shoal {
namespace {

// Omits the servers that `layout` shows to have left their set.
std::map<SetId, const pb::Heartbeat*> find_latest_reports(const ServerMonitor& monitor,
                                                          const VolumeLayout& layout) {
  const auto get_position = [](const pb::ReplicaStatus& replica) {
    return std::tuple(replica.revival_version(), replica.desired_version(), replica.last_term(),
                      replica.last_index());
  };
  std::map<SetId, const pb::Heartbeat*> reports;
  for (const auto& [name, report] : monitor.get_reports()) {
    const pb::ReplicaStatus& replica = report.heartbeat.replica();
    if (replica.members().empty() || monitor.find_heartbeat(name) == nullptr) continue;
    const pb::ReplicaSet* listed = layout.find_set(replica.group_id());
    if (listed != nullptr && listed->version() > replica.desired_version() &&
        std::ranges::count(listed->servers(), name, &pb::ServerEndpoint::name) == 0) {
      continue;
    }
    const pb::Heartbeat*& latest = reports[replica.group_id()];
    if (latest == nullptr || get_position(replica) > get_position(latest->replica()))
      latest = &report.heartbeat;
  }
  return reports;
}

void copy_membership(const pb::ReplicaStatus& replica, pb::SetRecord& set) {
  set.set_membership_version(replica.desired_version());
  set.set_converged_version(replica.converged_version());
  *set.mutable_members() = replica.desired_members();
  set.clear_departing_members();
  for (const pb::MemberStatus& status : replica.members()) {
    if (has_member(set, status.member().id())) continue;
    *(replica.desired_members().empty() ? set.add_members() : set.add_departing_members()) = status.member();
  }
  if (replica.revival_version() <= set.revival().version()) return;
  set.clear_revival();
  set.mutable_revival()->set_version(replica.revival_version());
}

void plan_member_servers(const Configuration& configuration, const pb::SetRecord& set,
                         pb::ConfigurationChange& change) {
  for (const auto* members : {&set.departing_members(), &set.members()}) {
    for (const pb::RaftMember& member : *members) {
      pb::ServerRecord& server = *change.add_servers();
      if (const pb::ServerRecord* known = configuration.find_server(member.name())) {
        server = *known;
      } else {
        // Its first heartbeat corrects the failure domain and the capacity.
        server.set_name(member.name());
        server.set_address(member.address());
        server.set_member_id(member.id());
        server.set_failure_domain(member.name());
        server.set_capacity_bytes(set.weight());
      }
      if (has_member(set, member.id()) || !server.was_removed()) server.set_is_added(true);
    }
  }
}

}  // namespace

std::uint64_t find_max_known_version(const ServerMonitor& monitor) {
  std::uint64_t version = monitor.get_configuration().get_version();
  for (const auto& [name, report] : monitor.get_reports())
    version = std::max({version, report.heartbeat.layout_version(), report.heartbeat.config_version(),
                        report.heartbeat.replica().desired_version()});
  return version;
}

void plan_reported_sets(const ServerMonitor& monitor, const VolumeLayout& layout,
                        pb::ConfigurationChange& change) {
  const Configuration& configuration = monitor.get_configuration();
  VolumeLayout latest = layout;
  WeightChooser weight_chooser(configuration);
  for (const auto& [set_id, heartbeat] : find_latest_reports(monitor, layout)) {
    const pb::ReplicaStatus& replica = heartbeat->replica();
    const pb::SetRecord* previous = configuration.find_set(set_id);
    if (previous != nullptr && previous->membership_version() >= replica.desired_version()) continue;
    pb::SetRecord& set = *change.add_sets();
    if (previous != nullptr) {
      set = *previous;
    } else {
      set.set_id(set_id);
      set.set_is_initialized(true);
      set.set_weight(weight_chooser.choose_weight(heartbeat->server().capacity_bytes()));
    }
    copy_membership(replica, set);
    plan_member_servers(configuration, set, change);
    latest.merge_set(make_replica_set(set, set.membership_version()));
  }
  const VolumeLayout& recorded = configuration.get_layout();
  for (const auto& [set_id, replica_set] : latest.get_sets()) {
    const pb::ReplicaSet* previous = recorded.find_set(set_id);
    if (previous == nullptr || previous->version() < replica_set.version())
      *change.mutable_layout()->add_replica_sets() = replica_set;
  }
  latest.get_slot_map().visit(kAllSlots, [&](Interval interval, const SlotOwner& owner) {
    recorded.get_slot_map().visit(SlotSet(interval), [&](Interval slots, const SlotOwner& previous) {
      if (owner.version != 0 && owner.epoch > previous.epoch)
        *change.mutable_layout()->add_assignments() = make_assignment(slots, owner);
    });
  });
  if (latest.get_revival_count() > recorded.get_revival_count())
    change.mutable_layout()->set_revival_count(latest.get_revival_count());
  if (latest.get_repaired_revival_count() > recorded.get_repaired_revival_count())
    change.mutable_layout()->set_repaired_revival_count(latest.get_repaired_revival_count());
  // A delta with a version is merged as it is.
  if (change.has_layout() || !change.sets().empty())
    change.mutable_layout()->set_version(recorded.get_version());
}

bool is_empty_and_leaderless(const ServerMonitor& monitor, SetId set_id) {
  const Configuration& configuration = monitor.get_configuration();
  const pb::ReplicaSet* replica_set = configuration.get_layout().find_set(set_id);
  return replica_set != nullptr && monitor.find_leader(*replica_set) == nullptr &&
         !configuration.get_layout().get_slot_map().group_by_owner(kAllSlots).contains(set_id) &&
         !configuration.compute_future_slot_map().group_by_owner(kAllSlots).contains(set_id);
}

void update_member_addresses(const ServerMonitor& monitor,
                             google::protobuf::RepeatedPtrField<pb::RaftMember>& members) {
  for (pb::RaftMember& member : members) {
    if (const pb::Heartbeat* heartbeat = monitor.find_heartbeat(member))
      member.set_address(heartbeat->server().address());
  }
}

pb::ServerUpdate make_reconciling_reply(const ServerMonitor& monitor, const pb::Heartbeat& heartbeat) {
  const Configuration& configuration = monitor.get_configuration();
  const pb::ReplicaStatus& replica = heartbeat.replica();
  pb::ServerUpdate update;
  const pb::SetRecord* set = configuration.find_set(replica.group_id());
  // The spare that bootstraps a set without a survivor has no group yet.
  if (const pb::SetRecord* assigned = configuration.find_set_of_member(heartbeat.server().member_id());
      set == nullptr && assigned != nullptr && assigned->revival().starts_empty()) {
    set = assigned;
  }
  if (set == nullptr) return update;
  update.set_volume_id(configuration.get_volume().id());
  for (const pb::MemberStatus& status : replica.members()) *update.add_member_addresses() = status.member();
  update_member_addresses(monitor, *update.mutable_member_addresses());

  const std::uint64_t member_id = heartbeat.server().member_id();
  const bool is_survivor = set->revival().survivor().id() == member_id;
  // The record may lack a new member, but that is no voter in a membership from before the revival.
  const pb::MemberStatus* own_status = find_member_status(replica, member_id);
  const bool is_revoked = replica.revival_version() < set->revival().version() && own_status != nullptr &&
                          own_status->is_voter() && configuration.find_member(member_id) == nullptr;
  if (!is_survivor && !is_revoked) return update;
  pb::Assignment& assignment = *update.mutable_assignment();
  assignment.set_version(configuration.get_version());
  assignment.set_member_id(member_id);
  assignment.set_is_revoked(is_revoked);
  if (is_survivor) *assignment.mutable_set() = *set;
  return update;
}

}  // namespace shoal
