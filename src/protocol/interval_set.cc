#include "protocol/interval_set.h"

#include <algorithm>

namespace shoal {

IntervalSet::IntervalSet(const Bounds& bounds) {
  for (int index = 0; index + 1 < bounds.size(); index += 2) add({bounds[index], bounds[index + 1]});
}

void IntervalSet::add(Interval interval) {
  if (interval.begin >= interval.end) return;
  const auto first = std::ranges::lower_bound(intervals_, interval.begin, {}, &Interval::end);
  const auto last = std::ranges::upper_bound(first, intervals_.end(), interval.end, {}, &Interval::begin);
  if (first != last) {
    interval = {std::min(interval.begin, first->begin), std::max(interval.end, std::prev(last)->end)};
  }
  intervals_.insert(intervals_.erase(first, last), interval);
}

void IntervalSet::add(const IntervalSet& other) {
  for (const Interval& interval : other.intervals_) add(interval);
}

const Interval* IntervalSet::find_next(std::uint32_t value) const {
  const auto next = std::ranges::upper_bound(intervals_, value, {}, &Interval::end);
  return next == intervals_.end() ? nullptr : &*next;
}

bool IntervalSet::contains(Interval interval) const {
  const Interval* next = find_next(interval.begin);
  return next != nullptr && next->begin <= interval.begin && interval.end <= next->end;
}

bool IntervalSet::contains(const IntervalSet& other) const {
  return std::ranges::all_of(other.intervals_, [this](Interval interval) { return contains(interval); });
}

IntervalSet IntervalSet::intersect(const IntervalSet& other) const {
  IntervalSet result;
  auto left = intervals_.begin();
  auto right = other.intervals_.begin();
  while (left != intervals_.end() && right != other.intervals_.end()) {
    result.add({std::max(left->begin, right->begin), std::min(left->end, right->end)});
    ++(left->end < right->end ? left : right);
  }
  return result;
}

IntervalSet IntervalSet::subtract(const IntervalSet& other) const {
  IntervalSet complement;
  std::uint32_t begin = 0;
  for (const Interval& interval : other.intervals_) {
    complement.add({begin, interval.begin});
    begin = interval.end;
  }
  complement.add({begin, UINT32_MAX});
  return intersect(complement);
}

std::uint64_t IntervalSet::count_values() const {
  std::uint64_t count = 0;
  for (const Interval& interval : intervals_) count += interval.end - interval.begin;
  return count;
}

IntervalSet::Bounds IntervalSet::to_bounds() const {
  Bounds bounds;
  for (const Interval& interval : intervals_) {
    bounds.Add(interval.begin);
    bounds.Add(interval.end);
  }
  return bounds;
}

pb::SlotList IntervalSet::to_slot_list() const {
  pb::SlotList slots;
  *slots.mutable_bounds() = to_bounds();
  return slots;
}

}  // namespace shoal
