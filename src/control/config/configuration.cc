#include "control/config/configuration.h"

#include <algorithm>
#include <set>

#include "control/node/checksummed_record.h"

namespace shoal {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kMaxAppliedRequestCount = 256;

bool have_same_servers(const pb::ReplicaSet& left, const pb::ReplicaSet& right) {
  return std::ranges::equal(left.servers(), right.servers(), [](const auto& first, const auto& second) {
    return first.name() == second.name() && first.address() == second.address();
  });
}

}  // namespace

bool has_member(const pb::SetRecord& set, std::uint64_t member_id) {
  return std::ranges::count(set.members(), member_id, &pb::RaftMember::id) > 0;
}

pb::RaftMember make_member(const pb::ServerRecord& server) {
  pb::RaftMember member;
  member.set_id(server.member_id());
  member.set_name(server.name());
  member.set_address(server.address());
  return member;
}

pb::ReplicaSet make_replica_set(const pb::SetRecord& set, std::uint64_t version) {
  pb::ReplicaSet replica_set;
  replica_set.set_id(set.id());
  replica_set.set_version(version);
  if (set.revival().has_unfinished_move())
    *replica_set.mutable_move_at_revival() = set.revival().unfinished_move();
  for (const auto* members : {&set.members(), &set.departing_members()}) {
    for (const pb::RaftMember& member : *members) {
      if (std::ranges::count(replica_set.servers(), member.name(), &pb::ServerEndpoint::name) > 0) continue;
      pb::ServerEndpoint& endpoint = *replica_set.add_servers();
      endpoint.set_name(member.name());
      endpoint.set_address(member.address());
    }
  }
  return replica_set;
}

pb::SetRecord make_removed_set(SetId set_id, std::uint64_t version) {
  pb::SetRecord set;
  set.set_id(set_id);
  set.set_membership_version(version);
  set.set_converged_version(version);
  return set;
}

Result<Configuration> Configuration::decode(std::string_view snapshot) {
  pb::ConfigurationChange change;
  SHOAL_TRY(decode_record(snapshot, kFormatVersion, change));
  Configuration configuration;
  SHOAL_TRY(configuration.apply_change(change));
  return configuration;
}

std::string Configuration::encode() const { return encode_record(to_change(), kFormatVersion); }

pb::ConfigurationChange Configuration::to_change() const {
  pb::ConfigurationChange change;
  change.set_version(version_);
  *change.mutable_volume() = volume_;
  *change.mutable_layout() = layout_.get_delta(0);
  for (const auto& [name, server] : servers_) *change.add_servers() = server;
  for (const auto& [set_id, set] : sets_) *change.add_sets() = set;
  for (const auto& [source_id, move] : moves_) *change.add_moves() = move;
  change.mutable_cancelled_moves()->Add(cancelled_moves_.begin(), cancelled_moves_.end());
  change.mutable_applied_requests()->Add(applied_requests_.begin(), applied_requests_.end());
  return change;
}

pb::ConfigurationChange Configuration::begin_change() const {
  pb::ConfigurationChange change;
  change.set_base_version(version_);
  change.set_version(version_ + 1);
  return change;
}

Status Configuration::apply_change(const pb::ConfigurationChange& change) {
  if (change.base_version() != version_) {
    return make_error(ErrorCode::kConflict, "the configuration has changed: base_version={} version={}",
                      change.base_version(), version_);
  }
  version_ = change.version();
  if (change.has_volume()) volume_ = change.volume();
  for (const std::string& name : change.removed_server_names()) servers_.erase(name);
  for (const pb::ServerRecord& server : change.servers()) servers_[server.name()] = server;
  for (const pb::SetRecord& set : change.sets()) {
    pb::SetRecord& record = sets_[set.id()];
    const std::uint64_t instance_id = set.instance_id() != 0 ? set.instance_id() : record.instance_id();
    (record = set).set_instance_id(instance_id);
  }
  for (const SetId source_id : change.finished_move_source_ids()) moves_.erase(source_id);
  for (const pb::Move& move : change.moves()) moves_[move.source_set_id()] = move;
  for (const pb::Move& move : change.cancelled_moves()) cancelled_moves_.push_back(move);
  for (const pb::Move& discarded : change.discarded_moves()) {
    std::erase_if(cancelled_moves_, [&](const pb::Move& move) {
      return move.epoch() == discarded.epoch() && move.source_set_id() == discarded.source_set_id();
    });
  }
  for (const pb::AppliedRequest& request : change.applied_requests()) applied_requests_.push_back(request);
  while (applied_requests_.size() > kMaxAppliedRequestCount) applied_requests_.pop_front();
  apply_layout_change(change);
  if (!change.sets().empty()) index_members();
  return {};
}

