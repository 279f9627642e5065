// Makes the scan of a move end under a rate limit, although new records keep appearing ahead of its cursor.
// The limit applies to only as much data as the slots had when it began. One instance serves one move.
#pragma once

#include "state/migration/export_batch.h"

namespace shoal {

class ScanBudget {
 public:
  // Call before each limited batch, which starts at `cursor`. Once the scan has sent as many bytes of blobs
  // as existed at the first call, it makes `history` skip the newer ones.
  Status update(SetState& state, const SlotSet& slots, const std::string& cursor, ScanHistory& history);
  // Each logged change exempts one record other than a blob.
  [[nodiscard]] std::uint64_t get_max_exempt_count(std::uint64_t last_change_id) const {
    return last_change_id - std::min(last_change_id, exempt_record_count_);
  }
  void record_batch(const Store& store, const ExportBatch& output);

 private:
  std::optional<std::uint64_t> initial_last_id_;
  std::optional<std::string> measurement_cursor_;  // Ahead of the scan. Absent at the end of the blobs.
  std::uint64_t measured_blob_bytes_ = 0;
  std::uint64_t sent_blob_bytes_ = 0;
  std::uint64_t exempt_record_count_ = 0;
};

}  // namespace shoal
