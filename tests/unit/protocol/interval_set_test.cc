#include "protocol/interval_set.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <bitset>

namespace shoal {
namespace {

constexpr std::uint32_t kValueCount = 64;
using Model = std::bitset<kValueCount>;

std::pair<IntervalSet, Model> generate_set() {
  IntervalSet set;
  Model model;
  for (int count = *rc::gen::inRange(0, 10); count > 0; --count) {
    const Interval interval{*rc::gen::inRange(0U, kValueCount), *rc::gen::inRange(0U, kValueCount)};
    set.add(interval);
    for (std::uint32_t value = interval.begin; value < interval.end; ++value) model.set(value);
  }
  return {set, model};
}

void check_against_model(const IntervalSet& set, const Model& model) {
  for (std::uint32_t value = 0; value < kValueCount; ++value) RC_ASSERT(set.contains(value) == model[value]);
  RC_ASSERT(set.count_values() == model.count());
  RC_ASSERT(set.get_intervals().size() == (model & ~(model << 1)).count());
  RC_ASSERT(IntervalSet(set.to_bounds()) == set);
}

TEST(IntervalSet, MatchesABitSetWithTheFewestIntervals) {
  EXPECT_TRUE(rc::check([] {
    auto [left, left_model] = generate_set();
    const auto [right, right_model] = generate_set();
    check_against_model(left.intersect(right), left_model & right_model);
    RC_ASSERT(left.contains(right) == (right_model & ~left_model).none());
    left.add(right);
    check_against_model(left, left_model | right_model);
  }));
}

}  // namespace
}  // namespace shoal
