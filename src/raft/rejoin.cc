#include "raft/rejoin.h"

#include "raft/node.h"

namespace shoal::raft {
namespace {

// A save delays the log by two syncs, so marks that only advance with the log are saved rarely.
constexpr Duration kMarkSaveDelay = 10s;

}  // namespace

Rejoin::Rejoin(Node& node) : node_(node), save_timer_(node.loop) { renew_incarnation(); }

void Rejoin::start() {
  wire::Metadata& metadata = node_.metadata.edit();
  start_time_ = node_.loop.now();
  start_term_ = metadata.term();
  start_last_index_ = get_voting_position().index;
  const RecoveryReport& report = node_.engine.get_recovery_report();
  const bool is_copy = metadata.disk_identity() != report.disk_identity;
  metadata.set_disk_identity(report.disk_identity);
  metadata.set_boot_count(metadata.boot_count() + 1);
  if (is_copy) record_rollback("the data directory is a copy");
  if (report.has_data_loss) record_rollback("the log or the index was damaged");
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
    node_.metadata.save();
    co_await node_.metadata.wait_until_saved();
  }
  is_rejoining_ = false;
  node_.loop.get_logger().info("raft: rejoined: term={} last_index={}", node_.get_term(),
                               node_.engine.get_last_index());
  node_.notify_status_change();
}

wire::RejoinState Rejoin::get_state() const {
  if (!is_rejoining_) return wire::REJOINED;
  if (node_.metadata.get().is_rolled_back()) return wire::ROLLED_BACK;
  return node_.loop.now() - start_time_ < node_.options.rejoin_grace_period ? wire::RESTARTED
                                                                            : wire::GRACE_EXPIRED;
}

pb::HighWaterMark Rejoin::get_own_mark() const {
  pb::HighWaterMark mark;
  if (is_rejoining_) return mark;
  mark.set_member_id(node_.get_id());
  mark.set_boot_count(node_.metadata.get().boot_count());
  mark.set_term(node_.metadata.get_durable_term());
  mark.set_committed_index(std::min(node_.applier.get_commit_index(), node_.engine.get_durable_index()));
  return mark;
}

void Rejoin::export_marks(Marks& marks) const {
  marks = node_.metadata.get().peer_marks();
  if (!is_rejoining_) *marks.Add() = get_own_mark();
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

void Rejoin::check_own_mark(const pb::HighWaterMark& mark) {
  const std::uint64_t boot_count = node_.metadata.get().boot_count();
  const bool is_boot_count_stale = mark.boot_count() > boot_count - (is_rejoining_ ? 1 : 0);
  if (is_rejoining_ && finishing_.empty() &&
      (is_boot_count_stale || mark.term() > start_term_ || mark.committed_index() > start_last_index_)) {
    record_rollback(fmt::format("a peer holds a later mark: boot_count={} term={} committed_index={}",
                                mark.boot_count(), mark.term(), mark.committed_index()));
  }
  if (is_boot_count_stale) {
    node_.metadata.edit().set_boot_count(mark.boot_count() + 1);
    node_.metadata.save();
  }
}

void Rejoin::merge_peer_mark(const pb::HighWaterMark& mark) {
  Marks& marks = *node_.metadata.edit().mutable_peer_marks();
  const auto found = std::ranges::find(marks, mark.member_id(), &pb::HighWaterMark::member_id);
  pb::HighWaterMark& known = found == marks.end() ? *marks.Add() : *found;
  const bool has_restarted = mark.boot_count() > known.boot_count();
  if (!has_restarted && mark.term() <= known.term() && mark.committed_index() <= known.committed_index())
    return;
  known.set_member_id(mark.member_id());
  known.set_boot_count(std::max(known.boot_count(), mark.boot_count()));
  known.set_term(std::max(known.term(), mark.term()));
  known.set_committed_index(std::max(known.committed_index(), mark.committed_index()));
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
