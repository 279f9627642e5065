#include "raft/rejoin.h"

#include "base/common/safety_rule.h"
#include "raft/high_water_mark.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

// A save delays the log by two syncs, so marks that only advance with the log are saved rarely.
constexpr Duration kMarkSaveDelay = 10s;
constexpr std::uint64_t kMaxEpochStep = std::uint64_t{1} << 32U;
constexpr LogPosition kUnknownLogEnd{UINT64_MAX, UINT64_MAX};

LogPosition decode_position(const wire::EntryPosition& position) {
  return {position.term(), position.index()};
}

void raise_position(wire::EntryPosition& position, LogPosition other) {
  if (other <= decode_position(position)) return;
  position.set_term(other.term);
  position.set_index(other.index);
}

}  // namespace

Term compute_skipped_term_count(const EventLoop& loop) {
  constexpr Term kMinSkippedTermCount = Term{1} << 20U;
  return kMinSkippedTermCount + Duration(loop.get_wall_time_ns()) / 100ms;
}

Rejoin::Rejoin(Node& node) : node_(node), save_timer_(node.loop) { renew_incarnation(); }

void Rejoin::start() {
  wire::Metadata& metadata = node_.metadata.edit();
  start_term_ = metadata.term();
  start_last_index_ = get_voting_position().index;
  const RecoveryReport& report = node_.engine.get_recovery_report();
  const bool is_copy = metadata.disk_identity() != report.disk_identity;
  metadata.set_disk_identity(report.disk_identity);
  const bool is_new_disk = metadata.boot_count() == 0;
  metadata.set_boot_count(metadata.boot_count() + 1);
  const HostMark mark = read_host_mark(node_.options.host_memory);
  const bool is_own_mark = mark.member_id == node_.get_id() && is_enforced(SafetyRule::kRequireProofOfDisk);
  const bool is_behind_mark = is_own_mark && !is_on_disk(mark);
  if (is_behind_mark || report.has_data_loss) record_lost_log_end(is_own_mark ? mark : HostMark());
  if (is_behind_mark) {
    record_rollback(fmt::format("the host holds a later mark: term={} log_index={} metadata_sequence={}",
                                mark.term, mark.log_index, mark.metadata_sequence));
  }
  if (is_copy) record_rollback("the data directory is a copy");
  if (report.has_data_loss) record_rollback("the log or the index was damaged");
  const bool continues_epoch =
      is_own_mark && mark.epoch != 0 && mark.epoch == metadata.epoch() && !metadata.is_rolled_back();
  if (!continues_epoch) begin_epoch_after(metadata.epoch());
  // A host mark that is on the disk proves that the frame was not acknowledged.
  if (!continues_epoch && report.torn_last_index != 0) record_torn_frame(report.torn_last_index);
  node_.metadata.save();
  if (continues_epoch || is_new_disk || !is_enforced(SafetyRule::kRequireProofOfDisk)) {
    accept_proof();
  } else {
    withdraw_proof();
  }
}

// Applied entries are committed, and a log that ends in a later term holds every committed entry of the
// earlier ones. A rebuild may have replaced the marked entry in either case.
bool Rejoin::is_on_disk(const HostMark& mark) const {
  const StorageEngine& engine = node_.engine;
  return node_.metadata.get_durable_sequence() >= mark.metadata_sequence && node_.get_term() >= mark.term &&
         (engine.get_term(mark.log_index) == mark.log_term ||
          engine.get_applied_position().index >= mark.log_index ||
          get_last_position(engine).term > mark.log_term);
}

// A mark without an epoch was withdrawn by an earlier start, whose bound still holds.
void Rejoin::record_lost_log_end(const HostMark& mark) {
  wire::Metadata& metadata = node_.metadata.edit();
  if (mark.epoch != 0 && mark.epoch >= metadata.epoch()) {
    raise_position(*metadata.mutable_lost_log_end(), {mark.log_term, mark.log_index});
  } else if (!metadata.has_lost_log_end()) {
    raise_position(*metadata.mutable_lost_log_end(), kUnknownLogEnd);
  }
}

// A term is durable before any of its entries is.
void Rejoin::record_torn_frame(LogIndex last_index) {
  node_.loop.get_logger().warn(
      "raft: the last log frame is torn or damaged, and may have been acknowledged: last_index={}",
      node_.engine.get_last_index());
  raise_position(*node_.metadata.edit().mutable_torn_log_end(), {node_.get_term(), last_index});
}

