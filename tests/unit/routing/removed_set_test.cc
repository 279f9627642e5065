#include <gtest/gtest.h>

#include "routing/layout_service.h"
#include "routing/router.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

pb::LayoutDelta make_set_change(std::uint64_t version, const std::vector<Address>& addresses) {
  pb::LayoutDelta delta;
  delta.set_version(version);
  *delta.add_assignments() = make_assignment({0, kSlotCount}, {1, 1, 1});
  pb::ReplicaSet& replica_set = *delta.add_replica_sets();
  replica_set.set_id(1);
  replica_set.set_version(version);
  for (const Address& address : addresses) replica_set.add_servers()->set_address(address);
  return delta;
}

// The last known leader is silent, so the attempts time out instead of being refused.
TEST(RemovedSet, CallEndsAlthoughTheLastLeaderIsDead) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    VolumeLayout server_layout;
    VolumeLayout client_layout;
    server_layout.merge(make_set_change(2, {}));
    client_layout.merge(make_set_change(1, {"dead"}));
    simulator::Simulation simulation(seed);
    simulation.add_machine("dead").lose_power();
    simulator::Process& server = simulation.add_machine("alive").start_process();
    server.emplace<LayoutService>(server.get_transport(), server_layout);
    simulator::Process& client = simulation.add_machine("client").start_process();
    Router& router =
        client.emplace<Router>(client.get_transport(), client_layout, RouterOptions{{"dead", "alive"}, 5s});
    EXPECT_EQ(simulation.run_task(router.call_set(1, {})).get_code(), ErrorCode::kNotFound) << seed;
  }
}

}  // namespace
}  // namespace shoal
