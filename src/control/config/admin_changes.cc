#include "control/config/admin_changes.h"

#include <algorithm>

#include "base/common/escape.h"
#include "control/config/recovery.h"
#include "control/config/restored_sets.h"
#include "control/config/set_formation.h"
#include "control/config/set_revival.h"
#include "control/config/space_planner.h"
#include "control/config/spare_capacity.h"
#include "control/config/stop_check.h"

namespace shoal {
namespace {

class AdminPlanner {
 public:
  AdminPlanner(const ServerMonitor& monitor, pb::ConfigurationChange& change)
      : monitor_(monitor), configuration_(monitor.get_configuration()), change_(change) {}

  Status create_volume(const pb::CreateVolume& request, std::uint64_t volume_id) {
    SHOAL_TRY(check_no_volume());
    for (const auto& [name, report] : monitor_.get_reports()) {
      if (report.heartbeat.replica().group_id() != 0 && monitor_.find_heartbeat(name) != nullptr) {
        return make_error(ErrorCode::kNotPermitted,
                          "server {} holds data of an existing volume: restore that volume's configuration "
                          "from a backup, or erase the server's data directory",
                          name);
      }
    }
    SHOAL_TRY(add_servers(request.servers()));
    if (change_.sets().empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a volume needs {} servers in different failure domains, besides the spares: "
                        "server_count={} min_spare_count={}",
                        kReplicaCount, change_.servers_size(), request.servers().min_spare_count());
    }
    change_.mutable_volume()->set_id(volume_id);
    *change_.mutable_volume()->mutable_options() = request.options();
    assign_initial_slots();
    return {};
  }

  Status add_servers(const pb::AddServers& request) {
    SHOAL_ASSIGN(std::vector<pb::ServerRecord> servers, select_servers(request));
    for (pb::ServerRecord& server : servers) {
      server.set_is_added(true);
      *change_.add_servers() = server;
    }
    std::erase_if(servers,
                  [this](const pb::ServerRecord& server) { return !monitor_.is_unassigned(server); });
    const std::size_t member_count =
        servers.size() - std::min<std::size_t>(servers.size(), request.min_spare_count());
    const auto& sets = configuration_.get_sets();
    SetId set_id = sets.empty() ? kNoSet : sets.rbegin()->first;
    WeightChooser weight_chooser(configuration_);
    for (const ServerGroup& group :
         form_groups(servers, member_count / kReplicaCount, request.allow_shared_failure_domains())) {
      pb::SetRecord& set = *change_.add_sets();
      set.set_id(++set_id);
      for (const pb::ServerRecord& server : group) {
        *set.add_members() = make_member(server);
        // Member ids are random, and a disk bootstraps at most one group.
        set.set_instance_id(set.instance_id() ^ server.member_id());
      }
      const auto smallest = std::ranges::min_element(group, {}, &pb::ServerRecord::capacity_bytes);
      set.set_weight(weight_chooser.choose_weight(smallest->capacity_bytes()));
    }
    if (change_.sets().empty() || !configuration_.get_volume().has_recovery()) return {};
    return Error{ErrorCode::kWouldBlock, "only spares can be added until the volume's recovery has ended"};
  }

  Status drain_set(const pb::DrainSet& request) {
    const pb::SetRecord* set = configuration_.find_set(request.set_id());
    if (set == nullptr || is_removed(*set)) {
      return make_error(ErrorCode::kNotFound, "no such set: set_id={}", request.set_id());
    }
    if (!request.cancel()) {
      SHOAL_TRY(check_room_without(set->id()));
      SHOAL_TRY(check_incoming_moves(set->id()));
    }
    (*change_.add_sets() = *set).set_is_draining(!request.cancel());
    return {};
  }

  Status replace_server(const pb::ReplaceServer& request) {
    SHOAL_ASSIGN(const pb::ServerRecord* server, get_server(request.server_name()));
    const pb::SetRecord* set = find_set_by_member_name(*server);
    if (set == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "server {} is not a member of a set", server->name());
    }
    return replace_in_set(*set, server->name(), request.spare_name(), {});
  }

