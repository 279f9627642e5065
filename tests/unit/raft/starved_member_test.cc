// A member whose event loop is woken late, as with stolen time or a throttled cgroup.
#include <gtest/gtest.h>

#include "group.h"

namespace shoal::raft_test {
namespace {

class StarvedMemberTest : public testing::Test {
 protected:
  void SetUp() override {
    for (Server& server : group.servers) {
      server.sample_loop_usage = [this, &server] {
        return LoopUsage{.wait_time = server.get_loop().now().time_since_epoch() - busy_time,
                         .probe_time = 10us};
      };
    }
    group.bootstrap_members(3);
    first_leader = &group.wait_for_leader();
    first_term = first_leader->replica->get_term();
  }
  void TearDown() override { EXPECT_EQ(group.check_convergence(), ""); }

  // Pauses `servers` for 200 of every 250 ms, under a light load.
  void throttle(const std::vector<Server*>& servers, int period_count, bool is_busy = false) {
    for (int count = 0; count < period_count; ++count) {
      for (Server* server : servers) server->get_loop().pause();
      group.simulation.run_for(200ms);
      if (is_busy) busy_time += 200ms;
      for (Server* server : servers) server->get_loop().resume();
      group.simulation.run_for(10ms);
      if (Server* leader = group.find_leader()) leader->machine.get_process().spawn(group.write(*leader, 0));
      group.simulation.run_for(40ms);
    }
  }

  std::uint64_t count_handovers() { return group.wait_for_leader().replica->get_term() - first_term; }
  pb::SlowCause get_slow_cause(const Server& server) {
    const pb::ReplicaStatus status = group.wait_for_leader().get_status();
    for (const pb::MemberStatus& member : status.members()) {
      if (member.member().id() == server.member_id) return member.slow_cause();
    }
    return pb::SLOW_CAUSE_NONE;
  }

  Duration busy_time{};
  Group group{1, 3};
  Server* first_leader = nullptr;
  Term first_term = 0;
};

TEST_F(StarvedMemberTest, LeaderHandsOverAndIsNamed) {
  throttle({first_leader}, 24);
  EXPECT_NE(&group.wait_for_leader(), first_leader);
  throttle({first_leader}, 200);
  EXPECT_EQ(count_handovers(), 1U);
  EXPECT_EQ(get_slow_cause(*first_leader), pb::SLOW_CAUSE_CPU);
}

TEST_F(StarvedMemberTest, DelayOfAllMembersMovesNoLeader) {
  throttle({&group.servers[0], &group.servers[1], &group.servers[2]}, 200);
  EXPECT_EQ(count_handovers(), 0U);
  EXPECT_EQ(get_slow_cause(*first_leader), pb::SLOW_CAUSE_NONE);
}

TEST_F(StarvedMemberTest, OwnWorkIsNoStarvation) {
  throttle({first_leader}, 200, /*is_busy=*/true);
  EXPECT_EQ(get_slow_cause(*first_leader), pb::SLOW_CAUSE_NONE);
}

TEST_F(StarvedMemberTest, OccasionalPausesMoveNoLeader) {
  for (int count = 0; count < 20; ++count) {
    throttle({first_leader}, 2);
    group.simulation.run_for(2s);
  }
  EXPECT_EQ(count_handovers(), 0U);
}

}  // namespace
}  // namespace shoal::raft_test
