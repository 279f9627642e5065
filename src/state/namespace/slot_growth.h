// How many inodes each slot has gained since this process started, in memory only. Replicas may differ in it.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/placement.h"

namespace shoal {

class SlotGrowth {
 public:
  // A slot's growth never falls below 0.
  void add_growth(Slot slot, std::int64_t difference) {
    const std::int64_t previous = growth_by_slot_[slot];
    const std::int64_t next = std::clamp<std::int64_t>(previous + difference, 0, UINT32_MAX);
    growth_by_slot_[slot] = static_cast<std::uint32_t>(next);
    total_growth_ += next - previous;
  }
  [[nodiscard]] std::uint64_t get_growth(Slot slot) const { return growth_by_slot_[slot]; }
  [[nodiscard]] std::uint64_t get_total_growth() const { return total_growth_; }

 private:
  std::vector<std::uint32_t> growth_by_slot_ = std::vector<std::uint32_t>(kSlotCount);
  std::uint64_t total_growth_ = 0;
};

}  // namespace shoal
