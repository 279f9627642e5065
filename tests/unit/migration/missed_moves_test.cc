#include "state/migration/missed_moves.h"

#include <gtest/gtest.h>

#include "test_set/test_set.h"

namespace shoal {
namespace {

// Set 1 owns every slot in its own state.
class MissedMovesTest : public testing::Test {
 protected:
  void record_owner(Interval slots, SetId set_id, std::uint64_t epoch) {
    pb::LayoutDelta delta;
    *delta.add_assignments() = make_assignment(slots, {set_id, epoch, epoch + 1});
    delta.add_replica_sets()->set_id(set_id);
    layout_.merge(delta);
  }

  void adopt_and_purge() {
    pb::SetCommand command;
    *command.mutable_adopt_moves() = find_missed_moves(set_.get_state(), set_.get_moves(), layout_);
    set_.apply(command);
    ASSERT_TRUE(find_missed_moves(set_.get_state(), set_.get_moves(), layout_).moves().empty());
    while (const std::optional<pb::OutgoingMove> outgoing = set_.get_moves().get_outgoing()) {
      ASSERT_EQ(outgoing->phase(), pb::MOVE_PHASE_TRANSFERRED);
      ASSERT_TRUE(layout_.has_recorded(outgoing->move()));
      command.mutable_advance_move()->set_epoch(outgoing->move().epoch());
      command.mutable_advance_move()->set_phase(pb::MOVE_PHASE_TRANSFERRED);
      set_.apply(command);
    }
  }

  TestSet set_{1};
  VolumeLayout layout_;
};

TEST_F(MissedMovesTest, PurgesTheSlotsOfSeveralMoves) {
  record_owner({100, 200}, 2, 5);
  record_owner({200, 300}, 3, 7);
  adopt_and_purge();
  EXPECT_EQ(set_.get_state().get_owned_slots().count_values(), kSlotCount - 200);
}

TEST_F(MissedMovesTest, KeepsHandedOffSlotsThatCameBack) {
  const pb::SetRequest order = parse_request(
      "run_move { move { epoch: 2 slots { bounds: [0, 100] } source_set_id: 1 destination { id: 2 } } }");
  ASSERT_TRUE(set_.call(order, {}, Role::kServer).get_status());
  set_.apply(parse_command("advance_move { epoch: 2 phase: MOVE_PHASE_HANDED_OFF }"));
  record_owner({0, 100}, 1, 5);
  adopt_and_purge();
  EXPECT_EQ(set_.get_state().get_owned_slots(), kAllSlots);
}

}  // namespace
}  // namespace shoal
