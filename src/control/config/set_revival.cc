#include "control/config/set_revival.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <tuple>

#include "base/common/escape.h"
#include "control/config/set_formation.h"
#include "raft/ballot.h"

namespace shoal {
namespace {

// Longer than a restart of a process, and than any lease that a lost leader has granted.
constexpr Duration kMinSilence = 30s;

bool is_voter(const pb::ReplicaStatus& replica, std::uint64_t member_id) {
  const pb::MemberStatus* member = find_member_status(replica, member_id);
  return member != nullptr && member->is_voter();
}

bool is_quorum(const pb::ReplicaStatus& replica, const std::set<std::uint64_t>& voter_ids) {
  raft::Ballot ballot;
  ballot.voter_count =
      static_cast<int>(std::ranges::count_if(replica.members(), &pb::MemberStatus::is_voter));
  ballot.swap = {replica.incoming_id(), replica.outgoing_id()};
  for (const std::uint64_t voter_id : voter_ids)
    ballot.granted_votes[voter_id].rejoin_state = raft::wire::PROVEN;
  return ballot.has_proven_quorum();
}

class RevivalPlanner {
 public:
  RevivalPlanner(const ServerMonitor& monitor, const pb::SetRecord& set) : monitor_(monitor), set_(set) {
    for (const pb::RaftMember& member : set.members()) add_member(member);
    for (const pb::RaftMember& member : set.departing_members()) add_member(member);
    for (const pb::RaftMember& member : members_) consider_survivor(find_replica(member));
    if (survivor_ == nullptr) return;
    for (const pb::MemberStatus& member : survivor_->replica().members()) add_member(member.member());
  }

  [[nodiscard]] Status check_majority_is_lost() const {
    if (survivor_ == nullptr) return check_no_replica_remains();
    const pb::ReplicaStatus& replica = survivor_->replica();
    if (monitor_.find_leader(set_.id()) != nullptr || replica.has_leader())
      return make_refusal("it has a leader");
    if (replica.may_lack_committed_entries()) return {};
    int voter_count = 0;
    int live_count = 0;
    std::set<std::uint64_t> intact_ids;
    for (const pb::MemberStatus& member : replica.members()) {
      if (!member.is_voter()) continue;
      ++voter_count;
      const pb::Heartbeat* heartbeat = find_replica(member.member());
      live_count += heartbeat != nullptr ? 1 : 0;
      if (heartbeat != nullptr && !heartbeat->replica().is_rolled_back())
        intact_ids.insert(member.member().id());
    }
    if (!is_quorum(replica, intact_ids) && live_count < voter_count) return {};
    return make_refusal(
        fmt::format("{} of its {} voters are running with their disks, and can elect a leader once they "
                    "reach each other. "
                    "If `shoal status` shows a disk as unproven, run `shoal confirm-disks`",
                    live_count, voter_count));
  }

  [[nodiscard]] Status check_silent_members(const std::set<std::string>& lost_names) const {
    std::set<std::string> silent_names;
    for (const pb::RaftMember& member : members_) {
      if (monitor_.find_heartbeat(member.name()) == nullptr) silent_names.insert(member.name());
    }
    // During a restore, the layout may name members that neither the backup nor the survivor knows.
    for (const auto& server : monitor_.get_configuration().get_layout().find_set(set_.id())->servers()) {
      if (monitor_.find_heartbeat(server.name()) == nullptr) silent_names.insert(server.name());
    }
    for (const std::string& name : lost_names) {
      if (!silent_names.contains(name))
        return make_refusal(
            fmt::format("{} is not a silent member", escape_name(name.substr(0, kMaxNameLength))));
    }
    for (const std::string& name : silent_names) {
      if (const Duration silence = monitor_.get_silence(name); silence < kMinSilence) {
        return make_refusal(fmt::format("{} has been silent for only {} s (minimum: {} s)", name,
                                        silence / 1s, kMinSilence / 1s));
      }
    }
    if (silent_names == lost_names) return {};
    return make_refusal(
        fmt::format("a silent member may return, and then nothing is lost. If their disks are gone for good, "
                    "pass --lost {}",
                    fmt::join(silent_names, " --lost ")));
  }

