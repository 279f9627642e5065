#include <gmock/gmock.h>

#include "rpc/address.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using testing::Each;
using testing::Pair;

class LeaderBalancerTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr SetId kSetCount = 6;

  std::map<std::string, int> count_leaders_by_host() {
    std::map<std::string, int> counts;
    for (SetId set_id = 1; set_id <= kSetCount; ++set_id)
      ++counts[parse_address(cluster_.find_leader(set_id)->get_address())->host];
    return counts;
  }

  std::uint64_t sum_terms() {
    std::uint64_t sum = 0;
    for (const Node* node : cluster_.list_storage_nodes()) sum += node->get_replica_status().term();
    return sum;
  }

  Simulation simulation_{GetParam()};
  TestBed test_bed_{simulation_, {.set_count = kSetCount, .host_count = 3}};
  Cluster& cluster_ = test_bed_.get_cluster();
};

TEST_P(LeaderBalancerTest, RestartedHostRegainsItsShareOfLeadersAndThenNoLeaderChanges) {
  for (const std::string host : {"host0", "host1", "host2"}) {
    for (Node* node : cluster_.list_storage_nodes()) {
      if (node->get_address().starts_with(host)) node->machine.crash();
    }
    simulation_.run_for(5s);
    EXPECT_FALSE(count_leaders_by_host().contains(host));
    cluster_.start_all_nodes();
    simulation_.run_for(5s);
  }
  simulation_.run_for(50s);
  EXPECT_THAT(count_leaders_by_host(), Each(Pair(testing::_, 2)));
  const std::uint64_t term_sum = sum_terms();
  simulation_.run_for(50s);
  EXPECT_EQ(sum_terms(), term_sum);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderBalancerTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace shoal::simulation
