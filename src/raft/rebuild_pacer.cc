#include "raft/rebuild_pacer.h"

#include "raft/node.h"
#include "storage/rebuild_log_limits.h"

namespace shoal::raft {
namespace {

// Parts of the write budget: granted at the start of a copy, and in proportion to its progress.
constexpr double kInitialFraction = 0.25;
constexpr double kProgressFraction = 0.625;
// After the copy, the member must receive the log faster than it grows.
constexpr std::uint64_t kAcknowledgedBytesPerGrantedByte = 2;
// A rebuild that makes no progress for this long delays no proposal.
constexpr Duration kStallTimeout = 2s;
// Bulk proposals leave this much for small ones, which thus do not wait unless they are many.
constexpr std::int64_t kReservedSmallCredit = kMiB;

}  // namespace

// Of several such members, the others follow once the first has caught up.
RebuildPacer::Progress RebuildPacer::measure_progress() const {
  for (const auto& [id, member] : quorum_.get_members()) {
    if (member.is_alive() && member.replicator.is_recovering())
      return {id, member.contact.rebuilt_bytes, member.replicator.get_acknowledged_bytes()};
  }
  return {};
}

void RebuildPacer::handle_tick() {
  const Progress previous = std::exchange(progress_, measure_progress());
  if (progress_.member_id == 0) expiry_time_ = MonotonicTime::min();
  if (progress_.member_id == 0 || progress_ == previous) return;
  expiry_time_ = node_.loop.now() + kStallTimeout;
  const auto budget = static_cast<double>(storage::get_rebuild_write_budget(node_.engine.get_space()));
  if (progress_.member_id != previous.member_id || progress_.copied_bytes < previous.copied_bytes ||
      progress_.acknowledged_bytes < previous.acknowledged_bytes) {
    bulk_credit_ = small_credit_ = 0;
    grant_credit(static_cast<std::uint64_t>(budget * kInitialFraction));
    return;
  }
  const std::uint64_t copied_bytes = progress_.copied_bytes - previous.copied_bytes;
  const std::uint64_t state_bytes =
      node_.engine.get_statistics().blob_bytes + node_.engine.estimate_index_bytes();
  const double copied_fraction =
      static_cast<double>(copied_bytes) / static_cast<double>(std::max(state_bytes, copied_bytes + 1));
  grant_credit(static_cast<std::uint64_t>(budget * kProgressFraction * copied_fraction) +
               (progress_.acknowledged_bytes - previous.acknowledged_bytes) /
                   kAcknowledgedBytesPerGrantedByte);
}

void RebuildPacer::grant_credit(std::uint64_t byte_count) {
  bulk_credit_ += static_cast<std::int64_t>(byte_count / 2);
  small_credit_ += static_cast<std::int64_t>(byte_count / 2);
}

bool RebuildPacer::try_reserve_bytes(std::uint64_t byte_count, bool is_bulk) {
  if (node_.loop.now() >= expiry_time_) return true;
  std::int64_t& credit = is_bulk ? bulk_credit_ : small_credit_;
  std::int64_t& other_credit = is_bulk ? small_credit_ : bulk_credit_;
  const auto cost = static_cast<std::int64_t>(byte_count);
  const std::int64_t surplus = other_credit - (is_bulk ? kReservedSmallCredit : 0);
  const std::int64_t borrowed_credit = std::max<std::int64_t>(std::min(cost - credit, surplus), 0);
  credit += borrowed_credit;
  other_credit -= borrowed_credit;
  if (credit <= 0) return false;
  credit -= cost;
  return true;
}

}  // namespace shoal::raft
