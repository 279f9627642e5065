#include "tools/admin/rebalance_progress.h"

#include <fmt/format.h>

#include <algorithm>

namespace shoal {
namespace {

constexpr Duration kWindow = 1min;
// Longer than the interval between two moves.
constexpr Duration kMinBlockedDuration = 1500ms;
constexpr Duration kMaxEstimate = 10000 * 24h;

using Seconds = std::chrono::duration<double>;

Duration extrapolate(Duration elapsed, std::uint64_t finished_amount, std::uint64_t remaining_amount) {
  const Seconds estimate =
      Seconds(elapsed) * static_cast<double>(remaining_amount) / static_cast<double>(finished_amount);
  return std::chrono::duration_cast<Duration>(std::min<Seconds>(estimate, kMaxEstimate));
}

// A move reports an error only after a timeout, which is much later than the status shows a missing leader.
bool is_working(const pb::MoveProgress& move, const pb::ClusterStatus& status) {
  const auto blocks_move = [&move](const pb::SetStatus& set) {
    return set.leader_name().empty() &&
           (set.id() == move.source_set_id() || set.id() == move.destination_set_id());
  };
  return move.error().empty() && !move.is_paused() && !move.is_handoff_stalled() &&
         std::ranges::none_of(status.sets(), blocks_move);
}

}  // namespace

void RebalanceProgress::add_sample(MonotonicTime time, const pb::ClusterStatus& status) {
  Sample sample{time, 0, status.remaining_bytes(), status.remaining_slot_count()};
  if (!samples_.empty()) {
    sample.copied_bytes = samples_.back().copied_bytes;
    for (const pb::MoveProgress& move : status.moves()) {
      const auto previous = std::ranges::find_if(previous_moves_, [&move](const pb::MoveProgress& other) {
        return other.epoch() == move.epoch() && other.source_set_id() == move.source_set_id();
      });
      // A new leader of the source counts from zero again.
      const std::uint64_t previous_bytes = previous == previous_moves_.end() ? 0 : previous->copied_bytes();
      sample.copied_bytes += move.copied_bytes() - std::min(previous_bytes, move.copied_bytes());
    }
  }
  const bool has_working_move = std::ranges::any_of(
      status.moves(), [&](const pb::MoveProgress& move) { return is_working(move, status); });
  if (has_working_move || status.is_balanced() || samples_.empty() ||
      sample.remaining_slot_count < samples_.back().remaining_slot_count)
    last_progress_time_ = time;
  previous_moves_ = status.moves();
  samples_.push_back(sample);
  while (samples_.size() > 2 && time - samples_.front().time > kWindow) samples_.pop_front();
}

std::uint64_t RebalanceProgress::get_bytes_per_second() const {
  const Seconds elapsed = samples_.back().time - samples_.front().time;
  if (elapsed <= Seconds::zero()) return 0;
  const auto copied_bytes = static_cast<double>(samples_.back().copied_bytes - samples_.front().copied_bytes);
  return static_cast<std::uint64_t>(copied_bytes / elapsed.count());
}

std::optional<Duration> RebalanceProgress::estimate_remaining_time() const {
  if (is_blocked()) return std::nullopt;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const Duration elapsed = last.time - first.time;
  // Finished slots include the fixed cost of each move. Bytes are the only evidence during a long one.
  if (first.remaining_slot_count > last.remaining_slot_count) {
    return extrapolate(elapsed, first.remaining_slot_count - last.remaining_slot_count,
                       last.remaining_slot_count);
  }
  if (last.copied_bytes == first.copied_bytes) return std::nullopt;
  return extrapolate(elapsed, last.copied_bytes - first.copied_bytes, last.remaining_bytes);
}

bool RebalanceProgress::is_blocked() const {
  return samples_.back().time - last_progress_time_ >= kMinBlockedDuration;
}

std::vector<std::string> list_rebalance_blockers(const pb::ClusterStatus& status) {
  std::vector<std::string> blockers(status.warnings().begin(), status.warnings().end());
  for (const pb::SetStatus& set : status.sets()) {
    if (set.leader_name().empty()) blockers.push_back(fmt::format("set {} has no leader", set.id()));
    if (std::ranges::any_of(set.members(), &pb::MemberStatus::is_rebuilding))
      blockers.push_back(fmt::format("set {} is rebuilding a member", set.id()));
  }
  return blockers;
}

}  // namespace shoal