  Status remove_server(const pb::RemoveServer& request) {
    SHOAL_ASSIGN(const pb::ServerRecord* server, get_server(request.server_name()));
    if (const pb::SetRecord* set = find_set_by_member_name(*server)) {
      SHOAL_TRY(replace_in_set(*set, server->name(), "", {server->name()}));
    }
    if (monitor_.find_heartbeat(server->name()) == nullptr) {
      change_.add_removed_server_names(server->name());
    } else {
      pb::ServerRecord& removed = *change_.add_servers() = *server;
      removed.set_is_added(false);
      removed.set_was_removed(true);
    }
    return {};
  }

  Status revive_set(const pb::ConfigRequest& request, std::uint64_t incarnation_id) {
    SHOAL_TRY(plan_set_revival(monitor_, request.revive_set(), request.dry_run(), change_));
    plan_recovery(configuration_, incarnation_id, /*checks_all_files=*/false, change_);
    // No heartbeat proves that a former member has stopped: another server can have its name and address.
    change_.mutable_volume()->mutable_recovery()->set_has_silent_members(true);
    return {};
  }

  Status start_recovery(std::uint64_t incarnation_id) {
    if (!configuration_.get_volume().has_recovery())
      plan_recovery(configuration_, incarnation_id, /*checks_all_files=*/true, change_);
    return {};
  }

  Status update_rebalance(const pb::UpdateRebalance& request) {
    *change_.mutable_volume() = configuration_.get_volume();
    pb::RebalanceSettings& settings = *change_.mutable_volume()->mutable_rebalance();
    if (request.has_is_paused()) settings.set_is_paused(request.is_paused());
    if (request.has_max_bytes_per_second()) settings.set_max_bytes_per_second(request.max_bytes_per_second());
    return {};
  }