wire::LogLoss Rejoin::get_loss_after(LogPosition position) const {
  const wire::Metadata& metadata = node_.metadata.get();
  if (position < decode_position(metadata.lost_log_end())) return wire::LOG_LOSS_KNOWN;
  return position < decode_position(metadata.torn_log_end()) ? wire::LOG_LOSS_TORN_FRAME
                                                             : wire::LOG_LOSS_NONE;
}

bool Rejoin::lacks_committed_entries() const {
  const wire::Membership& membership = node_.memberships.get_latest();
  if (membership.revival_version() > node_.memberships.get_applied().revival_version()) return false;
  const LogPosition end = get_last_position(node_.engine);
  const auto refutes_log = [&](const pb::HighWaterMark& mark) {
    return is_member(membership, mark.member_id()) && end.term <= mark.term() &&
           end.index < mark.committed_index();
  };
  return refutes_log(received_own_mark_) ||
         std::ranges::any_of(node_.metadata.get().peer_marks(), refutes_log);
}

void Rejoin::update_host_mark() {
  // A host mark must not make the next start forget that its proof is a confirmation.
  if (!has_proof_ || node_.metadata.get_durable_sequence() < confirmation_sequence_) return;
  const LogIndex log_index = node_.engine.get_durable_index();
  write_host_mark(node_.options.host_memory, {.member_id = node_.get_id(),
                                              .epoch = node_.metadata.get().epoch(),
                                              .metadata_sequence = node_.metadata.get_durable_sequence(),
                                              .term = node_.metadata.get_durable_term(),
                                              .log_index = log_index,
                                              .log_term = node_.engine.get_term(log_index).value()});
}

void Rejoin::accept_proof() {
  has_proof_ = true;
  update_host_mark();
}

void Rejoin::withdraw_proof() {
  has_proof_ = false;
  HostMark mark = read_host_mark(node_.options.host_memory);
  mark.epoch = 0;
  write_host_mark(node_.options.host_memory, mark);
}

// The step is random, so that two starts from copies of one disk get different epochs.
void Rejoin::begin_epoch_after(std::uint64_t epoch) {
  node_.metadata.edit().set_epoch(epoch + 1 + node_.loop.generate_random() % kMaxEpochStep);
}

Status Rejoin::confirm_disk() {
  if (node_.metadata.get().is_rolled_back())
    return Error{ErrorCode::kNotPermitted, "the disk is known to be old, copied or damaged"};
  if (has_proof_) return {};
  node_.loop.get_logger().warn("raft: an administrator has confirmed the disk: term={} last_index={}",
                               node_.get_term(), node_.engine.get_last_index());
  node_.observe_term(node_.get_term() + compute_skipped_term_count(node_.loop));
  node_.metadata.edit().set_is_confirmed(true);
  node_.metadata.save();
  confirmation_sequence_ = node_.metadata.get().sequence();
  accept_proof();
  node_.notify_status_change();
  return {};
}

void Rejoin::accept_torn_frame() {
  node_.loop.get_logger().warn(
      "raft: an administrator accepts the loss of an invalid last frame: last_index={}",
      node_.engine.get_last_index());
  is_torn_frame_accepted_ = true;
}

bool Rejoin::has_consent() const {
  const wire::Metadata& metadata = node_.metadata.get();
  return (metadata.is_confirmed() && has_proof_) || (metadata.has_torn_log_end() && is_torn_frame_accepted_);
}

void Rejoin::end_confirmation() {
  if (!node_.metadata.get().is_confirmed() || !has_proof_) return;
  node_.metadata.edit().clear_is_confirmed();
  node_.metadata.edit().clear_torn_log_end();
  node_.metadata.save();
}

void Rejoin::renew_incarnation() { incarnation_ = node_.loop.generate_random() | 1U; }

LogPosition Rejoin::get_voting_position() const {
  const wire::Metadata& metadata = node_.metadata.get();
  return std::max(get_last_position(node_.engine), {metadata.discarded_term(), metadata.discarded_index()});
}

