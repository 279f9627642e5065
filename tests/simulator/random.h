// The seeded random number generator. Its output depends on no standard library distribution.
#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "base/common/check.h"
#include "base/common/units.h"

namespace shoal::simulator {

class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t generate() { return engine_(); }

  // Returns a value in [0, limit).
  std::uint64_t generate_below(std::uint64_t limit) {
    SHOAL_CHECK(limit > 0);
    return generate() % limit;
  }
  // Returns a value in [min, max].
  std::uint64_t generate_between(std::uint64_t min, std::uint64_t max) {
    return min + generate_below(max - min + 1);
  }
  Duration generate_duration(Duration min, Duration max) {
    return Duration(generate_between(min.count(), max.count()));
  }
  // Returns true with `probability`.
  bool generate_bool(double probability = 0.5) {
    return probability > 0 && static_cast<double>(generate() >> 11) * 0x1p-53 < probability;
  }

  // Requires a range that is not empty.
  template <typename Range>
  auto& choose_element(Range& range) {
    return *std::next(std::begin(range), static_cast<std::ptrdiff_t>(generate_below(std::size(range))));
  }
  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return choose_element(values);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace shoal::simulator
