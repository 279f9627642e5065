#include "raft/rebuild_pacer.h"

#include "raft/node.h"
#include "storage/rebuild_log_limits.h"

namespace shoal::raft {
namespace {

// Parts of the write budget: granted at the start of a copy, and in proportion to its progress.
constexpr double kInitialFraction = 0.25;
constexpr double kProgressFraction = 0.625;
// The most that a debt takes of each grant, so that writes never stop for the rest of the copy.
constexpr double kRepaidFraction = 0.75;
// Granted whenever the member has caught up. A slow one then needs a bounded time to catch up again, which
// each step of its promotion requires.
constexpr std::uint64_t kMaxCaughtUpCredit = kGiB;
// After the copy, the member must receive the log faster than it grows.
constexpr std::uint64_t kAcknowledgedBytesPerGrantedByte = 2;
// A rebuild that makes no progress for this long delays no proposal.
constexpr Duration kStallTimeout = 2s;
// Bulk proposals leave this much for small ones, which thus do not wait unless they are many.
constexpr std::int64_t kReservedSmallCredit = kMiB;
// The part of it that no proposal with a payload may spend, so that locks are renewed during any writes.
constexpr std::int64_t kReservedMetadataCredit = kReservedSmallCredit / 2;
// Such a proposal leaves more the larger it is: all of kReservedSmallCredit at the size of a bulk proposal.
constexpr std::int64_t kReservedCreditPerByte = 8;

}  // namespace

bool RebuildPacer::is_caught_up(const RemoteMember& member) const {
  return !member.replicator.get_rebuild_index() &&
         member.replicator.get_match_index() >= previous_commit_index_;
}

// Of several members, the one that lags most follows once the previous one has caught up.
RemoteMember* RebuildPacer::select_member() {
  RemoteMember* selected = nullptr;
  for (auto& [id, member] : quorum_.get_members()) {
    if (!member.is_alive() || !member.replicator.is_recovering()) continue;
    if (id == progress_.member_id && !is_caught_up(member)) return &member;
    if (selected == nullptr || member.replicator.get_match_index() < selected->replicator.get_match_index())
      selected = &member;
  }
  return selected;
}

void RebuildPacer::handle_tick() {
  RemoteMember* member = select_member();
  const bool has_caught_up = member != nullptr && is_caught_up(*member);
  previous_commit_index_ = node_.applier.get_commit_index();
  const Progress previous = std::exchange(progress_, {});
  if (member == nullptr) {
    expiry_time_ = MonotonicTime::min();
    return;
  }
  progress_ = {member->replicator.get_member().id(), member->contact.rebuilt_bytes,
               member->replicator.get_acknowledged_bytes()};
  if (progress_ == previous && !has_caught_up) return;
  expiry_time_ = node_.loop.now() + kStallTimeout;
  const StorageSpace space = node_.engine.get_space();
  const auto budget = static_cast<double>(storage::get_rebuild_write_budget(space));
  const auto initial_bytes = static_cast<std::uint64_t>(budget * kInitialFraction);
  const std::uint64_t state_bytes =
      node_.engine.get_statistics().blob_bytes + node_.engine.estimate_index_bytes();
  const auto get_progress_grant = [&](std::uint64_t copied_bytes) {
    return budget * kProgressFraction * static_cast<double>(copied_bytes) /
           static_cast<double>(std::max(state_bytes, copied_bytes + 1));
  };
  const std::uint64_t remaining_bytes = member->replicator.get_rebuild_index()
                                            ? state_bytes - std::min(state_bytes, progress_.copied_bytes)
                                            : 0;
  const double margin = static_cast<double>(storage::get_rebuild_log_limit(space)) - budget;
  max_debt_bytes_ = static_cast<std::uint64_t>(get_progress_grant(remaining_bytes) * kRepaidFraction +
                                               margin * (kInitialFraction + kProgressFraction));
  if (has_caught_up) {
    if (!std::exchange(has_refused_, false) && member->is_voter) member->replicator.finish_recovery();
    return reset_credit(std::min(initial_bytes, kMaxCaughtUpCredit));
  }
  if (progress_.member_id != previous.member_id || progress_.copied_bytes < previous.copied_bytes ||
      progress_.acknowledged_bytes < previous.acknowledged_bytes) {
    return reset_credit(initial_bytes);
  }
  const double granted_bytes = get_progress_grant(progress_.copied_bytes - previous.copied_bytes);
  const auto repaid_bytes =
      std::min(debt_bytes_, static_cast<std::uint64_t>(granted_bytes * kRepaidFraction));
  debt_bytes_ -= repaid_bytes;
  grant_credit(static_cast<std::uint64_t>(granted_bytes) - repaid_bytes +
               (progress_.acknowledged_bytes - previous.acknowledged_bytes) /
                   kAcknowledgedBytesPerGrantedByte);
}

void RebuildPacer::reset_credit(std::uint64_t byte_count) {
  bulk_credit_ = small_credit_ = 0;
  debt_bytes_ = 0;
  grant_credit(byte_count);
}

void RebuildPacer::grant_credit(std::uint64_t byte_count) {
  bulk_credit_ += static_cast<std::int64_t>(byte_count / 2);
  small_credit_ += static_cast<std::int64_t>(byte_count / 2);
}

bool RebuildPacer::has_small_payload_credit(std::uint64_t byte_count) const {
  return node_.loop.now() >= expiry_time_ ||
         small_credit_ >
             kReservedMetadataCredit + kReservedCreditPerByte * static_cast<std::int64_t>(byte_count);
}

bool RebuildPacer::try_reserve_bytes(std::uint64_t byte_count, bool is_bulk, bool may_borrow) {
  if (node_.loop.now() >= expiry_time_) return true;
  std::int64_t& credit = is_bulk ? bulk_credit_ : small_credit_;
  std::int64_t& other_credit = is_bulk ? small_credit_ : bulk_credit_;
  const auto cost = static_cast<std::int64_t>(byte_count);
  const std::int64_t surplus = other_credit - (is_bulk ? kReservedSmallCredit : 0);
  const std::int64_t borrowed_credit = std::max<std::int64_t>(std::min(cost - credit, surplus), 0);
  credit += borrowed_credit;
  other_credit -= borrowed_credit;
  if (credit > 0) {
    credit -= cost;
    return true;
  }
  has_refused_ = true;
  if (!may_borrow || debt_bytes_ + byte_count > max_debt_bytes_) return false;
  debt_bytes_ += byte_count;
  return true;
}

}  // namespace shoal::raft
