#include "state/migration/scan_budget.h"

#include <algorithm>

#include "state/migration/slot_scan.h"

namespace shoal {
namespace {

// As many as a batch examines.
constexpr std::size_t kMaxMeasuredKeyCount = 4096;

}  // namespace

Status ScanBudget::update(SetState& state, const SlotSet& slots, const std::string& cursor,
                          ScanHistory& history) {
  if (!initial_last_id_) {
    initial_last_id_ = state.get_counters().last_id();
    measurement_cursor_ = std::max(cursor, make_key(Table::kBlob));
  }
  if (measurement_cursor_) {
    const auto add_blob = [&](std::string_view key, std::string_view location) {
      if (!is_blob_key(key)) return false;
      if (parse_blob_id(key) <= *initial_last_id_)
        measured_blob_bytes_ += state.store.get_blob_size(location);
      return true;
    };
    SHOAL_ASSIGN(measurement_cursor_,
                 scan_slots(state.store, slots, *measurement_cursor_, kMaxMeasuredKeyCount, add_blob));
    if (measurement_cursor_ && !is_blob_key(*measurement_cursor_)) measurement_cursor_.reset();
  }
  if (sent_blob_bytes_ >= measured_blob_bytes_)
    history.skip_blobs(cursor, *initial_last_id_ + 1, state.get_counters().last_id());
  return {};
}

void ScanBudget::record_batch(const Store& store, const ExportBatch& output) {
  exempt_record_count_ += output.exempt_record_count;
  for (const BlobRecord& blob : output.blobs) sent_blob_bytes_ += store.get_blob_size(blob.location);
}

}  // namespace shoal
