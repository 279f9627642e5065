#include "tools/fsck/ownership_check.h"

#include <fmt/ranges.h>

#include <numeric>

#include "base/runtime/async.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {
namespace {

struct SlotState {
  SetId recorded_set_id = kNoSet;
  std::vector<SetId> claiming_set_ids;

  [[nodiscard]] bool is_consistent() const {
    return claiming_set_ids.size() == 1 && claiming_set_ids.front() == recorded_set_id;
  }
  friend bool operator==(const SlotState&, const SlotState&) = default;
};

// Indexed by slot.
std::vector<SlotState> get_slot_states(const VolumeLayout& recorded_layout,
                                       const SetDescriptions& descriptions) {
  std::vector<SlotState> states(kSlotCount);
  recorded_layout.get_slot_map().visit(kAllSlots, [&states](Interval slots, const SlotOwner& owner) {
    for (Slot slot = slots.begin; slot < slots.end; ++slot) states[slot].recorded_set_id = owner.set_id;
  });
  for (const auto& [set_id, description] : descriptions) {
    // The store records a move only when every voter of its destination has the slots.
    if (const pb::OutgoingMove& outgoing = description.outgoing_move();
        outgoing.phase() == pb::MOVE_PHASE_HANDED_OFF || outgoing.phase() == pb::MOVE_PHASE_TRANSFERRED) {
      recorded_layout.get_slot_map().visit(
          SlotSet(outgoing.move().slots()), [&](Interval slots, const SlotOwner& owner) {
            if (owner.epoch >= outgoing.move().epoch()) return;
            for (Slot slot = slots.begin; slot < slots.end; ++slot)
              states[slot].recorded_set_id = outgoing.move().destination().id();
          });
    }
    for (const pb::SlotAssignment& assignment : description.identity().assignments()) {
      if (assignment.set_id() != set_id) continue;
      for (Slot slot = assignment.begin(); slot < std::min(assignment.end(), kSlotCount); ++slot) {
        states[slot].claiming_set_ids.push_back(set_id);
      }
    }
  }
  return states;
}

void report_slots(const std::vector<Slot>& slots, const std::vector<SlotState>& states, FsckReport& report) {
  for (auto slot = slots.begin(); slot != slots.end();) {
    const Slot begin = *slot;
    Slot end = begin;
    for (; slot != slots.end() && *slot == end && states[end] == states[begin]; ++slot) ++end;
    report.add_fault(
        {FaultKind::kSlotOwnership,
         fmt::format("slots [{}, {}) are recorded for replica set {} and claimed by sets [{}]", begin, end,
                     states[begin].recorded_set_id, fmt::join(states[begin].claiming_set_ids, ", "))});
  }
}

}  // namespace

Task<Status> check_ownership(Router& router, LayoutFetcher fetch_recorded_layout, FsckOptions options,
                             FsckReport& report) {
  EventLoop& loop = router.get_loop();
  const MonotonicTime deadline = loop.now() + options.settle_timeout;
  std::vector<Slot> unverified_slots(kSlotCount);
  std::iota(unverified_slots.begin(), unverified_slots.end(), 0);
  Backoff backoff(loop, 50ms, 2s);
  while (true) {
    SHOAL_CO_ASSIGN(const VolumeLayout recorded_layout, co_await fetch_recorded_layout());
    SHOAL_CO_ASSIGN(const SetDescriptions descriptions, co_await describe_sets(router));
    const std::vector<SlotState> states = get_slot_states(recorded_layout, descriptions);
    std::erase_if(unverified_slots, [&states](Slot slot) { return states[slot].is_consistent(); });
    if (unverified_slots.empty() || loop.now() >= deadline) {
      report_slots(unverified_slots, states, report);
      co_return {};
    }
    co_await backoff.wait();
  }
}

}  // namespace shoal::fsck
