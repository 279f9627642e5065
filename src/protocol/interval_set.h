// A set of 32-bit integers, such as slots or chunk indexes.
// Invariant: the intervals are sorted, non-empty, and neither overlap nor touch.
#pragma once

#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <span>
#include <vector>

#include "proto/layout.pb.h"

namespace shoal {

// Half-open.
struct Interval {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  friend bool operator==(const Interval&, const Interval&) = default;
};

class IntervalSet {
 public:
  using Bounds = google::protobuf::RepeatedField<std::uint32_t>;

  IntervalSet() = default;
  explicit IntervalSet(Interval interval) { add(interval); }
  // Ignores empty intervals and an unpaired last bound.
  explicit IntervalSet(const Bounds& bounds);
  explicit IntervalSet(const pb::SlotList& slots) : IntervalSet(slots.bounds()) {}

  void add(Interval interval);
  void add(std::uint32_t value) { add({value, value + 1}); }
  void add(const IntervalSet& other);

  [[nodiscard]] bool contains(std::uint32_t value) const { return contains({value, value + 1}); }
  [[nodiscard]] bool contains(Interval interval) const;
  [[nodiscard]] bool contains(const IntervalSet& other) const;
  [[nodiscard]] IntervalSet intersect(const IntervalSet& other) const;
  [[nodiscard]] IntervalSet subtract(const IntervalSet& other) const;
  // Returns the first interval that ends after `value`, or null.
  [[nodiscard]] const Interval* find_next(std::uint32_t value) const;

  [[nodiscard]] bool empty() const { return intervals_.empty(); }
  [[nodiscard]] std::uint64_t count_values() const;
  [[nodiscard]] std::span<const Interval> get_intervals() const { return intervals_; }
  [[nodiscard]] Bounds to_bounds() const;
  [[nodiscard]] pb::SlotList to_slot_list() const;

  friend bool operator==(const IntervalSet&, const IntervalSet&) = default;

 private:
  std::vector<Interval> intervals_;
};

using SlotSet = IntervalSet;

}  // namespace shoal
