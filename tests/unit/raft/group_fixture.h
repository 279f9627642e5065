// A healthy group of three with a few commands, and one empty spare. Every test must leave it convergent.
// Durations in these tests are virtual time, so they do not depend on the machine.
#pragma once

#include <gtest/gtest.h>

#include "base/common/safety_rule.h"
#include "group.h"

namespace shoal::raft_test {

class GroupFixture : public testing::Test {
 protected:
  void SetUp() override {
    group.bootstrap_members(3);
    group.write_commands(5);
    leader = &group.wait_for_leader();
    first_follower = group.list_followers()[0];
    second_follower = group.list_followers()[1];
  }

  void TearDown() override {
    if (std::exchange(disabled_safety_rule, SafetyRule::kNone) != SafetyRule::kNone) return;
    network.heal();
    network.set_filter(nullptr);
    group.start_stopped_servers();
    EXPECT_EQ(group.check_convergence(), "");
  }

  [[nodiscard]] bool has_leader_within(Duration timeout) {
    return group.wait_until([this] { return group.find_leader() != nullptr; }, timeout);
  }
  [[nodiscard]] bool becomes_healthy() {
    return group.wait_until([this] { return group.is_healthy(); });
  }

  Group group{1, 4};
  simulator::Simulation& simulation = group.simulation;
  simulator::Network& network = simulation.get_network();
  Server& spare = group.servers[3];
  Server* leader = nullptr;
  Server* first_follower = nullptr;
  Server* second_follower = nullptr;
};

}  // namespace shoal::raft_test
