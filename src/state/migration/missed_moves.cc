#include "state/migration/missed_moves.h"

namespace shoal {

pb::AdoptMoves find_missed_moves(const SetState& state, const MoveState& moves, const VolumeLayout& layout) {
  pb::AdoptMoves missed;
  if (!state.is_initialized()) return missed;
  const std::optional<pb::OutgoingMove>& outgoing = moves.get_outgoing();
  const bool is_handed_off = outgoing && outgoing->phase() == pb::MOVE_PHASE_HANDED_OFF;
  const SlotSet handed_off_slots = is_handed_off ? SlotSet(outgoing->move().slots()) : SlotSet();
  layout.get_slot_map().visit(kAllSlots, [&](Interval interval, const SlotOwner& recorded) {
    const pb::ReplicaSet* owner = layout.find_set(recorded.set_id);
    if (recorded.version == 0 || owner == nullptr) return;
    state.get_slot_map().visit(SlotSet(interval), [&](Interval slots, const SlotOwner& logged) {
      const bool concerns_set = recorded.set_id == state.get_set_id() || logged.set_id == state.get_set_id();
      const bool is_missed = handed_off_slots.contains(slots) ? recorded.epoch >= logged.epoch
                                                              : concerns_set && recorded.epoch > logged.epoch;
      if (!is_missed) return;
      pb::Move& move = *missed.add_moves();
      move.set_epoch(recorded.epoch);
      *move.mutable_slots() = SlotSet(slots).to_slot_list();
      *move.mutable_destination() = *owner;
    });
  });
  return missed;
}

}  // namespace shoal
