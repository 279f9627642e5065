#include <gtest/gtest.h>

#include "group.h"

namespace shoal::raft_test {
namespace {

// KeyValueMachine ignores a failed read and goes on to write a stray key, which the replica must not save.
TEST(ReadFailureTest, FailedReadDuringApplyStopsTheReplicaWithoutDivergence) {
  constexpr std::uint32_t kKey = 777;
  Group group(1, 3);
  group.bootstrap_members(3);
  Server& follower = *group.list_followers().front();
  for (auto& [name, index] : follower.machine.get_disk_image().get_indexes()) index->corrupt();
  follower.state_machine->stray_value = 1;
  ASSERT_TRUE(group.simulation.run_task(group.write(*group.find_leader(), kKey)));
  ASSERT_TRUE(group.wait_until([&] { return !follower.is_running(); }));

  group.start(follower);
  group.write_commands(10);
  EXPECT_EQ(group.check_convergence(), "");
  EXPECT_EQ(follower.state_machine->get_counter(kKey), 1U);
  EXPECT_EQ(*follower.engine->get("stray"), std::nullopt);
}

}  // namespace
}  // namespace shoal::raft_test
