#include "control/config/membership_changes.h"

#include <algorithm>

#include "control/config/set_formation.h"

namespace shoal {
namespace {

// Some file systems report a total size that varies with their content.
constexpr int kCapacityTolerancePercent = 1;
// Twice the tolerance of WeightChooser, so that a chosen weight is stable.
constexpr int kReweighThresholdPercent = 4;

bool is_up_to_date(const pb::ServerRecord& record, const pb::ServerRecord& reported) {
  return record.member_id() == reported.member_id() && record.address() == reported.address() &&
         record.failure_domain() == reported.failure_domain() &&
         !differ_by_more_than(record.capacity_bytes(), reported.capacity_bytes(), kCapacityTolerancePercent);
}

// Release 0.2.1 registered a renamed member a second time, under its new name.
bool is_duplicate_record(const Configuration& configuration, const pb::ServerRecord& server) {
  const pb::RaftMember* member = configuration.find_member(server.member_id());
  if (member == nullptr || member->name() == server.name()) return false;
  const pb::ServerRecord* original = configuration.find_server(member->name());
  return original != nullptr && original->member_id() == server.member_id();
}

// True if `set` is known to hold its data without the sender of `heartbeat`, which it does not list. The
// record alone is no proof: the store may have gone back in time, and the set may have lost its disks since.
bool is_replica_redundant(const ServerMonitor& monitor, const pb::SetRecord& set,
                          const pb::Heartbeat& heartbeat) {
  if (heartbeat.replica().role() == pb::ReplicaStatus::DIVERGED) return false;
  if (is_removed(set)) return true;
  // A set that still has its initial members has no former members.
  if (set.membership_version() == 0 || !is_converged(set)) return false;
  const pb::Heartbeat* leader = monitor.find_leader(set.id());
  return leader != nullptr && leader->replica().converged_version() == set.membership_version() &&
         heartbeat.replica().converged_version() <= set.membership_version() &&
         find_member_status(leader->replica(), heartbeat.server().member_id()) == nullptr;
}

// True if `set` lists former members: a restore has heard only those, and no server that knew of the revival.
bool has_unrecorded_revival(const pb::SetRecord& set, const pb::Heartbeat& heartbeat) {
  return !is_removed(set) && heartbeat.replica().revival_version() > set.revival().version();
}

// A server sends no heartbeats while it closes the replica that it erases, so that silence is not a stop.
bool has_reported_empty_disk(const ServerMonitor& monitor, const std::string& name) {
  const auto report = monitor.get_reports().find(name);
  return report != monitor.get_reports().end() && report->second.heartbeat.replica().group_id() == kNoSet;
}

class SetRepairPlanner {
 public:
  SetRepairPlanner(const ServerMonitor& monitor, Duration replacement_delay, std::uint64_t version)
      : monitor_(monitor),
        configuration_(monitor.get_configuration()),
        replacement_delay_(replacement_delay),
        version_(version),
        weight_chooser_(configuration_) {}

  // Makes at most one kind of repair. Returns false if `set` is unchanged.
  bool repair_set(pb::SetRecord& set) {
    if (update_addresses(set)) return true;
    const pb::Heartbeat* leader = monitor_.find_leader(set.id());
    if (leader == nullptr) return false;
    return record_convergence(set, leader->replica()) || replace_lost_member(set, *leader) ||
           replace_undersized_learner(set, *leader) || update_weight(set);
  }

 private:
  bool update_addresses(pb::SetRecord& set) const {
    bool is_changed = false;
    for (auto* members : {set.mutable_members(), set.mutable_departing_members()}) {
      for (pb::RaftMember& member : *members) {
        const pb::ServerRecord* server = configuration_.find_server(member.name());
        if (server != nullptr && server->member_id() == member.id() &&
            server->address() != member.address()) {
          member.set_address(server->address());
          set.set_membership_version(version_);
          is_changed = true;
        }
      }
    }
    return is_changed;
  }

