#include "control/config/server_monitor.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "control/node/server_identity.h"
#include "raft/high_water_mark.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxServerCount = 16384;
constexpr std::size_t kMaxRefusalCount = 1024;

}  // namespace

bool is_working_voter(const pb::MemberStatus& member) {
  return member.is_voter() && member.is_alive() && !member.is_rejoining() && !member.is_rebuilding() &&
         member.divergence().empty();
}

const pb::MemberStatus* find_member_status(const pb::ReplicaStatus& replica, std::uint64_t member_id) {
  for (const pb::MemberStatus& member : replica.members()) {
    if (member.member().id() == member_id) return &member;
  }
  return nullptr;
}

ServerMonitor::ServerMonitor(const EventLoop& loop, const Configuration& configuration,
                             Duration liveness_timeout)
    : loop_(loop),
      configuration_(configuration),
      liveness_timeout_(liveness_timeout),
      started_at_(loop.now()) {}

std::map<std::uint64_t, MemberLag> ServerMonitor::compute_lags(const ServerReport& previous,
                                                               const pb::ReplicaStatus& replica) const {
  const auto get_progress = [](const MemberLag& lag) {
    return std::tuple(lag.match_index, lag.rebuilt_bytes, lag.boot_count);
  };
  std::map<std::uint64_t, MemberLag> lags;
  if (replica.role() != pb::ReplicaStatus::LEADER) return lags;
  for (const pb::MemberStatus& member : replica.members()) {
    if (member.match_index() >= replica.last_index()) continue;
    MemberLag& lag =
        lags[member.member().id()] = {.match_index = member.match_index(), .start_time = current_time_};
    if (const auto report = reports_.find(member.member().name()); report != reports_.end()) {
      lag.rebuilt_bytes = report->second.heartbeat.replica().rebuilt_bytes();
      lag.boot_count = report->second.heartbeat.high_water_mark().boot_count();
    }
    const auto previous_lag = previous.lags.find(member.member().id());
    if (previous_lag != previous.lags.end() && get_progress(previous_lag->second) == get_progress(lag))
      lag.start_time = previous_lag->second.start_time;
  }
  return lags;
}

Status ServerMonitor::record_heartbeat(const pb::Heartbeat& heartbeat, ConnectionId connection_id) {
  update_time();
  const pb::ServerRecord& server = heartbeat.server();
  SHOAL_TRY(validate_server_identity(server));
  refusals_.erase(server.address());
  if (Status status = check_heartbeat(heartbeat); !status) {
    if (refusals_.size() < kMaxRefusalCount) {
      refusals_[server.address()] = {fmt::format("server {} at {} is refused: {}", server.name(),
                                                 server.address(), status.error().message),
                                     current_time_};
    }
    return status;
  }
  ServerReport& report = reports_[heartbeat.server().name()];
  const pb::HighWaterMark previous_mark = report.heartbeat.high_water_mark();
  report = {heartbeat, current_time_, connection_id, compute_lags(report, heartbeat.replica())};
  // A restarted member reports no bounds until it has rejoined.
  if (previous_mark.member_id() == heartbeat.server().member_id())
    raft::raise_high_water_mark(*report.heartbeat.mutable_high_water_mark(), previous_mark);
  return {};
}

Status ServerMonitor::check_heartbeat(const pb::Heartbeat& heartbeat) const {
  const pb::ServerRecord& server = heartbeat.server();
  if (server.member_id() == 0 || server.capacity_bytes() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "member_id and capacity_bytes must not be 0: name={}",
                      server.name());
  }
  const std::uint64_t volume_id = configuration_.get_volume().id();
  if (volume_id != 0 && heartbeat.volume_id() != 0 && heartbeat.volume_id() != volume_id) {
    return make_error(ErrorCode::kNotPermitted,
                      "the data directory belongs to another volume: name={} volume_id={:x} expected={:x}",
                      server.name(), heartbeat.volume_id(), volume_id);
  }
  const auto report = reports_.find(server.name());
  const pb::ServerRecord* holder = report == reports_.end() ? configuration_.find_server(server.name())
                                                            : &report->second.heartbeat.server();
  if (holder == nullptr && reports_.size() >= kMaxServerCount) {
    return make_error(ErrorCode::kNoSpace, "too many servers: max_server_count={}", kMaxServerCount);
  }
  if (holder != nullptr && holder->address() != server.address() && is_possibly_alive(server.name())) {
    // A new leader has no evidence yet that the holder runs.
    return make_error(report == reports_.end() ? ErrorCode::kWouldBlock : ErrorCode::kExists,
                      "the server name is in use: name={} address={}", server.name(), holder->address());
  }
  return check_disk_is_unique(server);
}

Status ServerMonitor::check_disk_is_unique(const pb::ServerRecord& server) const {
  const auto make_refusal = [&server](const std::string& owner_name) {
    return make_error(ErrorCode::kExists,
                      "the data directory belongs to storage server {}, not to {}: member_id={:x}",
                      owner_name, server.name(), server.member_id());
  };
  if (const pb::RaftMember* member = configuration_.find_member(server.member_id()))
    return member->name() == server.name() ? Status() : make_refusal(member->name());
  if (find_heartbeat(make_member(server)) != nullptr) return {};
  for (const auto& [name, report] : reports_) {
    if (report.heartbeat.server().member_id() == server.member_id() && is_possibly_alive(name))
      return make_refusal(name);
  }
  return {};
}