Task<> Rejoin::save_voting_position() {
  const LogPosition position = get_voting_position();
  node_.metadata.edit().set_discarded_term(position.term);
  node_.metadata.edit().set_discarded_index(position.index);
  node_.metadata.save();
  co_await node_.metadata.wait_until_saved();
}

void Rejoin::finish() {
  if (is_rejoining_ && finishing_.empty()) finishing_.spawn(save_and_finish());
}

// Until the end of a rollback is durable, a restart would bring it back, so it is not announced.
Task<> Rejoin::save_and_finish() {
  if (node_.metadata.get().is_rolled_back()) {
    node_.engine.clear_data_loss();
    node_.metadata.edit().set_is_rolled_back(false);
    node_.metadata.edit().clear_lost_log_end();
    node_.metadata.save();
  }
  if (node_.metadata.get().has_torn_log_end()) {
    node_.metadata.edit().clear_torn_log_end();
    node_.metadata.save();
  }
  if (!has_proof_) co_await node_.metadata.wait_until_saved();
  is_rejoining_ = false;
  rejoin_term_ = node_.get_term();
  rejoin_position_ = get_voting_position();
  accept_proof();
  node_.loop.get_logger().info("raft: rejoined: term={} last_index={}", node_.get_term(),
                               node_.engine.get_last_index());
  node_.notify_status_change();
}

wire::RejoinState Rejoin::get_state() const {
  if (!is_rejoining_) return wire::REJOINED;
  if (node_.metadata.get().is_rolled_back()) return wire::ROLLED_BACK;
  return has_proof_ ? wire::PROVEN : wire::UNPROVEN;
}

pb::HighWaterMark Rejoin::get_own_mark() const {
  pb::HighWaterMark mark;
  mark.set_member_id(node_.get_id());
  mark.set_epoch(node_.metadata.get().epoch());
  if (is_rejoining_) return mark;
  mark.set_boot_count(node_.metadata.get().boot_count());
  mark.set_term(node_.metadata.get_durable_term());
  mark.set_committed_index(std::min(node_.applier.get_commit_index(), node_.engine.get_durable_index()));
  if (echoed_position_) {
    mark.set_echoed_term(echoed_position_->term);
    mark.set_echoed_index(echoed_position_->index);
  }
  return mark;
}

void Rejoin::export_marks(Marks& marks) const {
  marks = node_.metadata.get().peer_marks();
  *marks.Add() = get_own_mark();
  if (is_rejoining_ && received_own_mark_.member_id() != 0) *marks.Add() = received_own_mark_;
}

void Rejoin::add_mark(const pb::HighWaterMark& mark) {
  if (mark.member_id() == node_.get_id()) {
    check_own_mark(mark);
  } else if (is_member(node_.memberships.get_latest(), mark.member_id())) {
    merge_peer_mark(mark);
  }
}

void Rejoin::add_marks(const Marks& marks) {
  for (const pb::HighWaterMark& mark : marks) add_mark(mark);
}

// The first mark may describe an earlier process. Only this process raises it afterwards.
void Rejoin::add_store_mark(const pb::HighWaterMark& mark) {
  add_mark(mark);
  if (is_leader_refuted_by(mark)) return mark_restored({mark.term(), mark.committed_index()});
  if (mark.member_id() != node_.get_id() || is_rejoining_ || !node_.is_running()) return;
  const LogPosition received{mark.echoed_term(), mark.echoed_index()};
  if (echoed_position_ && received > std::max(*echoed_position_, rejoin_position_))
    return mark_restored(received);
  const LogIndex index = get_own_mark().committed_index();
  echoed_position_ = std::max({echoed_position_.value_or(received), received,
                               LogPosition{node_.engine.get_term(index).value_or(0), index}});
}

// A process never removes an entry that it has marked as committed, and that entry's term is at most the
// mark's. A loss that an administrator has accepted precedes the term in which the process rejoined.
bool Rejoin::is_log_refuted_by(const pb::HighWaterMark& own_mark) const {
  return own_mark.epoch() >= node_.metadata.get().epoch() && own_mark.term() >= rejoin_term_ &&
         (own_mark.committed_index() > get_voting_position().index ||
          node_.engine.get_term(own_mark.committed_index()) > own_mark.term());
}