  static bool record_convergence(pb::SetRecord& set, const pb::ReplicaStatus& leader) {
    if (is_converged(set) || leader.converged_version() != set.membership_version()) return false;
    set.set_converged_version(set.membership_version());
    set.clear_departing_members();
    if (set.has_revival()) {
      pb::Revival& revival = *set.mutable_revival();
      revival.clear_survivor();
      revival.clear_starts_empty();
      revival.clear_revoked_members();
      revival.clear_survivor_last_index();
      revival.clear_known_committed_index();
    }
    return true;
  }

  // A member that stores none of the committed entries is lost even if it sends heartbeats. One that only the
  // configuration leader cannot hear is not.
  [[nodiscard]] bool is_lost(const pb::RaftMember& member, const pb::Heartbeat& leader) const {
    const pb::MemberStatus* status = find_member_status(leader.replica(), member.id());
    const bool is_stalled = monitor_.is_disk_hung(member, replacement_delay_) ||
                            (status != nullptr && status->match_index() < leader.replica().commit_index() &&
                             monitor_.is_log_stalled(leader, *status, replacement_delay_));
    // A set whose majority hangs could not commit the replacement, and may yet need this member's data.
    const auto is_hung_voter = [this](const pb::MemberStatus& other) {
      return other.is_voter() && monitor_.is_disk_hung(other.member());
    };
    if (is_stalled && std::ranges::count_if(leader.replica().members(), is_hung_voter) <= 1) return true;
    if (status != nullptr && status->is_alive()) return false;
    const pb::Heartbeat* heartbeat = monitor_.find_heartbeat(member.name());
    if (heartbeat == nullptr) return monitor_.get_silence(member.name()) >= replacement_delay_;
    return heartbeat->server().member_id() != member.id() ||
           heartbeat->replica().role() == pb::ReplicaStatus::DIVERGED;
  }

  // The set may have grown since the spare was chosen.
  [[nodiscard]] bool is_undersized_learner(const pb::RaftMember& member, const pb::Heartbeat& leader) const {
    const pb::MemberStatus* status = find_member_status(leader.replica(), member.id());
    const pb::Heartbeat* heartbeat = monitor_.find_heartbeat(member);
    return status != nullptr && !status->is_voter() && heartbeat != nullptr &&
           heartbeat->server().capacity_bytes() < leader.stored_bytes();
  }

  bool replace_undersized_learner(pb::SetRecord& set, const pb::Heartbeat& leader) {
    return std::ranges::any_of(set.members(), [&](const pb::RaftMember& member) {
      return is_undersized_learner(member, leader) && assign_spare(set, member);
    });
  }

  bool replace_lost_member(pb::SetRecord& set, const pb::Heartbeat& leader) {
    if (set.members_size() < kReplicaCount) return assign_spare(set, {});
    for (const pb::RaftMember& member : set.members()) {
      if (!is_lost(member, leader)) continue;
      // A lost voter is no successor of a departing member, which an administrator may want to retire.
      const pb::MemberStatus* status = find_member_status(leader.replica(), member.id());
      if (status != nullptr && status->is_voter() && assign_spare(set, member)) return true;
      if (reinstate_member(set, member, leader) || assign_spare(set, member)) return true;
    }
    return false;
  }

  // A departing member that has returned needs no rebuild.
  bool reinstate_member(pb::SetRecord& set, const pb::RaftMember& replaced,
                        const pb::Heartbeat& leader) const {
    auto& departing_members = *set.mutable_departing_members();
    for (auto position = departing_members.begin(); position != departing_members.end(); ++position) {
      const pb::MemberStatus* status = find_member_status(leader.replica(), position->id());
      const pb::ServerRecord* server = configuration_.find_server(position->name());
      if (status == nullptr || !is_working_voter(*status) || monitor_.is_log_stalled(leader, *status) ||
          server == nullptr || !server->is_added() || server->member_id() != position->id() ||
          !is_domain_permitted(configuration_, set, replaced.name(), *server)) {
        continue;
      }
      departing_members.erase(position);
      replace_member(set, replaced.id(), *server, version_);
      return true;
    }
    return false;
  }

