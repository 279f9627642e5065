#include "state/migration/scan_history.h"

#include <algorithm>

namespace shoal {
namespace {

// A range starts once the change id has grown by 1/64, so 64-bit ids make at most 2,700 ranges.
constexpr std::uint64_t kChangeIdDivisor = 64;

// The source does not predict the destination's checksum.
std::string encode_position(pb::ImportProgress progress) {
  progress.clear_checksum();
  return progress.SerializeAsString();
}

}  // namespace

void ScanHistory::begin_batch(const pb::ImportBatch& batch, std::uint64_t last_change_id) {
  pending_range_.reset();
  if (!batch.previous().scan_finished()) pending_range_ = {batch.previous().scan_cursor(), last_change_id};
  pending_progress_ = encode_position(batch.next());
}

void ScanHistory::finish_batch(const pb::ImportProgress& progress) {
  if (encode_position(progress) != pending_progress_) {
    // The destination has applied a delayed batch or one of a former leader, whose values may be older.
    ranges_.clear();
    return;
  }
  const std::uint64_t previous_id = ranges_.empty() ? 0 : ranges_.back().last_change_id;
  if (pending_range_ && pending_range_->last_change_id > previous_id + previous_id / kChangeIdDivisor)
    ranges_.push_back(*pending_range_);
}

bool ScanHistory::has_sent(std::string_view key, std::uint64_t change_id) const {
  const auto next = std::ranges::upper_bound(ranges_, key, {}, &Range::first_key);
  return next != ranges_.begin() && change_id <= std::prev(next)->last_change_id;
}

}  // namespace shoal
