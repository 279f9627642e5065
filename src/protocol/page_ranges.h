// Byte ranges of a file that begin and end at page boundaries, as page leases cover them.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>

#include "protocol/file_cache_rules.h"

namespace shoal {

using PageRange = boost::icl::right_open_interval<std::uint64_t>;
using PageRanges = boost::icl::interval_set<std::uint64_t, std::less, PageRange>;
using PageBounds = google::protobuf::RepeatedField<std::uint64_t>;

// Returns the pages that hold `length` bytes at `offset`, up to the greatest file size.
inline PageRange get_pages(std::uint64_t offset, std::uint64_t length = kMaxFileSize) {
  offset = std::min(offset, kMaxFileSize - 1);
  const std::uint64_t end = offset + std::clamp<std::uint64_t>(length, 1, kMaxFileSize - offset);
  return {offset / kLeasedPageSize * kLeasedPageSize,
          (end + kLeasedPageSize - 1) / kLeasedPageSize * kLeasedPageSize};
}

// Ignores empty ranges and an unpaired last bound.
inline PageRanges to_page_ranges(const PageBounds& bounds) {
  PageRanges ranges;
  for (int index = 0; index + 1 < bounds.size(); index += 2)
    ranges += PageRange(bounds[index], bounds[index + 1]);
  return ranges;
}

inline PageBounds to_page_bounds(const PageRanges& ranges) {
  PageBounds bounds;
  for (const PageRange& range : ranges) {
    bounds.Add(range.lower());
    bounds.Add(range.upper());
  }
  return bounds;
}

}  // namespace shoal
