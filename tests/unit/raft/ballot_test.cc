#include "raft/ballot.h"

#include <gtest/gtest.h>

namespace shoal::raft {
namespace {

std::optional<ElectionRule> select_rule(std::initializer_list<wire::RejoinState> states,
                                        int refusal_count = 0) {
  Ballot ballot{.voter_count = 3, .refusal_count = refusal_count};
  for (const wire::RejoinState state : states) {
    ballot.granted_votes.emplace(ballot.granted_votes.size() + 1, Vote{.rejoin_state = state});
  }
  return ballot.select_rule();
}

TEST(BallotTest, RejoinedMajorityWinsDespiteARefusal) {
  EXPECT_EQ(select_rule({wire::REJOINED, wire::REJOINED}, 1), ElectionRule::kProvenMajority);
}

TEST(BallotTest, UnprovenAndRolledBackVotesCountOnlyWhenUnanimous) {
  EXPECT_EQ(select_rule({wire::REJOINED, wire::UNPROVEN}), std::nullopt);
  EXPECT_EQ(select_rule({wire::PROVEN, wire::ROLLED_BACK}), std::nullopt);
  EXPECT_EQ(select_rule({wire::REJOINED, wire::UNPROVEN, wire::ROLLED_BACK}), ElectionRule::kUnanimous);
}

TEST(BallotTest, RolledBackVoteDoesNotCountAmongTwoVoters) {
  const Ballot ballot{
      .voter_count = 2,
      .granted_votes = {{1, {.rejoin_state = wire::REJOINED}}, {2, {.rejoin_state = wire::ROLLED_BACK}}}};
  EXPECT_EQ(ballot.select_rule(), std::nullopt);
}

TEST(BallotTest, SwapNeedsAMajorityWithoutEachOfItsVoters) {
  const auto has_quorum = [](std::initializer_list<MemberId> ids) {
    Ballot ballot{.voter_count = 4, .swap = {3, 4}};
    for (const MemberId id : ids) ballot.granted_votes[id].rejoin_state = wire::REJOINED;
    return ballot.satisfies(ElectionRule::kProvenMajority);
  };
  EXPECT_TRUE(has_quorum({1, 2}));
  EXPECT_TRUE(has_quorum({1, 3, 4}));
  EXPECT_FALSE(has_quorum({1, 3}));
  EXPECT_FALSE(has_quorum({2, 4}));
  EXPECT_FALSE(has_quorum({3, 4}));
}

TEST(BallotTest, MajorityNeedsProofOfEachDisk) {
  EXPECT_EQ(select_rule({wire::PROVEN, wire::PROVEN}), ElectionRule::kProvenMajority);
  EXPECT_EQ(select_rule({wire::PROVEN, wire::UNPROVEN}), std::nullopt);
}

}  // namespace
}  // namespace shoal::raft