  Status restore_backup(const std::string& backup) {
    SHOAL_TRY(check_no_volume());
    SHOAL_ASSIGN(const Configuration restored, Configuration::decode(backup));
    if (!restored.has_volume()) return Error{ErrorCode::kInvalidArgument, "the backup holds no volume"};
    for (const auto& [name, report] : monitor_.get_reports()) {
      const std::uint64_t volume_id = report.heartbeat.volume_id();
      if (volume_id != 0 && volume_id != restored.get_volume().id() &&
          monitor_.find_heartbeat(name) != nullptr) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the backup is of another volume than server {}: volume_id={:x} expected={:x}",
                          name, restored.get_volume().id(), volume_id);
      }
    }
    change_ = restored.to_change();
    change_.set_base_version(configuration_.get_version());
    change_.set_version(get_next_generation(std::max(configuration_.get_version(), restored.get_version())));
    change_.mutable_volume()->set_is_reconciling(true);
    return {};
  }

 private:
  Status check_no_volume() const {
    if (!configuration_.has_volume()) return {};
    return make_error(ErrorCode::kExists, "the volume exists: volume_id={:x}",
                      configuration_.get_volume().id());
  }

  Result<const pb::ServerRecord*> get_server(const std::string& name) const {
    if (const pb::ServerRecord* server = configuration_.find_server(name)) return server;
    return make_error(ErrorCode::kNotFound, "no server has registered under the name {}",
                      escape_name(name.substr(0, kMaxNameLength)));
  }

  Result<const pb::ServerRecord*> get_unassigned_server(const std::string& name) const {
    SHOAL_ASSIGN(const pb::ServerRecord* server, get_server(name));
    if (monitor_.is_unassigned(*server)) {
      if (!monitor_.is_disk_hung(make_member(*server))) return server;
      return make_error(ErrorCode::kNotPermitted, "the disk of server {} hangs", name);
    }
    if (const pb::SetRecord* set = configuration_.find_set_of_member(server->member_id())) {
      return make_error(ErrorCode::kExists, "server {} already belongs to set {}", name, set->id());
    }
    return make_error(ErrorCode::kNotPermitted, "server {} {}", name,
                      monitor_.find_heartbeat(name) == nullptr
                          ? "is not sending heartbeats"
                          : "still holds data of a set or another volume");
  }

  // By name, because the server's disk may have been replaced. Prefers the set that has its current disk.
  [[nodiscard]] const pb::SetRecord* find_set_by_member_name(const pb::ServerRecord& server) const {
    const pb::SetRecord* found = nullptr;
    for (const auto& [set_id, set] : configuration_.get_sets()) {
      if (std::ranges::count(set.members(), server.name(), &pb::RaftMember::name) == 0) continue;
      if (found == nullptr || has_member(set, server.member_id())) found = &set;
    }
    return found;
  }

  Result<std::vector<pb::ServerRecord>> select_servers(const pb::AddServers& request) const {
    std::vector<pb::ServerRecord> servers;
    for (const std::string& name : std::set(request.server_names().begin(), request.server_names().end())) {
      SHOAL_ASSIGN(const pb::ServerRecord* server, get_server(name));
      // A removed server that is still departing can be added again, so that its set can keep it if its
      // successor fails. One that was down has registered again without was_removed.
      if (server->is_added() || configuration_.find_set_of_member(server->member_id()) == nullptr)
        SHOAL_TRY(get_unassigned_server(name));
      servers.push_back(*server);
    }
    if (!servers.empty()) return servers;
    for (const auto& [name, server] : configuration_.get_servers()) {
      if (!server.is_added() && !server.was_removed() && monitor_.is_unassigned(server) &&
          !monitor_.is_disk_hung(make_member(server)))
        servers.push_back(server);
    }
    if (servers.empty())
      return Error{ErrorCode::kNotFound, "no live registered server is waiting to be added"};
    return servers;
  }

  void assign_initial_slots() {
    std::vector<SetShare> shares;
    for (const pb::SetRecord& set : change_.sets()) shares.push_back({set.id(), set.weight(), 0});
    const std::vector<std::uint32_t> targets = compute_target_counts(shares);
    Interval slots;
    for (std::size_t index = 0; index < shares.size(); ++index) {
      slots = {slots.end, slots.end + targets[index]};
      *change_.mutable_layout()->add_assignments() =
          make_assignment(slots, {shares[index].set_id, change_.version(), change_.version()});
    }
  }

  // A drain follows the moves to its set, and those wait for every voter.
  Status check_incoming_moves(SetId drained_id) const {
    const pb::Heartbeat* leader = monitor_.find_leader(drained_id);
    const auto is_incoming = [&](const auto& move) { return move.second.destination().id() == drained_id; };
    if (leader == nullptr || std::ranges::none_of(configuration_.get_moves(), is_incoming)) return {};
    for (const pb::MemberStatus& status : leader->replica().members()) {
      if (!status.is_voter() || status.is_alive()) continue;
      return make_error(ErrorCode::kNotPermitted,
                        "set {} cannot be drained while a move to it waits for server {}, which is down: "
                        "restart or replace that server",
                        drained_id, status.member().name());
    }
    return {};
  }

  Status check_room_without(SetId drained_id) const {
    std::vector<SetShare> shares = configuration_.compute_shares();
    std::ranges::find(shares, drained_id, &SetShare::set_id)->weight = 0;
    if (std::ranges::none_of(shares, [](const SetShare& share) { return share.weight != 0; })) {
      return make_error(ErrorCode::kNotPermitted, "set {} is the last set that can own slots", drained_id);
    }
    std::vector<pb::PlannedMove> moves = plan_moves(shares);
    std::erase_if(moves, [&](const pb::PlannedMove& move) {
      return move.source_set_id() != drained_id &&
             !configuration_.find_set(move.source_set_id())->is_draining();
    });
    return SpacePlanner(monitor_).check_moves_fit(moves);
  }

  Status replace_in_set(const pb::SetRecord& set, const std::string& name, const std::string& spare_name,
                        const std::set<std::string>& excluded_names) {
    SHOAL_TRY(check_set_survives(monitor_, set.id(), {name}));
    Result<const pb::ServerRecord*> spare = choose_spare(monitor_, set, name, excluded_names);
    if (!spare_name.empty()) {
      SHOAL_ASSIGN(spare, get_unassigned_server(spare_name));
      SHOAL_TRY(check_spare_capacity(monitor_, set, **spare));
      (*change_.add_servers() = **spare).set_is_added(true);
    }
    if (!spare) {
      return make_error(ErrorCode::kNotPermitted,
                        "no live spare can replace server {} in set {} ({}): add a server, or drain the set",
                        name, set.id(), spare.error().message);
    }
    const std::uint64_t replaced_id = std::ranges::find(set.members(), name, &pb::RaftMember::name)->id();
    replace_member(*change_.add_sets() = set, replaced_id, **spare, change_.version());
    return {};
  }

  const ServerMonitor& monitor_;
  const Configuration& configuration_;
  pb::ConfigurationChange& change_;
};

}  // namespace

