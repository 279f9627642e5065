// Listings that continue after an outage, against production servers on the simulator.
#include <gtest/gtest.h>

#include "protocol/protocol_limits.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

// More than a listing without a pin may have, and than a scan prefetches.
constexpr std::size_t kEntryCount = 70'000;

class ListingOutageTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  Task<> create_entries(std::size_t begin_index, std::size_t end_index) {
    for (std::size_t index = begin_index; index < end_index; ++index)
      EXPECT_TRUE(co_await test_bed_.get_client().create({directory_id_, std::to_string(index)}, {}));
  }

  Simulation simulation_{GetParam()};
  TestBed test_bed_{simulation_, {.set_count = 2}, {0, 0}};
  InodeId directory_id_ = test_bed_.create_unrecorded_directory();
};

TEST_P(ListingOutageTest, PauseOfOneSetExpiresNoPin) {
  TaskScope scope;
  for (std::size_t index = 0; index < kEntryCount; index += 500)
    scope.spawn(create_entries(index, index + 500));
  ASSERT_TRUE(simulation_.run_until([&] { return scope.empty(); }, 10min));
  const auto stream = test_bed_.connect_client("reader", 1h).client.open_directory(directory_id_);
  std::size_t entry_count = simulation_.run_task(stream->read_page())->size();
  simulation_.run_for(30s);

  const NodeList members = test_bed_.get_cluster().list_members(2);
  // The reader reconnects only after the resumed leader has checked its pins.
  for (Node* node : members) simulation_.get_network().block_link("reader", node->machine.get_address());
  for (Node* node : members) node->machine.get_process().get_loop().pause();
  simulation_.run_for(kListingPinTimeout + 3min);
  for (Node* node : members) node->machine.get_process().get_loop().resume();
  simulation_.run_for(30s);
  simulation_.get_network().heal();
  while (entry_count < kEntryCount) {
    const auto page = simulation_.run_task(stream->read_page());
    ASSERT_TRUE(page) << page.error().to_string();
    ASSERT_FALSE(page->empty());
    entry_count += page->size();
  }
  EXPECT_EQ(entry_count, kEntryCount);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ListingOutageTest, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace shoal::simulation