// A leader has every entry that was committed up to its term, unless an administrator has accepted a loss.
bool Rejoin::is_leader_refuted_by(const pb::HighWaterMark& peer_mark) const {
  const wire::Membership& membership = node_.memberships.get_latest();
  return node_.leader && peer_mark.member_id() != node_.get_id() &&
         is_member(membership, peer_mark.member_id()) && membership.uncertain_elections().empty() &&
         membership.revival_version() == 0 && peer_mark.term() <= node_.get_term() &&
         (peer_mark.committed_index() > node_.engine.get_last_index() ||
          node_.engine.get_term(peer_mark.committed_index()) > peer_mark.term());
}

// Such a process may have reused a term, so a catch-up could not repair its log.
void Rejoin::mark_restored(LogPosition marked_position) {
  node_.mark_diverged(fmt::format(
      "the process is behind a mark of its set, as after the restore of a virtual machine: term={} "
      "committed_index={}",
      marked_position.term, marked_position.index));
}

void Rejoin::check_own_mark(const pb::HighWaterMark& mark) {
  if (!is_rejoining_ && is_log_refuted_by(mark)) return mark_restored({mark.term(), mark.committed_index()});
  raise_high_water_mark(received_own_mark_, mark);
  const std::uint64_t boot_count = node_.metadata.get().boot_count();
  const bool is_boot_count_stale = mark.boot_count() > boot_count - (is_rejoining_ ? 1 : 0);
  const bool is_epoch_stale =
      mark.epoch() > node_.metadata.get().epoch() && is_enforced(SafetyRule::kCheckMemberEpoch);
  if (is_rejoining_ && finishing_.empty() &&
      (is_epoch_stale || is_boot_count_stale || mark.term() > start_term_ ||
       mark.committed_index() > start_last_index_)) {
    // A later epoch also refutes the host mark from which an earlier bound came.
    if (is_epoch_stale || !node_.metadata.get().has_lost_log_end())
      raise_position(*node_.metadata.edit().mutable_lost_log_end(), kUnknownLogEnd);
    record_rollback(
        fmt::format("a peer holds a later mark: epoch={} boot_count={} term={} committed_index={}",
                    mark.epoch(), mark.boot_count(), mark.term(), mark.committed_index()));
    node_.metadata.save();
  }
  if (is_epoch_stale) begin_epoch_after(mark.epoch());
  if (is_boot_count_stale) node_.metadata.edit().set_boot_count(mark.boot_count() + 1);
  if (is_epoch_stale || is_boot_count_stale) node_.metadata.save();
}

void Rejoin::merge_peer_mark(const pb::HighWaterMark& mark) {
  Marks& marks = *node_.metadata.edit().mutable_peer_marks();
  const auto found = std::ranges::find(marks, mark.member_id(), &pb::HighWaterMark::member_id);
  pb::HighWaterMark& known = found == marks.end() ? *marks.Add() : *found;
  const bool has_restarted = mark.boot_count() > known.boot_count() || mark.epoch() > known.epoch();
  if (!raise_high_water_mark(known, mark) && !has_restarted) return;
  known.set_epoch(std::max(known.epoch(), mark.epoch()));
  if (has_restarted) {
    save_marks();
  } else if (!std::exchange(has_unsaved_marks_, true)) {
    save_timer_.start(kMarkSaveDelay, [this] { save_marks(); });
  }
}

void Rejoin::record_rollback(std::string_view evidence) {
  if (node_.metadata.get().is_rolled_back()) return;
  node_.loop.get_logger().warn("raft: the disk may have lost data, and must be caught up: {}", evidence);
  node_.metadata.edit().set_is_rolled_back(true);
  node_.metadata.save();
  if (has_proof_) {
    // A leader may count this incarnation already.
    withdraw_proof();
    renew_incarnation();
    node_.follower.reset();
  }
  node_.notify_status_change();
}

void Rejoin::save_marks() {
  Marks& marks = *node_.metadata.edit().mutable_peer_marks();
  const auto is_obsolete = [this](const pb::HighWaterMark& mark) {
    return !is_member(node_.memberships.get_latest(), mark.member_id());
  };
  marks.erase(std::remove_if(marks.begin(), marks.end(), is_obsolete), marks.end());
  has_unsaved_marks_ = false;
  save_timer_.cancel();
  node_.metadata.save();
}

}  // namespace shoal::raft
