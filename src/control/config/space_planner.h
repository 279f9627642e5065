// Fits moves into the space of their destinations. Its figures are estimates from the heartbeats, so a move
// may still find its destination full, and is then cancelled. Performs no I/O.
#pragma once

#include "control/config/server_monitor.h"
#include "control/config/usage_planner.h"

namespace shoal {

class SpacePlanner {
 public:
  // Counts the recorded moves. `usage` may be null, and otherwise outlives the planner.
  explicit SpacePlanner(const ServerMonitor& monitor, const SlotUsage* usage = nullptr);

  // True if `set_id` lacks the space for the smallest move.
  [[nodiscard]] bool is_full(SetId set_id) const;
  // Fails with kNoSpace if a set cannot hold what `moves` send to it.
  [[nodiscard]] Status check_moves_fit(std::span<const pb::PlannedMove> moves) const;
  // Fails with kNoSpace if a slot of `drained_id` or of a draining set fits no set that stays.
  // Requires `usage`, which omits `unmeasured_bytes` of the draining sets.
  [[nodiscard]] Status check_slots_fit(const Configuration& configuration, SetId drained_id,
                                       std::uint64_t unmeasured_bytes) const;
  [[nodiscard]] bool can_receive(SetId source_id, SetId destination_id, const SlotSet& slots) const;
  void reserve_space(SetId source_id, SetId destination_id, const SlotSet& slots);

  // A source frees space only when a move ends. It therefore moves no more bytes than it has available, so
  // the moves of a full set start small and double.
  [[nodiscard]] std::uint32_t compute_max_slot_count(SetId source_id) const;

  // A destination of `moves` that is too full for its share of the slots first gives some of its own to
  // another destination. The next plan replaces them with lighter ones. Returns those first moves.
  [[nodiscard]] std::vector<pb::PlannedMove> plan_exchanges(std::span<const pb::PlannedMove> moves) const;

 private:
  struct SetSpace {
    double total_bytes = 0;
    double available_bytes = 0;
    double usable_bytes = 0;    // available_bytes without the reserve.
    double reserved_bytes = 0;  // For the recorded moves to the set.
    double used_bytes = 0;      // Includes index_bytes.
    double index_bytes = 0;
    double slot_count = 0;
    double incoming_slot_count = 0;

    [[nodiscard]] double get_slot_bytes() const { return used_bytes / std::max(slot_count, 1.0); }
    [[nodiscard]] double get_min_move_bytes() const;
  };
  struct Inflow {
    double byte_count = 0;
    double slot_count = 0;
  };

  // By destination.
  [[nodiscard]] std::map<SetId, Inflow> sum_inflows(std::span<const pb::PlannedMove> moves) const;
  [[nodiscard]] double estimate_bytes(SetId source_id, const SlotSet& slots) const;

  const SlotUsage* usage_;
  std::map<SetId, SetSpace> sets_;
};

}  // namespace shoal