std::vector<std::string> ServerMonitor::list_refusals() const {
  std::vector<std::string> messages;
  for (const auto& [address, refusal] : refusals_) {
    if (current_time_ - refusal.time < liveness_timeout_) messages.push_back(refusal.message);
  }
  return messages;
}

void ServerMonitor::remove_obsolete_reports() {
  std::erase_if(refusals_,
                [this](const auto& item) { return current_time_ - item.second.time >= liveness_timeout_; });
  std::erase_if(reports_, [this](const auto& item) {
    return current_time_ - item.second.received_at >= liveness_timeout_ &&
           configuration_.find_server(item.first) == nullptr;
  });
}

bool ServerMonitor::has_complete_view() const {
  return loop_.now() - started_at_ >= liveness_timeout_ / 2 ||
         std::ranges::all_of(configuration_.get_servers(),
                             [this](const auto& item) { return reports_.contains(item.first); });
}

Duration ServerMonitor::get_silence(const std::string& name) const {
  const auto position = reports_.find(name);
  return current_time_ - (position == reports_.end() ? started_at_ : position->second.received_at);
}

const pb::Heartbeat* ServerMonitor::find_heartbeat(const std::string& name) const {
  const auto position = reports_.find(name);
  if (position == reports_.end() || current_time_ - position->second.received_at >= liveness_timeout_) {
    return nullptr;
  }
  return &position->second.heartbeat;
}

const pb::Heartbeat* ServerMonitor::find_heartbeat(const pb::RaftMember& member) const {
  const pb::Heartbeat* heartbeat = find_heartbeat(member.name());
  return heartbeat != nullptr && heartbeat->server().member_id() == member.id() ? heartbeat : nullptr;
}

const pb::Heartbeat* ServerMonitor::find_leader(const pb::ReplicaSet& replica_set) const {
  const pb::Heartbeat* leader = nullptr;
  std::uint64_t max_term = 0;
  for (const pb::ServerEndpoint& server : replica_set.servers()) {
    const pb::Heartbeat* heartbeat = find_heartbeat(server.name());
    if (heartbeat == nullptr || heartbeat->replica().group_id() != replica_set.id()) continue;
    const pb::ReplicaStatus& replica = heartbeat->replica();
    if (replica.role() == pb::ReplicaStatus::REVOKED || replica.role() == pb::ReplicaStatus::DIVERGED)
      continue;
    max_term = std::max(max_term, replica.term());
    if (replica.role() == pb::ReplicaStatus::LEADER && replica.term() == max_term) leader = heartbeat;
  }
  return leader != nullptr && leader->replica().term() == max_term ? leader : nullptr;
}

const pb::Heartbeat* ServerMonitor::find_leader(SetId set_id) const {
  const pb::ReplicaSet* replica_set = configuration_.get_layout().find_set(set_id);
  return replica_set == nullptr ? nullptr : find_leader(*replica_set);
}

bool ServerMonitor::is_disk_hung(const pb::RaftMember& member, Duration min_duration) const {
  const pb::Heartbeat* heartbeat = find_heartbeat(member);
  if (heartbeat == nullptr) return false;
  const std::chrono::seconds duration(heartbeat->replica().diagnostics().sync_latency().hung_seconds());
  return duration > 0s && duration >= min_duration;
}

bool ServerMonitor::is_log_stalled(const pb::Heartbeat& leader, const pb::MemberStatus& member,
                                   Duration min_duration) const {
  if (is_disk_hung(member.member(), min_duration)) return true;
  const ServerReport& report = reports_.at(leader.server().name());
  const auto lag = report.lags.find(member.member().id());
  return lag != report.lags.end() &&
         report.received_at - lag->second.start_time >= std::max(min_duration, liveness_timeout_);
}

bool ServerMonitor::is_unassigned(const pb::ServerRecord& server) const {
  if (configuration_.find_set_of_member(server.member_id()) != nullptr) return false;
  const pb::Heartbeat* heartbeat = find_heartbeat(make_member(server));
  return heartbeat != nullptr && heartbeat->replica().group_id() == 0 &&
         (heartbeat->volume_id() == 0 || heartbeat->volume_id() == configuration_.get_volume().id());
}

pb::VolumeUsage ServerMonitor::get_set_usage(const pb::SetRecord& set) const {
  std::optional<std::uint64_t> available_bytes;
  for (const pb::RaftMember& member : set.members()) {
    if (const pb::Heartbeat* heartbeat = find_heartbeat(member)) {
      available_bytes =
          std::min(available_bytes.value_or(set.weight()), heartbeat->replica().disk_available_bytes());
    }
  }
  pb::VolumeUsage usage;
  usage.set_total_bytes(set.weight());
  usage.set_available_bytes(available_bytes.value_or(0));
  return usage;
}

pb::VolumeUsage ServerMonitor::get_volume_usage() const {
  pb::VolumeUsage usage;
  for (const auto& [set_id, set] : configuration_.get_sets()) {
    const pb::VolumeUsage set_usage = get_set_usage(set);
    usage.set_total_bytes(usage.total_bytes() + set_usage.total_bytes());
    usage.set_available_bytes(usage.available_bytes() + set_usage.available_bytes());
  }
  return usage;
}

}  // namespace shoal
