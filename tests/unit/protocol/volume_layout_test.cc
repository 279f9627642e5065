#include "protocol/volume_layout.h"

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

// Returns a layout in which set 1 is the recorded owner of all slots, with a redirect of slots 0 to 7 to
// set 2.
VolumeLayout make_redirected_layout() {
  pb::LayoutDelta delta;
  delta.set_version(1);
  *delta.add_assignments() = make_assignment({0, kSlotCount}, {.set_id = 1, .epoch = 1, .version = 1});
  *delta.add_assignments() = make_assignment({0, 8}, {.set_id = 2, .epoch = 2});
  VolumeLayout layout;
  layout.merge(delta);
  return layout;
}

TEST(VolumeLayout, RevivalDropsRedirectsUntilTheSourceRepeatsThem) {
  const pb::LayoutDelta earlier_delta = make_redirected_layout().get_delta(0);
  VolumeLayout view;
  const auto get_owner_id = [&view] { return view.get_slot_map().find_owner(0).set_id; };
  view.merge(earlier_delta);
  EXPECT_EQ(get_owner_id(), 2U);

  pb::LayoutDelta revival;
  revival.set_revival_count(1);
  view.merge(revival);
  EXPECT_EQ(get_owner_id(), 1U);
  view.merge(earlier_delta);
  EXPECT_EQ(get_owner_id(), 1U);
  view.merge_refusal(earlier_delta, SlotSet(Interval{8, 9}));
  EXPECT_EQ(get_owner_id(), 1U);
  view.merge_refusal(earlier_delta, SlotSet(Interval{7, 8}));
  EXPECT_EQ(get_owner_id(), 2U);
}

TEST(VolumeLayout, SetWithoutSlotsHoldsSharesOnlyWhileAHandoffIsUnrecorded) {
  VolumeLayout layout;
  const auto assign_slots = [&layout](SlotOwner owner) {
    pb::LayoutDelta delta;
    *delta.add_assignments() = make_assignment({0, kSlotCount}, owner);
    layout.merge(delta);
    return layout.list_share_holders();
  };
  for (const SetId set_id : {1, 2, 3}) {
    pb::ReplicaSet replica_set;
    replica_set.set_id(set_id);
    replica_set.add_servers();
    layout.merge_set(replica_set);
  }
  EXPECT_EQ(assign_slots({.set_id = 1, .epoch = 1, .version = 1}), std::vector<SetId>{1});
  EXPECT_EQ(assign_slots({.set_id = 2, .epoch = 2}), (std::vector<SetId>{1, 2, 3}));
  EXPECT_EQ(assign_slots({.set_id = 2, .epoch = 2, .version = 3}), std::vector<SetId>{2});
}

}  // namespace
}  // namespace shoal