Status plan_admin_change(const ServerMonitor& monitor, const pb::ConfigRequest& request,
                         std::uint64_t random_id, pb::ConfigurationChange& change) {
  const Configuration& configuration = monitor.get_configuration();
  if (request.has_expected_version() && request.expected_version() != configuration.get_version()) {
    return make_error(ErrorCode::kConflict, "the configuration has changed: expected_version={} version={}",
                      request.expected_version(), configuration.get_version());
  }
  AdminPlanner planner(monitor, change);
  if (request.has_create_volume()) return planner.create_volume(request.create_volume(), random_id);
  if (request.has_restore_backup()) return planner.restore_backup(request.restore_backup());
  if (!configuration.has_volume()) return Error{ErrorCode::kNotFound, "the volume has not been created"};
  if (configuration.get_volume().is_reconciling()) {
    // A set that has lost its majority needs these before the restore can finish.
    if (request.has_revive_set()) {
      change.set_version(get_next_generation(find_max_known_version(monitor)));
      return planner.revive_set(request, random_id);
    }
    if (request.has_drain_set() && is_empty_and_leaderless(monitor, request.drain_set().set_id()))
      return planner.drain_set(request.drain_set());
    if (request.has_add_servers()) {
      SHOAL_TRY(planner.add_servers(request.add_servers()));
      if (change.sets().empty()) return {};
    }
    return Error{ErrorCode::kWouldBlock,
                 "the restored configuration is being compared with the sets, each of which needs a leader"};
  }
  if (request.has_add_servers()) return planner.add_servers(request.add_servers());
  if (request.has_drain_set()) return planner.drain_set(request.drain_set());
  if (request.has_replace_server()) return planner.replace_server(request.replace_server());
  if (request.has_remove_server()) return planner.remove_server(request.remove_server());
  if (request.has_revive_set()) return planner.revive_set(request, random_id);
  if (request.has_start_recovery()) return planner.start_recovery(random_id);
  if (request.has_update_rebalance()) return planner.update_rebalance(request.update_rebalance());
  return Error{ErrorCode::kUnsupported, "unknown configuration request"};
}

pb::ChangePlan describe_change(const Configuration& configuration, const pb::ConfigurationChange& change) {
  Configuration next = configuration;
  SHOAL_CHECK(next.apply_change(change));
  pb::ChangePlan plan;
  *plan.mutable_sets() = change.sets();
  for (const pb::SetRecord& set : change.sets()) {
    if (next.shares_failure_domain(set)) plan.add_shared_domain_set_ids(set.id());
  }
  for (const pb::ServerRecord& server : change.servers()) {
    if (server.is_added() && next.find_set_of_member(server.member_id()) == nullptr) {
      plan.add_spare_names(server.name());
    }
  }
  for (const pb::PlannedMove& move : next.plan_remaining_moves()) {
    *plan.add_moves() = move;
    plan.set_moved_slot_count(plan.moved_slot_count() + move.slot_count());
  }
  return plan;
}

}  // namespace shoal