  [[nodiscard]] Result<pb::SetRecord> create_record(std::uint64_t version) const {
    pb::SetRecord set = set_;
    set.clear_members();
    set.clear_departing_members();
    set.clear_revival();
    pb::Revival& revival = *set.mutable_revival();
    revival.set_version(version);
    if (const auto& moves = monitor_.get_configuration().get_moves(); moves.contains(set.id()))
      *revival.mutable_unfinished_move() = moves.at(set.id());
    if (survivor_ != nullptr) {
      *set.add_members() = make_member(survivor_->server());
      revival.set_survivor_last_index(survivor_->replica().last_index());
    } else {
      revival.set_starts_empty(true);
      set.set_is_initialized(false);
    }
    set.set_membership_version(version);
    for (const pb::RaftMember& member : set_.members()) {
      if (set.members_size() < kReplicaCount && is_pending_replacement(member)) *set.add_members() = member;
    }
    for (const pb::RaftMember& member : members_) {
      if (std::ranges::count(set.members(), member.id(), &pb::RaftMember::id) == 0)
        *revival.add_revoked_members() = member;
    }
    while (set.members_size() < kReplicaCount) {
      const Result<const pb::ServerRecord*> spare =
          choose_spare(monitor_, set, "", {}, /*allows_shared_domain=*/true);
      if (!spare) {
        return make_refusal(
            fmt::format("it needs {0} live spares, and {1}. Start the lost servers with empty data "
                        "directories, or add others with `shoal add-servers --spares {0}`",
                        survivor_ == nullptr ? kReplicaCount : kReplicaCount - 1,
                        spare.code() == ErrorCode::kNoSpace ? spare.error().message : "has fewer"));
      }
      replace_member(set, 0, **spare, version);
    }
    *revival.mutable_survivor() = set.members(0);
    return set;
  }

 private:
  // A damaged or diverged replica may still hold data that can be salvaged.
  [[nodiscard]] Status check_no_replica_remains() const {
    for (const auto& [name, report] : monitor_.get_reports()) {
      if (report.heartbeat.replica().group_id() != set_.id() || monitor_.find_heartbeat(name) == nullptr)
        continue;
      return make_refusal(
          fmt::format("no running member has a usable log. To start the set empty, first erase "
                      "the data directory of {}",
                      name));
    }
    return {};
  }

  void add_member(const pb::RaftMember& member) {
    if (std::ranges::count(members_, member.id(), &pb::RaftMember::id) == 0) members_.push_back(member);
  }

  // Returns null unless the member runs with its own disk, has joined the set and has not diverged.
  [[nodiscard]] const pb::Heartbeat* find_replica(const pb::RaftMember& member) const {
    const pb::Heartbeat* heartbeat = monitor_.find_heartbeat(member);
    if (heartbeat == nullptr || heartbeat->replica().role() == pb::ReplicaStatus::DIVERGED) return nullptr;
    return heartbeat->replica().group_id() == set_.id() ? heartbeat : nullptr;
  }

  // True for a former spare that was assigned to the set and has no vote. No former member can use it for a
  // majority.
  [[nodiscard]] bool is_pending_replacement(const pb::RaftMember& member) const {
    const pb::Heartbeat* heartbeat = monitor_.find_heartbeat(member);
    return heartbeat != nullptr && heartbeat != survivor_ &&
           (survivor_ == nullptr || !is_voter(survivor_->replica(), member.id()));
  }

  void consider_survivor(const pb::Heartbeat* heartbeat) {
    const auto get_position = [](const pb::Heartbeat* candidate) {
      const pb::ReplicaStatus& replica = candidate->replica();
      return std::tuple(replica.last_term(), replica.last_index(),
                        is_voter(replica, candidate->server().member_id()));
    };
    if (heartbeat == nullptr || heartbeat->replica().last_index() == 0) return;
    if (survivor_ == nullptr || get_position(heartbeat) > get_position(survivor_)) survivor_ = heartbeat;
  }

  [[nodiscard]] Error make_refusal(std::string_view reason) const {
    return make_error(ErrorCode::kNotPermitted, "set {} cannot be revived: {}", set_.id(), reason);
  }

  const ServerMonitor& monitor_;
  const pb::SetRecord& set_;
  std::vector<pb::RaftMember> members_;  // According to the configuration or to the survivor's log.
  const pb::Heartbeat* survivor_ = nullptr;
};

}  // namespace

Status plan_set_revival(const ServerMonitor& monitor, const pb::ReviveSet& request, bool is_dry_run,
                        pb::ConfigurationChange& change) {
  const pb::SetRecord* set = monitor.get_configuration().find_set(request.set_id());
  if (set == nullptr || is_removed(*set))
    return make_error(ErrorCode::kNotFound, "no such set: set_id={}", request.set_id());
  const RevivalPlanner planner(monitor, *set);
  SHOAL_TRY(planner.check_majority_is_lost());
  SHOAL_TRY(
      planner.check_silent_members({request.lost_server_names().begin(), request.lost_server_names().end()}));
  SHOAL_ASSIGN(*change.add_sets(), planner.create_record(change.version()));
  if (is_dry_run || request.accepts_data_loss()) return {};
  return make_error(
      ErrorCode::kNotPermitted,
      "reviving set {} loses {}: read the output of --dry-run, then pass --accept-data-loss", set->id(),
      change.sets(0).revival().starts_empty() ? "all its data"
                                              : "every confirmed change that its survivor lacks");
}

}  // namespace shoal
