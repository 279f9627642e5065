#include "raft/replica.h"

#include "raft/bootstrap.h"
#include "raft/node.h"
#include "raft/revival.h"
#include "raft/status.h"
#include "raft/write_confirmation.h"

namespace shoal {
namespace {

constexpr Duration kMaxHandoverTime = 1s;

Task<> revoke_once_started(raft::Node& node) {
  co_await node.wait_until_started();
  node.revoke();
}

raft::Leader* find_leader(const raft::Node& node) { return node.is_running() ? node.leader.get() : nullptr; }

Future<Result<std::any>> propose_entry(raft::Node& node, LogEntry entry, Urgency urgency,
                                       MonotonicTime deadline) {
  const Promise<Result<std::any>> promise(node.loop);
  if (raft::Leader* leader = find_leader(node)) {
    leader->propose(std::make_shared<LogEntry>(std::move(entry)), urgency, promise, deadline);
  } else {
    promise.set_value(ErrorCode::kNotLeader);
  }
  return promise.get_future();
}

Status check_member_id(const raft::Node& node, std::uint64_t member_id) {
  if (member_id == node.get_id()) return {};
  return make_error(ErrorCode::kNotFound, "the server has another disk: member_id={:x} expected={:x}",
                    node.get_id(), member_id);
}

}  // namespace

Replica::Replica(Transport& transport, StorageEngine& engine, ReplicaOptions options)
    : transport_(transport), engine_(engine), options_(std::move(options)) {
  SHOAL_CHECK(options_.heartbeat_interval > 0s && options_.election_timeout > options_.heartbeat_interval &&
              options_.rebuild_bytes_per_second > 0);
}

Replica::~Replica() = default;

void Replica::start(StateMachine& state_machine) {
  SHOAL_CHECK(!node_);
  node_ = std::make_unique<raft::Node>(transport_, engine_, state_machine, options_);
  node_->start();
}

Task<> Replica::prepare_to_stop() {
  node_->election.disable_campaigns();
  if (find_leader(*node_) == nullptr) co_return;
  const Term term = node_->get_term();
  co_await node_->prepare_handover();
  const MonotonicTime deadline = node_->loop.now() + kMaxHandoverTime;
  // The successor may need this replica's vote, so wait until it is known to lead.
  while (node_->loop.now() < deadline && (node_->get_term() == term || node_->get_known_leader().id() == 0)) {
    if (node_->leader && !node_->leader->start_transfer()) co_return;
    co_await node_->status_changed.wait_for(
        std::min(options_.heartbeat_interval, deadline - node_->loop.now()));
  }
}

Task<std::uint64_t> Replica::get_member_id() {
  co_await node_->wait_until_started();
  co_return node_->get_id();
}

pb::ReplicaStatus Replica::get_status() const { return raft::collect_status(*node_); }

Status Replica::bootstrap_group(std::uint64_t group_id, const std::vector<pb::RaftMember>& initial_members) {
  return raft::bootstrap_group(*node_, group_id, initial_members);
}

void Replica::bootstrap_group_by_addresses(std::vector<Address> addresses, const Address& own_address) {
  node_->spawn(raft::bootstrap_group_by_addresses(*node_, std::move(addresses), own_address));
}

void Replica::suggest_handover(std::uint64_t successor_id) {
  if (node_->leader) node_->leader->suggest_handover(successor_id);
}

void Replica::set_reference_time(std::uint64_t wall_time_ns) {
  node_->wall_clocks.set_reference(Duration(wall_time_ns), node_->loop.now());
}

std::uint64_t Replica::get_agreed_time_ns() { return node_->get_agreed_time().count(); }

void Replica::set_desired_members(std::uint64_t version, std::vector<pb::RaftMember> members) {
  if (const Status status = raft::validate_members(members); !status) {
    node_->loop.get_logger().error("raft: ignored desired members: version={}: {}", version,
                                   status.error().to_string());
    return;
  }
  node_->memberships.set_desired_members(version, std::move(members));
}

void Replica::set_address_overrides(std::vector<pb::RaftMember> members) {
  node_->memberships.set_address_overrides(std::move(members));
}

Status Replica::propose_desired_members(const std::vector<pb::RaftMember>& members) {
  SHOAL_TRY(raft::validate_members(members));
  raft::Leader* leader = find_leader(*node_);
  return leader == nullptr ? Status(ErrorCode::kNotLeader) : leader->propose_desired_members(members);
}

DesiredMembers Replica::get_desired_members() const {
  const auto& latest = node_->memberships.get_latest();
  return {.members = {latest.desired_members().begin(), latest.desired_members().end()},
          .version = latest.desired_version(),
          .is_converged = node_->memberships.get_applied().converged_version() == latest.desired_version()};
}

void Replica::revive_group(std::uint64_t version, std::vector<pb::RaftMember> members,
                           std::vector<pb::RaftMember> revoked_members) {
  node_->spawn(raft::revive_group(*node_, version, std::move(members), std::move(revoked_members)));
}

void Replica::revoke() { node_->spawn(revoke_once_started(*node_)); }

Status Replica::confirm_disk(std::uint64_t member_id) {
  SHOAL_TRY(check_member_id(*node_, member_id));
  return node_->rejoin.confirm_disk();
}

Status Replica::accept_torn_frame(std::uint64_t member_id) {
  SHOAL_TRY(check_member_id(*node_, member_id));
  node_->rejoin.accept_torn_frame();
  return {};
}

bool Replica::try_release_log(const raft::UncertainElections& elections) {
  return node_->dropped_entries.try_release_log(elections);
}

bool Replica::has_diverged() const {
  return !node_->metadata.get().divergence().empty() ||
         (node_->leader && node_->leader->lacks_checksum_quorum());
}

Task<Result<std::vector<Bytes>>> Replica::read_unapplied_commands() {
  std::vector<Bytes> commands;
  SHOAL_CO_TRY(co_await raft::visit_unapplied_entries(engine_, [&commands](const LogEntry& entry) {
    if (raft::get_kind(entry) == raft::EntryKind::kCommand) commands.push_back(entry.command);
  }));
  co_return commands;
}

pb::HighWaterMark Replica::get_high_water_mark() const { return node_->rejoin.get_own_mark(); }

void Replica::add_high_water_mark(const pb::HighWaterMark& mark) { node_->rejoin.add_store_mark(mark); }

Task<Result<pb::ReplicaComparison>> Replica::compare_replicas(bool scrub) {
  return node_->comparison.compare_replicas(scrub);
}

Task<Status> Replica::confirm_writes(std::uint64_t previous_index, WriteQuorum quorum) {
  return raft::confirm_writes(*node_, previous_index, quorum);
}

void Replica::report_inconsistency(const Error& error) {
  if (node_->leader) node_->leader->report_inconsistency(error.message);
}

void Replica::resign_leadership() {
  if (node_->leader) node_->resign(std::nullopt);
}

Future<Result<std::any>> Replica::propose_empty_entry() {
  return propose_entry(*node_, {.kind = static_cast<std::uint8_t>(raft::EntryKind::kEmpty)},
                       Urgency::kImmediate, MonotonicTime::max());
}

Future<Result<std::any>> Replica::propose_before(MonotonicTime deadline, Bytes command,
                                                 std::vector<Bytes> payloads, Urgency urgency) {
  return propose_entry(*node_, {.command = std::move(command), .payloads = std::move(payloads)}, urgency,
                       deadline);
}

void Replica::flush_deferred() {
  if (raft::Leader* leader = find_leader(*node_)) leader->flush_deferred();
}

Duration Replica::delegate_lease(Duration max_duration) {
  const MonotonicTime now = node_->loop.now();
  if (!has_leader_lease()) return 0s;
  const MonotonicTime expiry_time = std::min(now + max_duration, node_->leader->get_lease_expiry());
  node_->election.extend_delegation(expiry_time);
  return expiry_time - now;
}

void Replica::end_delegation() { node_->election.end_delegation(); }

bool Replica::has_leader_lease() const {
  const raft::Leader* leader = find_leader(*node_);
  return leader != nullptr && leader->has_lease();
}

Task<Status> Replica::confirm_leadership() {
  if (has_leader_lease()) co_return Status();
  const Term term = node_->get_term();
  while (find_leader(*node_) != nullptr && !node_->leader->is_serving())
    co_await node_->status_changed.wait();
  if (find_leader(*node_) == nullptr) co_return ErrorCode::kNotLeader;
  if (!has_leader_lease()) SHOAL_CO_TRY(co_await node_->leader->confirm_term());
  if (find_leader(*node_) == nullptr || node_->get_term() != term) co_return ErrorCode::kNotLeader;
  co_return Status();
}

std::uint64_t Replica::get_term() const { return node_->get_term(); }

Address Replica::get_leader_address() const { return node_->get_known_leader().address(); }

std::uint64_t Replica::get_revival_version() const {
  return node_->memberships.get_latest().revival_version();
}

std::uint64_t Replica::get_uncertain_election_term() const {
  const auto& elections = node_->memberships.get_latest().uncertain_elections();
  return elections.empty() ? 0 : elections.rbegin()->term();
}

std::uint64_t Replica::get_last_index() const { return node_->engine.get_last_index(); }

std::uint64_t Replica::get_commit_index() const { return node_->applier.get_commit_index(); }

pb::CommitState Replica::get_commit_state() const {
  return node_->leader ? node_->leader->get_commit_state(node_->loop.now()) : pb::COMMIT_STATE_NORMAL;
}

std::uint64_t Replica::get_fully_replicated_index() const {
  const pb::ReplicaStatus status = get_status();
  std::uint64_t index = status.commit_index();
  for (const pb::MemberStatus& member : status.members()) {
    if (member.is_voter()) index = std::min(index, member.match_index());
  }
  return index;
}

MonotonicTime Replica::get_unanimous_round_time() const {
  return node_->leader ? node_->leader->get_unanimous_round_time() : MonotonicTime::min();
}

void Replica::end_retention_before(LogIndex index) {
  if (node_->leader) node_->leader->end_retention_before(index);
}

double Replica::get_available_fraction() const {
  const StorageSpace space = engine_.get_space();
  return static_cast<double>(space.available_bytes) /
         static_cast<double>(std::max<std::uint64_t>(space.total_bytes, 1));
}

StorageSpace Replica::get_space() const {
  StorageSpace space = engine_.get_space();
  if (!node_->leader) return space;
  std::int64_t compacted_usable_bytes =
      space.usable_bytes + static_cast<std::int64_t>(space.compactable_bytes);
  space.leader_usable_bytes = compacted_usable_bytes;
  // Admission leaves more than 1/4 of the reserve free, so other data has filled the disk of a follower with
  // less. While the others outnumber such members, they count as failed, and do not stop changes of records.
  std::uint64_t min_free_bytes = space.free_bytes;
  int exhausted_count = 0;
  int working_count = 1;
  for (const auto& [member_id, member] : node_->leader->get_quorum().get_members()) {
    const auto& reported = member.contact.space;
    if (!member.is_voter || !member.is_alive() || reported.total_bytes() == 0) continue;
    space.total_bytes = std::min(space.total_bytes, reported.total_bytes());
    space.available_bytes = std::min(space.available_bytes, reported.available_bytes());
    min_free_bytes = std::min(min_free_bytes, reported.free_bytes());
    const std::int64_t reserve_bytes =
        static_cast<std::int64_t>(reported.available_bytes()) - reported.usable_bytes();
    if (static_cast<std::int64_t>(reported.free_bytes()) < reserve_bytes / 4) {
      ++exhausted_count;
    } else {
      ++working_count;
      space.free_bytes = std::min(space.free_bytes, reported.free_bytes());
    }
    space.usable_bytes = std::min(space.usable_bytes, reported.usable_bytes());
    space.writable_bytes = std::min(space.writable_bytes, reported.writable_bytes());
    space.is_out_of_space |= member.contact.is_out_of_space;
    space.applied_index = std::min(space.applied_index, member.contact.applied_index);
    compacted_usable_bytes =
        std::min(compacted_usable_bytes,
                 reported.usable_bytes() + static_cast<std::int64_t>(reported.compactable_bytes()));
  }
  if (working_count <= exhausted_count) space.free_bytes = min_free_bytes;
  space.compactable_bytes = static_cast<std::uint64_t>(compacted_usable_bytes - space.usable_bytes);
  return space;
}

}  // namespace shoal
