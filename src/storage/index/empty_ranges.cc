#include "storage/index/empty_ranges.h"

#include <algorithm>

namespace shoal::storage {
namespace {

constexpr std::size_t kMaxRangeCount = 256;

}  // namespace

std::string_view EmptyRanges::skip_range(std::string_view key) const {
  const auto range = begins_by_end_.upper_bound(key);
  return range != begins_by_end_.end() && range->second <= key ? range->first : key;
}

void EmptyRanges::add_range(std::string begin, std::string end) {
  if (begin >= end) return;
  auto range = begins_by_end_.lower_bound(begin);
  for (; range != begins_by_end_.end() && range->second <= end; range = begins_by_end_.erase(range)) {
    begin = std::min(begin, range->second);
    end = std::max(end, range->first);
  }
  if (begins_by_end_.size() == kMaxRangeCount) begins_by_end_.clear();
  begins_by_end_.emplace(std::move(end), std::move(begin));
}

void EmptyRanges::exclude_key(std::string_view key) {
  const auto range = begins_by_end_.upper_bound(key);
  if (range == begins_by_end_.end() || range->second > key) return;
  std::string begin = std::move(range->second);
  begins_by_end_.erase(range);
  add_range(std::move(begin), std::string(key));
}

}  // namespace shoal::storage
