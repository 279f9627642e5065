#include "tools/admin/group_tolerance.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/node/stop_reservations.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

using testing::HasSubstr;

class GroupToleranceTest : public testing::Test {
 protected:
  GroupToleranceTest() {
    for (const char* name : {"a", "b", "c"}) add_member(name, pb::ReplicaStatus::FOLLOWER);
  }

  void add_member(const std::string& name, pb::ReplicaStatus::Role role) {
    ProbedMember probed{.is_desired = true, .is_voter = role == pb::ReplicaStatus::FOLLOWER};
    probed.member.set_id(members_.size() + 1);
    probed.member.set_name(name);
    probed.node = pb::NodeStatus();
    probed.node->set_name(name);
    probed.node->mutable_replica()->set_member_id(probed.member.id());
    probed.node->mutable_replica()->set_role(role);
    members_.push_back(probed);
  }

  // `reservations_` are those of member b. Returns an empty string if the stop is safe.
  std::string get_refusal(const std::set<std::string>& stopped_names) {
    reservations_.add_to_status(*members_[1].node);
    const Status status = check_group_tolerance("the set", members_, stopped_names);
    return status ? "" : status.error().message;
  }

  Status update_reservation(std::uint64_t id, Duration duration) {
    pb::ReserveStop request;
    request.set_id(id);
    request.set_duration_ms(duration / 1ms);
    return reservations_.update_reservation(request);
  }

  simulator::Simulation simulation_{1};
  StopReservations reservations_{simulation_.add_machine("b:1").start_process().get_loop()};
  std::vector<ProbedMember> members_;
};

TEST_F(GroupToleranceTest, MemberThatAnswersUnderAnotherNameIsUnavailable) {
  members_[2].node->set_name("renamed");
  EXPECT_THAT(get_refusal({"a", "renamed"}), HasSubstr("c answers as renamed"));
}

TEST_F(GroupToleranceTest, ThreeMembersTolerateOneStopAndFiveTolerateTwo) {
  EXPECT_EQ(get_refusal({"a"}), "");
  EXPECT_THAT(get_refusal({"a", "c"}), HasSubstr("majority"));
  for (const char* name : {"d", "e"}) add_member(name, pb::ReplicaStatus::FOLLOWER);
  EXPECT_EQ(get_refusal({"a", "c"}), "");
  EXPECT_THAT(get_refusal({"a", "c", "d"}), HasSubstr("majority"));
}

TEST_F(GroupToleranceTest, RemainingMembersNeedALinkInBothDirections) {
  for (ProbedMember& probed : members_) probed.member.set_address(probed.member.name() + ":1");
  members_[1].node->add_unreachable_addresses("c:1");
  EXPECT_THAT(get_refusal({"a"}), HasSubstr("c has no working link to b"));
  EXPECT_EQ(get_refusal({"c"}), "");
  members_[1].node->add_unreachable_addresses("a:1");
  EXPECT_THAT(get_refusal({"c"}), HasSubstr("b has no working link to a"));
}

TEST_F(GroupToleranceTest, MemberWithAStalledLogIsUnavailable) {
  members_[2].is_log_stalled = true;
  EXPECT_THAT(get_refusal({"a"}), HasSubstr("c has not acknowledged"));
  EXPECT_EQ(get_refusal({"c"}), "");
}

TEST_F(GroupToleranceTest, AMemberThatIsShuttingDownIsUnavailable) {
  reservations_.mark_stopping();
  EXPECT_THAT(get_refusal({"a"}), HasSubstr("b is stopping"));
  EXPECT_EQ(get_refusal({"b"}), "");
}

TEST_F(GroupToleranceTest, ARestartedMemberIsUnavailableUntilItHasRejoinedWithItsData) {
  members_[2].node->mutable_replica()->set_is_rejoining(true);
  EXPECT_THAT(get_refusal({"a"}), HasSubstr("c has not rejoined"));
  members_[2].node->mutable_replica()->set_member_id(100);
  EXPECT_THAT(get_refusal({"a"}), HasSubstr("c has lost its data"));
}

TEST_F(GroupToleranceTest, ALearnerCountsBecauseItMayBePromotedBeforeTheStop) {
  add_member("new", pb::ReplicaStatus::LEARNER);
  members_[2].is_desired = false;
  EXPECT_EQ(get_refusal({"a"}), "");
  EXPECT_THAT(get_refusal({"a", "new"}), HasSubstr("majority"));
  members_[2].node = ErrorCode::kTimeout;
  EXPECT_THAT(get_refusal({"a"}), HasSubstr("c does not answer"));
  EXPECT_THAT(get_refusal({"new"}), HasSubstr("c does not answer"));
}

TEST_F(GroupToleranceTest, AReservationExpires) {
  ASSERT_TRUE(update_reservation(1, 10s));
  simulation_.run_for(9s);
  EXPECT_THAT(get_refusal({"a"}), HasSubstr("b is reserved"));
  simulation_.run_for(2s);
  EXPECT_EQ(get_refusal({"a"}), "");
  EXPECT_EQ(update_reservation(1, 25h).code(), ErrorCode::kInvalidArgument);
}

TEST_F(GroupToleranceTest, ARefusedCallerEndsOnlyItsOwnReservation) {
  ASSERT_TRUE(update_reservation(1, 10s));
  ASSERT_TRUE(update_reservation(2, 10s));
  ASSERT_TRUE(update_reservation(2, 0s));
  EXPECT_THAT(get_refusal({"a"}), HasSubstr("b is reserved"));
  ASSERT_TRUE(update_reservation(0, 0s));
  EXPECT_EQ(get_refusal({"a"}), "");
}

}  // namespace
}  // namespace shoal
