#include "client/names/inode_placement.h"

#include "routing/reachability.h"

namespace shoal {
namespace {

constexpr Duration kSlotRefusalLifetime = 10s;
constexpr Duration kSetRefusalLifetime = 1s;
// For the choices with an alternative, and again for those without.
constexpr std::uint32_t kMaxRefusalCount = 8;
constexpr int kMaxDrawCount = 128;

}  // namespace

bool PlacementRefusals::record_refusal(Slot slot, ErrorCode code) {
  if (code == ErrorCode::kSlotImbalance) {
    slot_expiry_times_[slot] = router_.get_loop().now() + kSlotRefusalLifetime;
    return true;
  }
  if (code != ErrorCode::kSetImbalance && code != ErrorCode::kNoSpace) return false;
  set_refusals_[router_.find_owner(slot)] = {router_.get_loop().now() + kSetRefusalLifetime,
                                             code == ErrorCode::kNoSpace};
  return true;
}

const PlacementRefusals::SetRefusal* PlacementRefusals::find_set_refusal(Slot slot) const {
  const auto position = set_refusals_.find(router_.find_owner(slot));
  if (position == set_refusals_.end() || position->second.expiry_time <= router_.get_loop().now())
    return nullptr;
  return &position->second;
}

bool PlacementRefusals::was_refused(Slot slot) {
  const MonotonicTime* expiry_time = slot_expiry_times_.find(slot);
  return (expiry_time != nullptr && *expiry_time > router_.get_loop().now()) ||
         find_set_refusal(slot) != nullptr;
}

bool PlacementRefusals::is_full(Slot slot) const {
  const SetRefusal* refusal = find_set_refusal(slot);
  return refusal != nullptr && refusal->is_full;
}

Result<InodePlacement> InodePlacer::choose_placement(Slot entry_slot, bool prefers_entry_slot) {
  if (refusal_count_ < kMaxRefusalCount) {
    if (prefers_entry_slot && !is_excluded(entry_slot, true))
      return InodePlacement{.slot = entry_slot, .is_with_entry = true, .has_alternative = true};
    if (const std::optional<Slot> slot = draw_slot(true))
      return InodePlacement{.slot = *slot, .has_alternative = true};
  }
  // At least the entry's set is asked, whatever earlier creations have found.
  if (full_entry_slot_ != entry_slot) return InodePlacement{.slot = entry_slot, .is_with_entry = true};
  if (refusal_count_ < 2 * kMaxRefusalCount) {
    if (const std::optional<Slot> slot = draw_slot(false)) return InodePlacement{.slot = *slot};
  }
  return ErrorCode::kNoSpace;
}

bool InodePlacer::record_result(const InodePlacement& placement, ErrorCode code) {
  if (!refusals_.record_refusal(placement.slot, code)) return false;
  ++refusal_count_;
  if (code == ErrorCode::kNoSpace) full_set_ids_.insert(router_.find_owner(placement.slot));
  if (placement.is_with_entry && code == ErrorCode::kNoSpace) full_entry_slot_ = placement.slot;
  return true;
}

bool InodePlacer::is_excluded(Slot slot, bool has_alternative) {
  return full_set_ids_.contains(router_.find_owner(slot)) ||
         (has_alternative ? refusals_.was_refused(slot) : refusals_.is_full(slot));
}

std::optional<Slot> InodePlacer::draw_slot(bool has_alternative) {
  std::optional<Slot> unreachable_slot;
  for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
    const Slot slot = router_.get_loop().generate_random() % kSlotCount;
    if (is_excluded(slot, has_alternative)) continue;
    if (!has_unreachable_owner(router_, slot, get_required_access(has_alternative))) return slot;
    unreachable_slot = slot;
  }
  // Only refusals prove that no set has space, so the last choice waits for a set that seems unreachable.
  return has_alternative ? std::nullopt : unreachable_slot;
}

}  // namespace shoal
