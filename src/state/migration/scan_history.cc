#include "state/migration/scan_history.h"

#include <algorithm>

#include "state/namespace/keys.h"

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

std::uint64_t parse_blob_id(std::string_view blob_key) {
  return read_big_endian<std::uint64_t>(blob_key, blob_key.size() - sizeof(std::uint64_t));
}

void ScanHistory::skip_blobs(std::string_view first_key, std::uint64_t first_id, std::uint64_t last_id) {
  if (!first_skipped_key_ || first_key < *first_skipped_key_) first_skipped_key_ = first_key;
  first_skipped_id_ = first_id;
  last_skipped_id_ = last_id;
}

bool ScanHistory::is_skipped(std::string_view key) const {
  if (!first_skipped_key_ || key < *first_skipped_key_ || !is_blob_key(key)) return false;
  const std::uint64_t blob_id = parse_blob_id(key);
  return blob_id >= first_skipped_id_ && blob_id <= last_skipped_id_;
}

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
  if (is_skipped(key)) return false;
  const auto next = std::ranges::upper_bound(ranges_, key, {}, &Range::first_key);
  return next != ranges_.begin() && change_id <= std::prev(next)->last_change_id;
}

}  // namespace shoal
