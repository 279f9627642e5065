// The operations in progress on the pages of one open file.
#pragma once

#include <list>
#include <memory>

#include "base/runtime/async.h"
#include "protocol/page_ranges.h"

namespace shoal {

enum class Activity : std::uint8_t {
  kFill,
  kChange,     // Fills of its pages wait.
  kExtension,  // A WRITE or FALLOCATE that extends a shorter file. Its range is exact to the byte.
  kCachedWrite,
  kWriteback,
  kTruncation,
  kOutdatedBytesRemoval,  // Its range has the bytes of a page that must not be written back.
};

// Destroying it ends the activity.
using ActivityGuard = std::shared_ptr<void>;

class FileActivities {
 public:
  // Notifies `ended` at the end of each activity.
  explicit FileActivities(Notifier& ended) : ended_(ended) {}

  ActivityGuard start_activity(Activity type, PageRange pages);
  [[nodiscard]] bool has_activity(Activity type, const PageRanges& pages = PageRanges(get_pages(0)),
                                  std::uint64_t max_sequence = UINT64_MAX) const;
  // Returns the union of the ranges of the activities of `type`.
  [[nodiscard]] PageRanges get_ranges(Activity type) const;
  [[nodiscard]] std::uint64_t get_last_sequence() const { return last_sequence_; }

 private:
  struct Entry {
    std::uint64_t sequence;
    Activity type;
    PageRange pages;
  };

  Notifier& ended_;
  std::list<Entry> entries_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace shoal
