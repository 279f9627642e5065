// What a set records for its recovery, if its last commands were proposed without the leader's lease.
#include <gtest/gtest.h>

#include "state/namespace/inodes.h"
#include "state/namespace/stripe_state.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

constexpr Timestamp kPause = Duration(1min).count();

class RecoveryEvidenceTest : public testing::Test {
 protected:
  RecoveryEvidenceTest() {
    EXPECT_TRUE(
        set_.call("reserve_chunks {{ inode_id: {} begin_index: 1 end_index: 2 purpose: PURPOSE_WRITE }}",
                  inode_id_)
            .get_status());
  }

  // Returns the command's timestamp.
  Timestamp apply_after_pause(std::string_view fields) {
    set_.apply(parse_command(fmt::format("version: {} request {{ clock: {} }} {}", kCommandVersion,
                                         state_.get_clock() + kPause, fields)));
    return state_.get_clock();
  }
  pb::StripeState get_stripes() { return get_inode(state_, inode_id_)->attributes().stripes(); }

  TestSet set_;
  SetState& state_ = set_.get_state();
  InodeId inode_id_ = set_.create_file("file");
};

TEST_F(RecoveryEvidenceTest, LossStartsAfterTheLastLeasedCommand) {
  apply_after_pause("lacks_leader_lease: true raise_clock {}");
  const Timestamp leased_clock = apply_after_pause("raise_clock {}");
  apply_after_pause("lacks_leader_lease: true raise_clock {}");
  apply_after_pause("lacks_leader_lease: true raise_clock {}");
  set_.reload();
  apply_after_pause("revival_version: 5 raise_clock {}");
  EXPECT_EQ(state_.get_identity().lost_after(), leased_clock);
}

TEST_F(RecoveryEvidenceTest, OnlyAClockThatTheLogLacksProvesALoss) {
  const Timestamp leased_clock = apply_after_pause("raise_clock {}");
  const Timestamp first_clock = apply_after_pause("lacks_leader_lease: true raise_clock {}");
  const Timestamp last_clock = apply_after_pause("lacks_leader_lease: true raise_clock {}");
  EXPECT_FALSE(proves_loss(state_.get_identity(), last_clock + 1));
  state_.skip_ids(1);
  for (const Timestamp clock : {leased_clock, first_clock, last_clock}) {
    EXPECT_FALSE(proves_loss(state_.get_identity(), clock));
  }
  EXPECT_TRUE(proves_loss(state_.get_identity(), leased_clock + 1));
  EXPECT_TRUE(proves_loss(state_.get_identity(), last_clock + 1));
  EXPECT_EQ(get_certain_clock(state_.get_identity()), leased_clock);
}

TEST_F(RecoveryEvidenceTest, UnleasedChangeOfTheEpochCountsAsALaterChange) {
  const Timestamp clock = apply_after_pause(
      fmt::format("lacks_leader_lease: true expire_open_writes {{ inode_id: {} started_at: {} }}", inode_id_,
                  get_stripes().open_writes().started_at()));
  EXPECT_FALSE(get_stripes().has_open_writes());
  EXPECT_EQ(get_stripes().chunks_changed_at(), clock);
}

TEST_F(RecoveryEvidenceTest, ExpiredLeaseKeepsTheEpochOfARevivedSet) {
  apply_after_pause("revival_version: 5 raise_clock {}");
  ASSERT_TRUE(fence_chunk_writes(state_, inode_id_));
  EXPECT_EQ(get_stripes().data_epoch(), 0);
  EXPECT_TRUE(get_stripes().has_open_writes());
}

}  // namespace
}  // namespace shoal
