// Remembers how recent the source's state was when the scan of a move sent each key, so that the changes that
// the scan has already delivered are not sent again. It is one leader's memory, and losing it costs only
// time.
//
// Invariant: for each range, the destination has applied the scan of all keys from `first_key` to the scan's
// cursor, with values that include every change up to `last_change_id`. Skipped blobs are the exception.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "proto/migration.pb.h"

namespace shoal {

std::uint64_t parse_blob_id(std::string_view blob_key);

class ScanHistory {
 public:
  // Makes the scan leave the blobs from `first_key` on whose ids are in [first_id, last_id] to the change
  // log. Requires that those ids were allocated during the move, and that the range of ids never shrinks.
  void skip_blobs(std::string_view first_key, std::uint64_t first_id, std::uint64_t last_id);
  [[nodiscard]] bool is_skipped(std::string_view key) const;

  // Call when any batch of the move has been built. `batch.next().batch_id()` must be unique.
  void begin_batch(const pb::ImportBatch& batch, std::uint64_t last_change_id);
  // Call with the destination's reply to that batch.
  void finish_batch(const pb::ImportProgress& progress);

  // Requires that the scan has finished.
  [[nodiscard]] bool has_sent(std::string_view key, std::uint64_t change_id) const;

 private:
  struct Range {
    std::string first_key;
    std::uint64_t last_change_id = 0;
  };

  std::vector<Range> ranges_;           // Ascending in both fields.
  std::optional<Range> pending_range_;  // Absent for a batch of changes.
  std::string pending_progress_;
  std::optional<std::string> first_skipped_key_;
  std::uint64_t first_skipped_id_ = 0;
  std::uint64_t last_skipped_id_ = 0;
};

}  // namespace shoal
