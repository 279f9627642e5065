#include "layout/volume_layout.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace shoal {
namespace {

constexpr Slot kUsedSlotCount = 32;

// Version `version` gives random slots to the set with that id.
pb::LayoutDelta generate_change(std::uint32_t version) {
  pb::LayoutDelta delta;
  delta.set_base_version(version - 1);
  delta.set_version(version);
  const Slot begin = *rc::gen::inRange<Slot>(0, kUsedSlotCount);
  const Slot end = *rc::gen::inRange<Slot>(begin + 1, kUsedSlotCount + 1);
  *delta.add_assignments() = make_assignment({begin, end}, {version, version, version});
  return delta;
}

TEST(VolumeLayout, ViewConvergesFromChangesInAnyOrder) {
  EXPECT_TRUE(rc::check([] {
    VolumeLayout authority;
    std::vector<pb::LayoutDelta> changes;
    std::array<SetId, kUsedSlotCount> expected{};
    for (std::uint32_t version = 1; version <= 10; ++version) {
      authority.merge(changes.emplace_back(generate_change(version)));
      const pb::SlotAssignment& assignment = changes.back().assignments(0);
      std::fill(expected.begin() + assignment.begin(), expected.begin() + assignment.end(), version);
    }
    VolumeLayout view;
    for (const int index : *rc::gen::container<std::vector<int>>(rc::gen::inRange(0, 10)))
      view.merge(changes[index]);
    view.merge(authority.get_delta(view.get_version()));
    RC_ASSERT(view.get_delta(0).SerializeAsString() == authority.get_delta(0).SerializeAsString());
    for (Slot slot = 0; slot < kUsedSlotCount; ++slot) {
      RC_ASSERT(view.get_slot_map().find_owner(slot).set_id == expected[slot]);
    }
  }));
}

}  // namespace
}  // namespace shoal
