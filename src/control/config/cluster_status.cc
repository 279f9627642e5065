#include "control/config/cluster_status.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "control/config/set_formation.h"
#include "control/config/space_planner.h"
#include "control/config/spare_capacity.h"
#include "protocol/dropped_entry_warnings.h"
#include "protocol/member_status.h"

namespace shoal {
namespace {

pb::ServerStatus build_server_status(const ServerMonitor& monitor, const pb::ServerRecord& server) {
  pb::ServerStatus status;
  *status.mutable_server() = server;
  status.set_is_alive(monitor.find_heartbeat(server.name()) != nullptr);
  status.set_silence_ms(monitor.get_silence(server.name()) / 1ms);
  if (const auto report = monitor.get_reports().find(server.name()); report != monitor.get_reports().end()) {
    const pb::Heartbeat& heartbeat = report->second.heartbeat;
    status.set_available_bytes(heartbeat.replica().disk_available_bytes());
    status.set_stored_bytes(heartbeat.stored_bytes());
    status.set_layout_version(heartbeat.layout_version());
    status.set_role(heartbeat.replica().role());
    *status.mutable_diagnostics() = heartbeat.replica().diagnostics();
    status.set_set_id(heartbeat.replica().group_id());
  }
  // An erased server cannot be assigned until the store has recorded its new member id.
  const bool has_unrecorded_disk =
      server.is_added() && status.is_alive() && monitor.find_heartbeat(make_member(server)) == nullptr;
  const pb::SetRecord* set = monitor.get_configuration().find_set_of_member(server.member_id());
  if (set != nullptr && !monitor.get_configuration().get_layout().is_removed(set->id())) {
    status.set_set_id(set->id());
    status.set_state(has_member(*set, server.member_id()) ? pb::ServerStatus::MEMBER
                                                          : pb::ServerStatus::DEPARTING);
  } else if (server.was_removed() && !server.is_added() && !status.is_alive()) {
    status.set_state(pb::ServerStatus::REMOVED);
  } else if ((status.set_id() != kNoSet || has_unrecorded_disk) && monitor.get_configuration().has_volume()) {
    status.set_state(pb::ServerStatus::DEPARTING);
  } else if (server.is_added()) {
    status.set_state(pb::ServerStatus::SPARE);
  } else {
    status.set_state(server.was_removed() ? pb::ServerStatus::REMOVED : pb::ServerStatus::REGISTERED);
  }
  return status;
}

pb::SetStatus::Health assess_health(const pb::SetRecord& set, const pb::SetStatus& status) {
  if (!set.is_initialized()) return pb::SetStatus::INITIALIZING;
  if (status.leader_name().empty() || status.is_disputed()) return pb::SetStatus::UNAVAILABLE;
  if (!is_converged(set) || std::ranges::any_of(status.members(), &pb::MemberStatus::is_rebuilding)) {
    return pb::SetStatus::REBUILDING;
  }
  return std::ranges::count_if(status.members(), is_working_voter) < kReplicaCount ? pb::SetStatus::DEGRADED
                                                                                   : pb::SetStatus::HEALTHY;
}

pb::SetStatus build_set_status(const ServerMonitor& monitor, const pb::SetRecord& set) {
  pb::SetStatus status;
  status.set_id(set.id());
  status.set_is_draining(set.is_draining());
  status.set_capacity_bytes(set.weight());
  const pb::Heartbeat* leader = monitor.find_leader(set.id());
  if (leader != nullptr) {
    status.set_leader_name(leader->server().name());
    status.set_stored_bytes(leader->stored_bytes());
    status.set_is_disputed(leader->replica().is_disputed());
  }
  status.set_shares_failure_domain(
      monitor.get_configuration().shares_failure_domain(set) ||
      (leader != nullptr && do_voters_share_failure_domain(monitor.get_configuration(), leader->replica())));
  for (const pb::RaftMember& member : set.members()) {
    pb::MemberStatus& member_status = *status.add_members();
    const auto* leader_view =
        leader == nullptr ? nullptr : find_member_status(leader->replica(), member.id());
    if (leader_view != nullptr) {
      member_status = *leader_view;
    } else {
      member_status.set_is_alive(monitor.find_heartbeat(member) != nullptr);
    }
    *member_status.mutable_member() = member;
    if (const pb::Heartbeat* heartbeat = monitor.find_heartbeat(member))
      add_own_report(heartbeat->replica(), member_status);
  }
  status.set_health(assess_health(set, status));
  return status;
}

void report_checksum_mismatch(const ServerMonitor& monitor, pb::SetStatus& set, pb::ClusterStatus& status) {
  const pb::Heartbeat* leader = monitor.find_leader(set.id());
  if (leader == nullptr || !leader->replica().has_checksum_mismatch()) return;
  status.add_warnings(
      fmt::format("the write checksums of set {} differ, and its replicas are being compared", set.id()));
  if (set.health() == pb::SetStatus::HEALTHY) set.set_health(pb::SetStatus::DEGRADED);
}

void report_overload(const ServerMonitor& monitor, pb::SetStatus& set, pb::ClusterStatus& status) {
  const pb::Heartbeat* leader = monitor.find_leader(set.id());
  if (leader == nullptr || !leader->is_overloaded()) return;
  status.add_warnings(fmt::format("set {} is overloaded: most requests take over 1 s to reach its leader {}",
                                  set.id(), leader->server().name()));
  if (set.health() == pb::SetStatus::HEALTHY) set.set_health(pb::SetStatus::DEGRADED);
}

// A member answers Raft heartbeats even if it cannot write its log.
void report_stalled_logs(const ServerMonitor& monitor, pb::SetStatus& set, pb::ClusterStatus& status) {
  const pb::Heartbeat* leader = monitor.find_leader(set.id());
  if (leader == nullptr) return;
  const auto& members = leader->replica().members();
  const auto voter_count = std::ranges::count_if(members, &pb::MemberStatus::is_voter);
  auto writing_count = std::ranges::count_if(members, is_working_voter);
  for (const pb::MemberStatus& member : members) {
    if (!is_working_voter(member) || !monitor.is_log_stalled(*leader, member)) continue;
    status.add_warnings(
        fmt::format("server {} of set {} {}", member.member().name(), set.id(),
                    member.is_out_of_space() ? "has no space for its log" : "acknowledges no log entries"));
    --writing_count;
    if (writing_count <= voter_count / 2) set.set_health(pb::SetStatus::UNAVAILABLE);
    if (set.health() == pb::SetStatus::HEALTHY) set.set_health(pb::SetStatus::DEGRADED);
  }
}

// During a restore, the layout can name sets and members that no record has, because none of them has sent a
// heartbeat. Returns the record of set `set_id`, with the layout's servers as its members in that case.
pb::SetRecord make_displayed_set(const ServerMonitor& monitor, SetId set_id) {
  const Configuration& configuration = monitor.get_configuration();
  const auto& endpoints = configuration.get_layout().find_set(set_id)->servers();
  pb::SetRecord set;
  set.set_id(set_id);
  set.set_is_initialized(true);
  if (const pb::SetRecord* record = configuration.find_set(set_id)) {
    set = *record;
    const auto is_recorded = [record](const pb::ServerEndpoint& endpoint) {
      return std::ranges::count(record->members(), endpoint.name(), &pb::RaftMember::name) > 0 ||
             std::ranges::count(record->departing_members(), endpoint.name(), &pb::RaftMember::name) > 0;
    };
    if (std::ranges::all_of(endpoints, is_recorded) || monitor.find_leader(set_id) != nullptr) return set;
  }
  set.clear_members();
  for (const pb::ServerEndpoint& endpoint : endpoints) {
    pb::RaftMember& member = *set.add_members();
    member.set_name(endpoint.name());
    member.set_address(endpoint.address());
    if (const pb::ServerRecord* server = configuration.find_server(endpoint.name()))
      member.set_id(server->member_id());
  }
  return set;
}

// A restored backup may lack a member that is down, or have it as a spare.
void add_down_members(const ServerMonitor& monitor, pb::ClusterStatus& status) {
  const auto get_name = [](const pb::ServerStatus& server) -> const auto& { return server.server().name(); };
  auto& servers = *status.mutable_servers();
  for (const pb::SetStatus& set : status.sets()) {
    for (const pb::MemberStatus& member : set.members()) {
      const std::string& name = member.member().name();
      if (monitor.find_heartbeat(name) != nullptr) continue;
      const auto position = std::ranges::find(servers, name, get_name);
      pb::ServerStatus& server = position == servers.end() ? *servers.Add() : *position;
      server.mutable_server()->set_name(name);
      server.mutable_server()->set_address(member.member().address());
      server.set_silence_ms(monitor.get_silence(name) / 1ms);
      server.set_set_id(set.id());
      server.set_state(pb::ServerStatus::MEMBER);
    }
  }
  std::ranges::sort(servers, {}, get_name);
}

void add_set_statuses(const ServerMonitor& monitor, pb::ClusterStatus& status) {
  const Configuration& configuration = monitor.get_configuration();
  std::map<SetId, SlotSet> slots_by_owner =
      configuration.get_layout().get_slot_map().group_by_owner(kAllSlots);
  const std::vector<SetShare> shares = configuration.compute_shares();
  const std::vector<std::uint32_t> targets = compute_target_counts(shares);
  std::map<SetId, std::uint32_t> target_counts;
  for (std::size_t index = 0; index < shares.size(); ++index)
    target_counts[shares[index].set_id] = targets[index];
  for (const SetId set_id : configuration.get_layout().list_current_sets()) {
    pb::SetStatus& set = *status.add_sets() = build_set_status(monitor, make_displayed_set(monitor, set_id));
    set.set_slot_count(slots_by_owner[set_id].count_values());
    set.set_target_slot_count(target_counts[set_id]);
    report_stalled_logs(monitor, set, status);
    report_checksum_mismatch(monitor, set, status);
    report_overload(monitor, set, status);
  }
}

void add_remaining_work(const Configuration& configuration, pb::ClusterStatus& status) {
  std::map<SetId, std::uint32_t> outgoing_counts;
  std::map<SetId, std::uint64_t> copied_bytes;
  for (const pb::MoveProgress& move : status.moves()) {
    outgoing_counts[move.source_set_id()] += move.slot_count();
    copied_bytes[move.source_set_id()] += move.copied_bytes();
  }
  for (const pb::PlannedMove& move : configuration.plan_remaining_moves()) {
    outgoing_counts[move.source_set_id()] += move.slot_count();
  }
  for (const pb::SetStatus& set : status.sets()) {
    const std::uint32_t slot_count = outgoing_counts[set.id()];
    // `slot_count` can include slots that the set is still receiving.
    const std::uint64_t byte_count =
        set.stored_bytes() / std::max({set.slot_count(), slot_count, 1U}) * slot_count;
    status.set_remaining_slot_count(status.remaining_slot_count() + slot_count);
    status.set_remaining_bytes(status.remaining_bytes() + byte_count -
                               std::min(byte_count, copied_bytes[set.id()]));
  }
}

void add_loss_warnings(const ServerMonitor& monitor, pb::ClusterStatus& status) {
  const auto reports_loss = [&monitor](const pb::MemberStatus& member) {
    const pb::Heartbeat* heartbeat = monitor.find_heartbeat(member.member());
    return heartbeat != nullptr && heartbeat->replica().may_lack_committed_entries();
  };
  for (const pb::SetStatus& set : status.sets()) {
    if (!set.leader_name().empty() || std::ranges::none_of(set.members(), reports_loss)) continue;
    status.add_warnings(fmt::format(
        "set {0} elects no leader, because every running member's log may lack confirmed changes. "
        "Start any stopped member, or see `shoal revive-set {0} --dry-run`",
        set.id()));
  }
}

void add_move_warnings(const ServerMonitor& monitor, pb::ClusterStatus& status) {
  for (const pb::MoveProgress& move : status.moves()) {
    if (move.is_handoff_stalled()) {
      status.add_warnings(fmt::format(
          "{} slots have no owner: set {} has handed them off, and set {} has not received the last changes",
          move.slot_count(), move.source_set_id(), move.destination_set_id()));
    }
    if (move.error().empty()) continue;
    status.add_warnings(fmt::format("the move from set {} to set {} makes no progress: {}",
                                    move.source_set_id(), move.destination_set_id(), move.error()));
  }
  const SpacePlanner space(monitor);
  std::set<SetId> destination_ids;
  for (const pb::PlannedMove& move : monitor.get_configuration().plan_remaining_moves())
    destination_ids.insert(move.destination_set_id());
  for (const SetId set_id : destination_ids) {
    if (monitor.find_leader(set_id) == nullptr || !space.is_full(set_id)) continue;
    status.add_warnings(fmt::format(
        "set {} is too full to receive its share of the slots. Add servers or remove files", set_id));
  }
}

void add_index_warnings(const ServerMonitor& monitor, pb::ClusterStatus& status) {
  for (const auto& [name, report] : monitor.get_reports()) {
    const std::uint64_t segment_count =
        report.heartbeat.replica().diagnostics().scrub().inconsistent_segment_count();
    if (segment_count == 0) continue;
    status.add_warnings(
        fmt::format("server {0} keeps the garbage of {1} segments, because its index contradicts itself. "
                    "If this lasts, run `shoal replace-server {0}`",
                    name, segment_count));
  }
}

void add_relay_warning(const ServerMonitor& monitor, pb::ClusterStatus& status) {
  std::vector<std::string> names;
  for (const auto& [name, report] : monitor.get_reports()) {
    if (report.heartbeat.is_relayed() && monitor.find_heartbeat(name) != nullptr) names.push_back(name);
  }
  if (names.empty()) return;
  status.add_warnings(
      fmt::format("servers such as {} reach the configuration leader only through others; check the network: "
                  "server_count={}",
                  names.front(), names.size()));
}

void add_link_warnings(const ServerMonitor& monitor, pb::ClusterStatus& status) {
  for (const auto& [name, report] : monitor.get_reports()) {
    if (monitor.find_heartbeat(name) == nullptr) continue;
    std::vector<std::string_view> leader_names;
    for (const SetId set_id : report.heartbeat.relayed_set_ids()) {
      if (const pb::Heartbeat* leader = monitor.find_leader(set_id))
        leader_names.emplace_back(leader->server().name());
    }
    if (leader_names.empty()) continue;
    status.add_warnings(fmt::format("server {} reaches {} only through other servers; check the network",
                                    name, fmt::join(leader_names, ", ")));
  }
}

bool has_owner_with_health(const pb::ClusterStatus& status, pb::SetStatus::Health health) {
  return std::ranges::any_of(status.sets(), [&](const pb::SetStatus& set) {
    return set.slot_count() > 0 && set.health() == health;
  });
}

}  // namespace

pb::ClusterStatus build_cluster_status(const ServerMonitor& monitor,
                                       const std::vector<pb::MoveProgress>& moves) {
  const Configuration& configuration = monitor.get_configuration();
  pb::ClusterStatus status;
  status.set_config_version(configuration.get_version());
  for (const auto& [name, server] : configuration.get_servers()) {
    *status.add_servers() = build_server_status(monitor, server);
  }
  for (const auto& [name, report] : monitor.get_reports()) {
    add_dropped_entry_warnings(name, report.heartbeat.replica(), status);
    if (!report.heartbeat.replica().dropped_entry_files().empty()) status.set_needs_recovery(true);
    if (const std::string& failure = report.heartbeat.replica().rebuild_failure();
        !failure.empty() && monitor.find_heartbeat(name) != nullptr)
      status.add_warnings(fmt::format("server {} cannot be rebuilt: {}", name, failure));
  }
  for (const std::string& message : monitor.list_refusals()) status.add_warnings(message);
  for (const std::string& message : list_spare_warnings(monitor)) status.add_warnings(message);
  add_index_warnings(monitor, status);
  add_relay_warning(monitor, status);
  add_link_warnings(monitor, status);
  if (!configuration.has_volume()) return status;

  status.set_layout_version(configuration.get_layout().get_version());
  *status.mutable_volume() = configuration.get_volume();
  *status.mutable_usage() = monitor.get_volume_usage();
  status.mutable_moves()->Add(moves.begin(), moves.end());
  add_set_statuses(monitor, status);
  if (configuration.get_volume().is_reconciling()) add_down_members(monitor, status);
  add_loss_warnings(monitor, status);
  add_move_warnings(monitor, status);
  add_remaining_work(configuration, status);
  status.set_is_initialized(!configuration.get_volume().is_reconciling() &&
                            !has_owner_with_health(status, pb::SetStatus::INITIALIZING));
  status.set_is_serving(status.is_initialized() &&
                        std::ranges::none_of(moves, &pb::MoveProgress::is_handoff_stalled) &&
                        !has_owner_with_health(status, pb::SetStatus::UNAVAILABLE));
  status.set_is_balanced(status.is_initialized() && status.remaining_slot_count() == 0 &&
                         std::ranges::none_of(status.sets(), &pb::SetStatus::is_draining));
  return status;
}

}  // namespace shoal