void Configuration::apply_layout_change(const pb::ConfigurationChange& change) {
  pb::LayoutDelta delta = change.layout();
  const bool is_whole_layout = delta.version() != 0;
  if (!is_whole_layout) {
    for (const pb::SetRecord& set : change.sets()) {
      pb::ReplicaSet replica_set = make_replica_set(set, version_);
      const pb::ReplicaSet* previous = layout_.find_set(set.id());
      if (previous == nullptr || set.membership_version() == version_ ||
          !have_same_servers(*previous, replica_set)) {
        *delta.add_replica_sets() = std::move(replica_set);
      }
    }
    if (!delta.assignments().empty() || !delta.replica_sets().empty() || delta.revival_count() != 0 ||
        delta.repaired_revival_count() != 0)
      delta.set_version(version_);
  }
  layout_.merge(delta);
}

void Configuration::index_members() {
  set_id_by_member_id_.clear();
  for (const auto& [set_id, set] : sets_) {
    for (const pb::RaftMember& member : set.members()) set_id_by_member_id_[member.id()] = set_id;
    for (const pb::RaftMember& member : set.departing_members()) set_id_by_member_id_[member.id()] = set_id;
  }
}

const pb::ServerRecord* Configuration::find_server(const std::string& name) const {
  const auto position = servers_.find(name);
  return position == servers_.end() ? nullptr : &position->second;
}

const pb::Move* Configuration::find_cancelled_move(SetId destination_id) const {
  const auto position = std::ranges::find(cancelled_moves_, destination_id,
                                          [](const pb::Move& move) { return move.destination().id(); });
  return position == cancelled_moves_.end() ? nullptr : &*position;
}

const pb::SetRecord* Configuration::find_set(SetId set_id) const {
  const auto position = sets_.find(set_id);
  return position == sets_.end() ? nullptr : &position->second;
}

const pb::SetRecord* Configuration::find_set_of_member(std::uint64_t member_id) const {
  const auto position = set_id_by_member_id_.find(member_id);
  return position == set_id_by_member_id_.end() ? nullptr : find_set(position->second);
}

const pb::RaftMember* Configuration::find_member(std::uint64_t member_id) const {
  const pb::SetRecord* set = find_set_of_member(member_id);
  if (set == nullptr) return nullptr;
  const auto& members = has_member(*set, member_id) ? set->members() : set->departing_members();
  return &*std::ranges::find(members, member_id, &pb::RaftMember::id);
}

bool Configuration::shares_failure_domain(const pb::SetRecord& set) const {
  std::set<std::string> domains;
  return std::ranges::any_of(set.members(), [&](const pb::RaftMember& member) {
    const pb::ServerRecord* server = find_server(member.name());
    return server != nullptr && !domains.insert(server->failure_domain()).second;
  });
}

const pb::AppliedRequest* Configuration::find_applied_request(std::uint64_t request_id) const {
  const auto position = std::ranges::find(applied_requests_, request_id, &pb::AppliedRequest::request_id);
  return position == applied_requests_.end() ? nullptr : &*position;
}

SlotMap Configuration::compute_future_slot_map() const {
  SlotMap slot_map = layout_.get_slot_map();
  for (const auto& [source_id, move] : moves_) {
    slot_map.merge(SlotSet(move.slots()), {move.destination().id(), move.epoch(), 0});
  }
  return slot_map;
}

std::vector<SetShare> Configuration::compute_shares() const {
  std::map<SetId, SlotSet> slots_by_owner = compute_future_slot_map().group_by_owner(kAllSlots);
  std::vector<SetShare> shares;
  for (const auto& [set_id, set] : sets_) {
    if (is_removed(set)) continue;
    shares.push_back({.set_id = set_id,
                      .weight = set.is_draining() ? 0 : set.weight(),
                      .slot_count = static_cast<std::uint32_t>(slots_by_owner[set_id].count_values())});
  }
  return shares;
}

std::vector<pb::PlannedMove> Configuration::plan_remaining_moves() const {
  if (!has_volume()) return {};
  return plan_moves(compute_shares());
}

}  // namespace shoal
