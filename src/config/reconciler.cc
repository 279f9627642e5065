#include "config/reconciler.h"

#include <algorithm>

#include "config/set_formation.h"
#include "routing/router.h"

namespace shoal {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr std::size_t kMaxConcurrentRequestCount = 64;

struct ObservedSet {
  pb::Heartbeat leader;
  pb::SetDescription description;
};

class Reconciler {
 public:
  Reconciler(Transport& transport, const ServerMonitor& monitor)
      : monitor_(monitor),
        backup_(monitor.get_configuration()),
        layout_(backup_.get_layout()),
        router_(transport, layout_, {.request_timeout = kRequestTimeout}) {}

  // Replies carry the servers' layouts, which may name further sets or remove known ones.
  Task<Status> observe_sets() {
    add_reported_sets();
    while (true) {
      std::vector<Task<Status>> requests;
      for (const auto& [set_id, replica_set] : layout_.get_sets()) {
        if (!observed_sets_.contains(set_id) && !is_absent(replica_set))
          requests.push_back(observe_set(set_id));
      }
      if (requests.empty()) co_return {};
      const std::size_t previous_count = observed_sets_.size();
      const std::vector<Status> statuses =
          co_await await_all(router_.get_loop(), std::move(requests), kMaxConcurrentRequestCount);
      if (observed_sets_.size() == previous_count) co_return statuses.front();
    }
  }

  Status plan_change(pb::ConfigurationChange& change) const {
    SlotMap slot_map = layout_.get_slot_map();
    for (const auto& [set_id, observed] : observed_sets_) {
      for (const auto& assignment : observed.description.identity().assignments()) slot_map.merge(assignment);
    }
    const std::map<SetId, pb::Move> moves = find_unfinished_moves(slot_map);
    change.set_version(get_next_generation(find_max_version(slot_map, moves)));
    (*change.mutable_volume() = backup_.get_volume()).set_is_reconciling(false);
    for (const auto& [source_id, move] : backup_.get_moves()) change.add_finished_move_source_ids(source_id);
    for (const auto& [source_id, move] : moves) *change.add_moves() = move;
    plan_sets(change);
    return plan_assignments(slot_map, change);
  }

 private:
  // The members of a set may all have been replaced since the backup.
  void add_reported_sets() {
    for (const auto& [name, report] : monitor_.get_reports()) {
      const pb::Heartbeat* heartbeat = monitor_.find_heartbeat(name);
      if (heartbeat == nullptr || heartbeat->replica().role() != pb::ReplicaStatus::LEADER) continue;
      pb::ReplicaSet replica_set;
      replica_set.set_id(heartbeat->replica().group_id());
      replica_set.set_version(heartbeat->layout_version());
      for (const pb::MemberStatus& member : heartbeat->replica().members()) {
        pb::ServerEndpoint& endpoint = *replica_set.add_servers();
        endpoint.set_name(member.member().name());
        endpoint.set_address(member.member().address());
      }
      layout_.merge_set(replica_set);
    }
  }

  // True for a set that was removed, or whose servers all report that they never bootstrapped it.
  [[nodiscard]] bool is_absent(const pb::ReplicaSet& replica_set) const {
    return std::ranges::all_of(replica_set.servers(), [&](const pb::ServerEndpoint& server) {
      const pb::Heartbeat* heartbeat = monitor_.find_heartbeat(server.name());
      return heartbeat != nullptr && heartbeat->replica().group_id() == 0;
    });
  }

  Task<Status> observe_set(SetId set_id) {
    const Error no_leader = make_error(ErrorCode::kUnavailable, "set {} has no leader", set_id);
    if (monitor_.find_leader(*layout_.find_set(set_id)) == nullptr) co_return no_leader;
    pb::SetRequest request;
    request.mutable_describe_set();
    const SetReply reply = co_await router_.call_set(set_id, std::move(request));
    const pb::Heartbeat* leader = monitor_.find_leader(*layout_.find_set(set_id));
    if (reply.get_code() != ErrorCode::kOk || leader == nullptr) co_return no_leader;
    observed_sets_[set_id] = {*leader, reply.response.description()};
    co_return {};
  }

  [[nodiscard]] std::map<SetId, pb::Move> find_unfinished_moves(const SlotMap& slot_map) const {
    std::map<SetId, pb::Move> moves;
    for (const auto& [source_id, move] : backup_.get_moves()) {
      if (slot_map.get_max_epoch(SlotSet(move.slots())) < move.epoch()) moves[source_id] = move;
    }
    for (const auto& [set_id, observed] : observed_sets_) {
      const pb::OutgoingMove& outgoing = observed.description.outgoing_move();
      if (outgoing.has_move() && outgoing.phase() != pb::MOVE_PHASE_TRANSFERRED)
        moves[set_id] = outgoing.move();
    }
    return moves;
  }

