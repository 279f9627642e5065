#include "state/namespace/slot_balance.h"

namespace shoal {
namespace {

// Uniformly hashed names exceed kMinAllowedGrowth + kMaxGrowthRatio * mean with a negligible probability.
constexpr std::uint64_t kMinAllowedGrowth = 16;
constexpr std::uint64_t kMaxGrowthRatio = 8;
// A directory will attract files to its home, so it counts as this share of the widening threshold.
constexpr std::uint32_t kDirectoriesPerThreshold = 32;

}  // namespace

void record_inode_count_change(SetState& state, InodeId inode_id, bool is_directory, int difference) {
  const std::uint32_t threshold = state.get_identity().options().widening_threshold();
  const std::int64_t weight = 1 + (is_directory ? threshold / kDirectoriesPerThreshold : 0);
  state.slot_growth.add_growth(get_slot(inode_id), difference * weight);
}

bool has_excess_growth(const SetState& state, Slot slot) {
  const std::uint64_t threshold = state.get_identity().options().widening_threshold();
  const std::uint64_t allowed_growth = kMinAllowedGrowth + threshold * 3 / 2;
  const std::uint64_t growth = state.slot_growth.get_growth(slot);
  return growth > allowed_growth && (growth - allowed_growth) * state.get_owned_slots().count_values() >
                                        kMaxGrowthRatio * state.slot_growth.get_total_growth();
}

}  // namespace shoal