  bool assign_spare(pb::SetRecord& set, const pb::RaftMember& replaced) {
    const auto spare = choose_spare(monitor_, set, replaced.name(), assigned_names_);
    if (!spare) return false;
    assigned_names_.insert((*spare)->name());
    replace_member(set, replaced.id(), **spare, version_);
    return true;
  }

  bool update_weight(pb::SetRecord& set) {
    if (!is_converged(set)) return false;
    std::uint64_t capacity_bytes = UINT64_MAX;
    for (const pb::RaftMember& member : set.members()) {
      const pb::ServerRecord* server = configuration_.find_server(member.name());
      if (server == nullptr || server->member_id() != member.id()) return false;
      capacity_bytes = std::min(capacity_bytes, server->capacity_bytes());
    }
    if (!differ_by_more_than(capacity_bytes, set.weight(), kReweighThresholdPercent)) return false;
    set.set_weight(weight_chooser_.choose_weight(capacity_bytes));
    return true;
  }

  const ServerMonitor& monitor_;
  const Configuration& configuration_;
  Duration replacement_delay_;
  std::uint64_t version_;
  WeightChooser weight_chooser_;
  std::set<std::string> assigned_names_;
};

}  // namespace

void plan_registrations(const ServerMonitor& monitor, Duration expiry, pb::ConfigurationChange& change) {
  const Configuration& configuration = monitor.get_configuration();
  for (const auto& [name, report] : monitor.get_reports()) {
    const pb::ServerRecord* record = configuration.find_server(name);
    if (record != nullptr && is_up_to_date(*record, report.heartbeat.server())) continue;
    if (monitor.find_heartbeat(name) == nullptr) continue;
    pb::ServerRecord& server = *change.add_servers() = report.heartbeat.server();
    server.set_is_added(record != nullptr && record->is_added());
    server.set_was_removed(record != nullptr && record->was_removed());
  }
  for (const auto& [name, server] : configuration.get_servers()) {
    const bool has_expired = server.was_removed() && has_reported_empty_disk(monitor, name)
                                 ? !monitor.is_possibly_alive(name)
                                 : monitor.get_silence(name) >= expiry;
    const bool is_unused =
        !server.is_added() && configuration.find_set_of_member(server.member_id()) == nullptr;
    if ((is_unused && has_expired) || is_duplicate_record(configuration, server)) {
      change.add_removed_server_names(name);
    }
  }
}

void plan_set_repairs(const ServerMonitor& monitor, Duration replacement_delay,
                      pb::ConfigurationChange& change) {
  SetRepairPlanner planner(monitor, replacement_delay, change.version());
  for (const auto& [set_id, record] : monitor.get_configuration().get_sets()) {
    pb::SetRecord set = record;
    if (!is_removed(set) && planner.repair_set(set)) *change.add_sets() = std::move(set);
  }
}

pb::Assignment make_server_assignment(const ServerMonitor& monitor, const pb::Heartbeat& heartbeat) {
  const Configuration& configuration = monitor.get_configuration();
  const std::uint64_t member_id = heartbeat.server().member_id();
  pb::Assignment assignment;
  assignment.set_version(configuration.get_version());
  assignment.set_member_id(member_id);
  const pb::SetRecord* set = configuration.find_set_of_member(member_id);
  const pb::SetRecord* former_set = configuration.find_set(heartbeat.replica().group_id());
  // An outdated heartbeat can make an initial member of a removed set look like a spare. Its disk can join no
  // other set.
  if (set != nullptr && (former_set == nullptr || !is_removed(*former_set))) {
    *assignment.mutable_set() = *set;
  } else if (former_set != nullptr && !has_unrecorded_revival(*former_set, heartbeat)) {
    const bool is_of_volume = heartbeat.volume_id() == configuration.get_volume().id();
    assignment.set_is_revoked(former_set->has_revival() && is_of_volume);
    assignment.set_must_erase(is_of_volume && is_replica_redundant(monitor, *former_set, heartbeat));
    const pb::Heartbeat* leader = monitor.find_leader(former_set->id());
    *assignment.mutable_uncertain_elections() =
        leader == nullptr ? former_set->uncertain_elections() : leader->replica().uncertain_elections();
  }
  return assignment;
}

}  // namespace shoal
