#include "storage/index/empty_ranges.h"

#include <gtest/gtest.h>

#include <set>

#include "simulator/random.h"

namespace shoal::storage {
namespace {

TEST(EmptyRangesTest, MergesAdjacentRangesAndShrinksAtAWrittenKey) {
  EmptyRanges ranges;
  ranges.add_range("b", "d");
  ranges.add_range("d", "g");
  EXPECT_EQ(ranges.skip_range("a"), "a");
  EXPECT_EQ(ranges.skip_range("b"), "g");
  ranges.exclude_key("e");
  EXPECT_EQ(ranges.skip_range("c"), "e");
  EXPECT_EQ(ranges.skip_range("e"), "e");
}

TEST(EmptyRangesTest, NeverSkipsAKey) {
  simulator::Random random(1);
  EmptyRanges ranges;
  std::set<std::string> keys{"z"};
  int skip_count = 0;
  for (int step_index = 0; step_index < 100'000; ++step_index) {
    const std::string key = std::to_string(random.generate_below(2000));
    const std::string next_key = *keys.lower_bound(key);
    ASSERT_LE(ranges.skip_range(key), next_key);
    skip_count += ranges.skip_range(key) != key ? 1 : 0;
    if (random.generate_bool(0.1)) {
      keys.insert(key);
      ranges.exclude_key(key);
    } else if (random.generate_bool()) {
      keys.erase(key);
    } else {
      ranges.add_range(key, next_key);
    }
  }
  EXPECT_GT(skip_count, 10'000);
}

}  // namespace
}  // namespace shoal::storage