  [[nodiscard]] std::uint64_t find_max_version(const SlotMap& slot_map,
                                               const std::map<SetId, pb::Move>& moves) const {
    std::uint64_t version =
        std::max({backup_.get_version(), layout_.get_version(), slot_map.get_max_epoch(kAllSlots)});
    for (const auto& [source_id, move] : moves) version = std::max(version, move.epoch());
    for (const auto& [name, report] : monitor_.get_reports()) {
      version = std::max(
          {version, report.heartbeat.layout_version(), report.heartbeat.replica().converged_version()});
    }
    return version;
  }

  void plan_sets(pb::ConfigurationChange& change) const {
    WeightChooser weight_chooser(backup_);
    for (const auto& [set_id, replica_set] : layout_.get_sets()) {
      pb::SetRecord& set = *change.add_sets() = make_removed_set(set_id, change.version());
      if (!is_present(set_id)) continue;
      const ObservedSet& observed = observed_sets_.at(set_id);
      const pb::SetRecord* previous = backup_.find_set(set_id);
      set.set_converged_version(0);
      set.set_is_initialized(observed.description.identity().set_id() == set_id);
      set.set_is_draining(previous != nullptr && previous->is_draining() && has_undrained_set());
      set.set_weight(previous != nullptr
                         ? previous->weight()
                         : weight_chooser.choose_weight(observed.leader.server().capacity_bytes()));
      plan_members(observed.leader.replica(), set, change);
    }
  }

  // During a membership change the log lists more than kReplicaCount members.
  void plan_members(const pb::ReplicaStatus& leader, pb::SetRecord& set,
                    pb::ConfigurationChange& change) const {
    std::vector<pb::MemberStatus> members(leader.members().begin(), leader.members().end());
    std::ranges::sort(members, std::greater(), [](const pb::MemberStatus& member) {
      return std::tuple(member.is_alive(), member.is_voter(), member.member().id());
    });
    for (const pb::MemberStatus& member : members) {
      *(set.members_size() < kReplicaCount ? set.add_members() : set.add_departing_members()) =
          member.member();
      if (const pb::ServerRecord* server = backup_.find_server(member.member().name())) {
        (*change.add_servers() = *server).set_is_added(true);
      }
    }
  }

  // A source deletes its copy when the layout shows the new owner, so an unfinished move keeps the old one.
  Status plan_assignments(const SlotMap& slot_map, pb::ConfigurationChange& change) const {
    SlotMap sources;
    for (const pb::Move& move : change.moves()) {
      sources.merge(SlotSet(move.slots()), {move.source_set_id(), move.epoch() - 1, change.version()});
    }
    Status status;
    sources.visit(kAllSlots, [&](Interval interval, const SlotOwner& source) {
      slot_map.visit(SlotSet(interval), [&](Interval slots, SlotOwner owner) {
        if (source.set_id != kNoSet && owner.epoch > source.epoch) owner = source;
        owner.version = change.version();
        *change.mutable_layout()->add_assignments() = make_assignment(slots, owner);
        if (!is_present(owner.set_id)) {
          status = make_error(ErrorCode::kUnavailable, "set {} owns slots but has no members", owner.set_id);
        }
      });
    });
    return status;
  }

  [[nodiscard]] bool is_present(SetId set_id) const {
    return observed_sets_.contains(set_id) && !layout_.find_set(set_id)->servers().empty();
  }

  [[nodiscard]] bool has_undrained_set() const {
    return std::ranges::any_of(observed_sets_, [this](const auto& item) {
      const pb::SetRecord* previous = backup_.find_set(item.first);
      return is_present(item.first) && (previous == nullptr || !previous->is_draining());
    });
  }

  const ServerMonitor& monitor_;
  const Configuration& backup_;
  VolumeLayout layout_;
  Router router_;
  std::map<SetId, ObservedSet> observed_sets_;
};

}  // namespace

Task<Status> reconcile_with_sets(Transport& transport, ConfigStore& store, const ServerMonitor& monitor) {
  Reconciler reconciler(transport, monitor);
  SHOAL_CO_TRY(co_await reconciler.observe_sets());
  co_return co_await store.commit_change([&](pb::ConfigurationChange& change) {
    const bool is_reconciling = store.get_configuration().get_volume().is_reconciling();
    return is_reconciling ? reconciler.plan_change(change) : Status();
  });
}

}  // namespace shoal
