// What a set records for its recovery, if its log is empty or ends with commands without the leader's lease.
#include <gtest/gtest.h>

#include "protocol/set_positions.h"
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

class UninitializedSetTest : public testing::Test {
 protected:
  UninitializedSetTest() { EXPECT_TRUE(machine_.load()); }

  void apply_command(std::uint32_t version, std::string_view fields) {
    pb::SetResponse response;
    machine_.apply(
        parse_command(fmt::format("version: {} agreed_time: {} {}", version, TestSet::kWallTime, fields)), {},
        response);
  }
  void apply_uncertain_election() { machine_.get_state().skip_ids(1); }
  bool needs_recovery() { return !can_skip_recovery(machine_.get_state().get_identity()); }

  static constexpr std::string_view kInitialization = "request { initialize_set { options {} } }";

  MemoryStore store_;
  SetStateMachine machine_{1, store_};
};

TEST_F(UninitializedSetTest, NeedsNoRecoveryAfterAnInitializationWithoutSlots) {
  apply_uncertain_election();
  EXPECT_TRUE(needs_recovery());
  apply_command(kCommandVersion, kInitialization);
  ASSERT_TRUE(machine_.load());
  EXPECT_FALSE(needs_recovery());
}

TEST_F(UninitializedSetTest, NeedsARecoveryAfterAnInitializationWithSlots) {
  apply_command(kCommandVersion, "raise_clock {}");
  apply_uncertain_election();
  apply_command(kCommandVersion,
                "request { initialize_set { options {} assignments { end: 1 set_id: 1 epoch: 1 } } }");
  EXPECT_TRUE(needs_recovery());
}

TEST_F(UninitializedSetTest, NeedsARecoveryAfterARevival) {
  apply_uncertain_election();
  apply_command(kCommandVersion, fmt::format("revival_version: 5 {}", kInitialization));
  EXPECT_TRUE(needs_recovery());
}

TEST_F(UninitializedSetTest, NeedsARecoveryIfItsElectionPredatesTheUpgrade) {
  apply_uncertain_election();
  apply_command(3, kInitialization);
  apply_command(kCommandVersion, kInitialization);
  EXPECT_TRUE(needs_recovery());
}

TEST_F(UninitializedSetTest, NeedsARecoveryIfItsLogPredatesTheUpgrade) {
  apply_command(3, kInitialization);
  apply_uncertain_election();
  apply_command(kCommandVersion, kInitialization);
  EXPECT_TRUE(needs_recovery());
}

}  // namespace
}  // namespace shoal
