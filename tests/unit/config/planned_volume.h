// A slot map to which planned moves are applied at once.
#pragma once

#include <algorithm>
#include <cmath>

#include "control/config/slot_planner.h"

namespace shoal {

class PlannedVolume {
 public:
  explicit PlannedVolume(const std::vector<std::uint64_t>& weights) {
    for (const std::uint64_t weight : weights) add_set(weight);
    const std::vector<std::uint32_t> targets = compute_target_counts(shares_);
    Interval slots;
    for (SetShare& share : shares_) {
      share.slot_count = targets[share.set_id - 1];
      slots = {slots.end, slots.end + share.slot_count};
      slot_map_.merge(SlotSet(slots), {share.set_id, epoch_, epoch_});
    }
  }

  void add_set(std::uint64_t weight) {
    shares_.push_back({static_cast<SetId>(shares_.size() + 1), weight, 0});
  }
  void set_weight(std::size_t index, std::uint64_t weight) { shares_.at(index).weight = weight; }
  [[nodiscard]] const std::vector<SetShare>& get_shares() const { return shares_; }

  [[nodiscard]] const SlotMap& get_slot_map() const { return slot_map_; }

  void apply_move(const pb::PlannedMove& move) {
    const SlotSet owned_slots = slot_map_.group_by_owner(kAllSlots).at(move.source_set_id());
    apply_move(move, select_slots(slot_map_, owned_slots, move.slot_count()));
  }

  void apply_move(const pb::PlannedMove& move, const SlotSet& slots) {
    SHOAL_CHECK(slots.count_values() == move.slot_count());
    move_slots(move.source_set_id(), move.destination_set_id(), slots);
  }

  void move_slots(SetId source_id, SetId destination_id, const SlotSet& slots) {
    slot_map_.visit(slots, [&](Interval, const SlotOwner& owner) { SHOAL_CHECK(owner.set_id == source_id); });
    ++epoch_;
    slot_map_.merge(slots, {destination_id, epoch_, epoch_});
    shares_[source_id - 1].slot_count -= slots.count_values();
    shares_[destination_id - 1].slot_count += slots.count_values();
  }

  [[nodiscard]] std::size_t count_intervals() const {
    std::size_t interval_count = 0;
    slot_map_.visit(kAllSlots, [&](Interval, const SlotOwner&) { ++interval_count; });
    return interval_count;
  }

  [[nodiscard]] double get_exact_share(const SetShare& share) const {
    double total_weight = 0;
    for (const SetShare& other : shares_) total_weight += static_cast<double>(other.weight);
    return static_cast<double>(share.weight) / total_weight * kSlotCount;
  }

  [[nodiscard]] bool is_within_one_slot_of_even() const {
    return std::ranges::all_of(shares_, [this](const SetShare& share) {
      return std::abs(share.slot_count - get_exact_share(share)) < 1;
    });
  }

 private:
  std::vector<SetShare> shares_;
  SlotMap slot_map_;
  std::uint64_t epoch_ = 1;
};

}  // namespace shoal
