#include <gtest/gtest.h>

#include <array>

#include "group.h"

namespace shoal::raft_test {
namespace {

// A model of one member's machine.
struct MachineLoad {
  int leader_busy_percent = 95;
  int leader_slowdown_percent = 100;  // Contention that shows only while the member leads.
  int probe_percent = 100;

  LoopUsage usage;
  Duration sample_time{};
};

class PlacementTest : public testing::Test {
 protected:
  void SetUp() override {
    for (std::size_t index = 0; index < loads.size(); ++index) {
      group.servers[index].sample_loop_usage = [this, index] { return sample_usage(index); };
    }
    group.bootstrap_members(3);
    first_leader_index = get_leader_index();
    first_term = group.wait_for_leader().replica->get_term();
  }
  void TearDown() override { EXPECT_EQ(group.check_convergence(), ""); }

  LoopUsage sample_usage(std::size_t index) {
    MachineLoad& load = loads[index];
    const bool is_leading = group.servers[index].state_machine->is_leading();
    const Duration elapsed_time =
        group.simulation.now() - std::exchange(load.sample_time, group.simulation.now());
    const Duration busy_time = elapsed_time * (is_leading ? load.leader_busy_percent : 30) / 100;
    load.usage.wait_time += elapsed_time - busy_time;
    load.usage.cpu_time += busy_time * 100 / (is_leading ? load.leader_slowdown_percent : 100);
    load.usage.probe_time = Duration(10us) * load.probe_percent / 100;
    return load.usage;
  }

  void write_for(Duration duration) {
    for (const Duration end_time = group.simulation.now() + duration; group.simulation.now() < end_time;) {
      static_cast<void>(group.simulation.run_task(group.write(group.wait_for_leader(), 0)));
      group.simulation.run_for(50ms);
    }
  }
  std::size_t get_leader_index() {
    return std::ranges::find(group.servers, group.wait_for_leader().member_id, &Server::member_id) -
           group.servers.begin();
  }
  std::uint64_t count_handovers() { return group.wait_for_leader().replica->get_term() - first_term; }

  std::array<MachineLoad, 3> loads;
  Group group{1, 3};
  std::size_t first_leader_index = 0;
  Term first_term = 0;
};

TEST_F(PlacementTest, ThrottledLeaderHandsOverToTheFastestMember) {
  loads[first_leader_index].leader_slowdown_percent = 300;
  loads[(first_leader_index + 1) % 3].probe_percent = 150;
  write_for(4s);
  EXPECT_EQ(get_leader_index(), (first_leader_index + 2) % 3);
  write_for(1min);
  EXPECT_EQ(count_handovers(), 1U);
}

TEST_F(PlacementTest, SmallGainMustLast) {
  loads[first_leader_index].probe_percent = 120;
  write_for(3s);
  EXPECT_EQ(count_handovers(), 0U);
  write_for(3s);
  EXPECT_EQ(count_handovers(), 1U);
}

TEST_F(PlacementTest, SlowLeaderWithSpareTimeStays) {
  loads[first_leader_index] = {.leader_busy_percent = 50, .probe_percent = 300};
  write_for(1min);
  EXPECT_EQ(count_handovers(), 0U);
}

TEST_F(PlacementTest, NearlyEqualMembersKeepTheirLeader) {
  loads[first_leader_index].probe_percent = 110;
  write_for(1min);
  EXPECT_EQ(count_handovers(), 0U);
}

TEST_F(PlacementTest, ContentionThatFollowsTheLeaderTriesEachMemberOnce) {
  for (MachineLoad& load : loads) load.leader_slowdown_percent = 200;
  write_for(4min);
  EXPECT_EQ(count_handovers(), 2U);
}

TEST_F(PlacementTest, LaggingMemberGetsNoLeadership) {
  loads[first_leader_index].probe_percent = loads[(first_leader_index + 1) % 3].probe_percent = 300;
  simulator::DiskConditions& disk = group.servers[(first_leader_index + 2) % 3].machine.get_disk_conditions();
  disk = {.min_latency = 500ms, .max_latency = 500ms};
  write_for(20s);
  EXPECT_EQ(count_handovers(), 0U);
  disk = {};
}

}  // namespace
}  // namespace shoal::raft_test
