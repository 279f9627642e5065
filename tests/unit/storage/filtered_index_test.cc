#include "storage/index/filtered_index.h"

#include <gtest/gtest.h>

#include "simulator/simulated_index.h"

namespace shoal::storage {
namespace {

class FilteredIndexTest : public testing::Test {
 protected:
  static void write_keys(Index& index, int begin, int end) {
    for (int first = begin; first < end; first += 500) {
      std::vector<std::string> keys;
      for (int number = first; number < first + 500; ++number) keys.push_back(std::to_string(number));
      std::vector<IndexWrite> batch;
      batch.reserve(keys.size());
      for (const std::string& key : keys) batch.push_back({key, "value"});
      ASSERT_TRUE(index.write(batch));
    }
  }

  static void expect_keys(Index& index, int end, int step) {
    for (int number = 0; number < end; number += step)
      ASSERT_EQ(*index.get(std::to_string(number)), "value") << number;
  }

  // Reads that reach the damaged base index fail.
  int count_unfiltered_misses(Index& index) {
    base_->corrupt();
    int count = 0;
    for (int number = 0; number < 1000; ++number)
      count += to_status(index.get(fmt::format("absent{}", number))) ? 0 : 1;
    return count;
  }

  std::shared_ptr<simulator::SimulatedIndex> base_ = std::make_shared<simulator::SimulatedIndex>();
};

TEST_F(FilteredIndexTest, FindsOldAndNewKeysDuringRebuildsAndFiltersMisses) {
  write_keys(*base_, 0, 20'000);
  const std::shared_ptr<Index> index = create_filtered_index(base_, kMiB);
  for (int end = 20'000; end < 150'000; end += 1000) {
    expect_keys(*index, end, 37);
    write_keys(*index, end, end + 1000);
  }
  expect_keys(*index, 150'000, 1);
  EXPECT_LT(count_unfiltered_misses(*index), 100);
}

TEST_F(FilteredIndexTest, DropsAFilterThatIsTooSmall) {
  const std::shared_ptr<Index> index = create_filtered_index(base_, 8 * kKiB);
  write_keys(*index, 0, 60'000);
  expect_keys(*index, 60'000, 1);
  EXPECT_EQ(count_unfiltered_misses(*index), 1000);
}

}  // namespace
}  // namespace shoal::storage
