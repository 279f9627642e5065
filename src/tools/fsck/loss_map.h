// For each slot, the time from which a recovery must assume that its changes are lost.
#pragma once

#include <set>

#include "state/namespace/revival_records.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {

class LossMap {
 public:
  struct Loss {
    // As lost_after, but 0 if the slot may lack the marks of an earlier recovery.
    [[nodiscard]] Timestamp get_suspect_after() const { return has_lost_marks ? 0 : lost_after; }

    Timestamp lost_after = kNoKnownLoss;
    bool is_revived = false;  // Also after an uncertain election without a known loss.
    bool has_lost_marks = false;
    bool predates_upgrade =
        false;  // The lost period includes an earlier release's writes, which have no time.
  };

  explicit LossMap(const SetDescriptions& descriptions);

  [[nodiscard]] const Loss& get_loss(Slot slot) const { return losses_[slot]; }
  // Returns the distinct values of get_suspect_after for the revived slots.
  [[nodiscard]] const std::set<Timestamp>& get_suspect_times() const { return suspect_times_; }

 private:
  void add_loss(const pb::SetIdentity& identity, const SlotSet& slots, Timestamp lost_after);

  std::vector<Loss> losses_;
  std::set<Timestamp> suspect_times_;
};

}  // namespace shoal::fsck
