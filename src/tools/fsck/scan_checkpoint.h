// Saves the progress of a recovery's scans, so that the next configuration leader continues them.
// A fenced volume changes only by the recovery's repairs, before which the saved state is discarded.
#pragma once

#include <set>

#include "proto/scan_state.pb.h"
#include "routing/repair_request.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {

class ScanCheckpoint {
 public:
  ScanCheckpoint() = default;  // Saves nothing.
  explicit ScanCheckpoint(const RepairRequest& request);

  [[nodiscard]] bool is_enabled() const { return request_ != nullptr; }
  pb::ScanState& get_state() { return state_; }
  // Clears the state unless it belongs to these owners of the slots and to these ignored directories.
  void validate_state(const SetDescriptions& descriptions, const std::set<InodeId>& ignored_ids = {});

  // As fsck::scan_volume, from the state's keys, which it clears at the end. Before each save no page is
  // being handled, and `export_state` adds the results so far. The save is skipped if that returns false.
  Task<Status> scan_volume(Router& router, std::uint32_t page_size, PageHandler handle_page,
                           std::span<const Table> tables, std::function<bool(pb::ScanState&)> export_state);
  Task<Status> discard_state();

 private:
  Task<> save_state();

  const RepairRequest* request_ = nullptr;
  pb::ScanState state_;
  bool may_be_saved_ = false;
  MonotonicTime next_save_time_ = MonotonicTime::max();
};

}  // namespace shoal::fsck
