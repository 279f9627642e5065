// Every rebuild ends under steady writes, however fast they are.
#include "base/runtime/async.h"
#include "group_fixture.h"

namespace shoal::raft_test {
namespace {

constexpr std::uint32_t kKeyCount = 16;

// The parameter is the size of a write: small or bulk. Unpaced, they fill the disk during one copy.
class RebuildPacerTest : public GroupFixture, public testing::WithParamInterface<std::size_t> {
 protected:
  RebuildPacerTest() {
    group.replica_options.rebuild_bytes_per_second = kKeyCount * GetParam() / 10;
    group.storage_options.capacity_bytes = 24 * kMiB;
  }

  Task<> write_continuously() {
    for (std::uint32_t index = 0;; ++index) {
      const Duration start_time = simulation.now();
      if (co_await group.write(*leader, index % kKeyCount, GetParam())) ++write_count;
      max_latency = std::max(max_latency, simulation.now() - start_time);
      co_await sleep_for(leader->get_loop(), Duration(1s) * GetParam() / (5 * kMiB));
    }
  }

  int write_count = 0;
  Duration max_latency{};
};

TEST_P(RebuildPacerTest, TheFirstCopySucceeds) {
  first_follower->machine.crash();
  group.write_commands(100, GetParam());
  simulation.run_for(5s);
  group.start(*first_follower);
  ASSERT_TRUE(group.wait_until([this] { return first_follower->get_status().is_rebuilding(); }));
  TaskScope writer;
  writer.spawn(write_continuously());
  ASSERT_TRUE(group.wait_until([this] { return !first_follower->get_status().is_rebuilding(); }));
  EXPECT_GT(write_count * GetParam(), 4 * kMiB);
  const LogIndex commit_index = leader->get_status().commit_index();
  EXPECT_TRUE(
      group.wait_until([&] { return first_follower->get_status().applied_index() > commit_index; }, 5s));
  EXPECT_LT(max_latency, 2s);
}

INSTANTIATE_TEST_SUITE_P(WriteSizes, RebuildPacerTest, testing::Values(32 * kKiB, 128 * kKiB));

}  // namespace
}  // namespace shoal::raft_test
