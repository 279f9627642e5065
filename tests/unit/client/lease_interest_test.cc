// When the library asks for leases, against production servers on the simulator.
#include <gtest/gtest.h>

#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

// A mount looks up both names before each rename. A lease on them would be recalled by that rename.
TEST(LeaseInterestTest, RepeatedReplacementRecallsNoLease) {
  Simulation simulation(1);
  TestBed test_bed(simulation, {.set_count = 1});
  Client& client = test_bed.get_client();
  const Location source{test_bed.create_unrecorded_directory(), "state.tmp"};
  const Location destination{source.directory_id, "state"};
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(simulation.run_task(client.create(source, {})));
    ASSERT_TRUE(simulation.run_task(client.lookup(source)));
    for (int index = 0; index < 3; ++index) {
      simulation.run_for(300ms);
      EXPECT_EQ(simulation.run_task(client.lookup(destination)).code(),
                round == 0 ? ErrorCode::kNotFound : ErrorCode::kOk);
    }
    const std::uint64_t request_count = client.get_router().get_statistics().request_count;
    ASSERT_TRUE(simulation.run_task(client.rename(source, destination)));
    EXPECT_EQ(client.get_router().get_statistics().request_count, request_count + 1) << round;
  }
}

}  // namespace
}  // namespace shoal::simulation
