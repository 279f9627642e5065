// Chooses which slots move, so that the sets' bytes become as even as their slot counts. It changes no count.
// Most slots hold about the same. A heavy slot holds far more, such as the home of a large narrow directory,
// and is moved or kept by itself. Performs no I/O. See journal/placement.md.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "control/config/slot_planner.h"

namespace shoal {

// The bytes of file content in each of the kSlotCount slots.
using SlotUsage = std::vector<std::uint64_t>;

// Each slot that is moved or kept by itself adds two intervals to the layout, which every client holds. From
// this size on, usage is ignored.
constexpr std::size_t kMaxUsageIntervalCount = 8192;

struct LevelingMove {
  SetId source_set_id = kNoSet;
  SetId destination_set_id = kNoSet;
  SlotSet slots;
};

class UsagePlanner {
 public:
  // `slot_map` and `shares` are as they will be after the recorded moves. `usage` must outlive the planner.
  UsagePlanner(const SlotUsage& usage, SlotMap slot_map, std::span<const SetShare> shares);

  // Chooses the slots of `move`, one of plan_moves(shares), and counts them as moved. The result is that of
  // select_slots unless that misses the expected bytes. Call it at most once for each source.
  SlotSet assign_slots(const pb::PlannedMove& move);

  // Returns moves of heavy slots that bring the sets far from their share closer to it. A set is in at most
  // one. plan_moves then restores the slot counts. Requires that plan_moves(shares) is empty.
  [[nodiscard]] std::vector<LevelingMove> plan_leveling_moves() const;

 private:
  struct SetUsage {
    SlotSet slots;
    double share_bytes = 0;
    double excess_bytes = 0;        // Negative below the share.
    std::vector<Slot> heavy_slots;  // The heaviest first.
  };

  [[nodiscard]] double sum_bytes(const SlotSet& slots) const;
  [[nodiscard]] bool is_heavy(Slot slot) const {
    return static_cast<double>(usage_[slot]) >= heavy_slot_bytes_;
  }
  [[nodiscard]] double compute_expected_bytes(const pb::PlannedMove& move) const;
  [[nodiscard]] SlotSet select_by_usage(const SetUsage& source, std::uint32_t slot_count,
                                        double expected_bytes) const;
  [[nodiscard]] SlotSet select_heavy_slots(const SetUsage& source, std::uint32_t max_slot_count,
                                           double expected_bytes) const;

  const SlotUsage& usage_;
  SlotMap slot_map_;
  std::vector<pb::PlannedMove> remaining_moves_;
  std::map<SetId, SetUsage> sets_;
  double tolerance_bytes_ = 0;
  double heavy_slot_bytes_ = 0;
};

}  // namespace shoal
