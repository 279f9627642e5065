#include "tools/fsck/loss_map.h"

#include "state/namespace/witnessed_clocks.h"

namespace shoal::fsck {
namespace {

// An uncertain election that has provably dropped entries counts as a revival.
Timestamp get_lost_after(const pb::SetIdentity& identity, const SetDescriptions& descriptions) {
  for (const auto& [set_id, description] : descriptions) {
    for (const pb::SetClock& witnessed : description.witnessed_clocks()) {
      if (witnessed.set_id() == identity.set_id() && proves_loss(identity, witnessed.clock()))
        return std::min(identity.lost_after(), get_certain_clock(identity));
    }
  }
  return identity.lost_after();
}

}  // namespace

LossMap::LossMap(const SetDescriptions& descriptions) : losses_(kSlotCount) {
  for (const auto& [set_id, description] : descriptions) {
    const pb::SetIdentity& identity = description.identity();
    for (const pb::SlotLoss& loss : identity.slot_losses())
      add_loss(identity, SlotSet(loss.slots()), loss.lost_after());
    if (identity.has_lost_after())
      add_loss(identity, get_owned_slots(identity), get_lost_after(identity, descriptions));
  }
  for (const Loss& loss : losses_) {
    if (loss.is_revived) suspect_times_.insert(loss.get_suspect_after());
  }
}

void LossMap::add_loss(const pb::SetIdentity& identity, const SlotSet& slots, Timestamp lost_after) {
  for (const Interval& interval : slots.get_intervals()) {
    for (Slot slot = interval.begin; slot < interval.end; ++slot) {
      Loss& loss = losses_[slot];
      loss.is_revived = true;
      loss.lost_after = std::min(loss.lost_after, lost_after);
      loss.has_lost_marks |= identity.has_lost_marks();
      loss.predates_upgrade |= loss.get_suspect_after() < identity.upgraded_at();
    }
  }
}

}  // namespace shoal::fsck
