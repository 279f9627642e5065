#include "mount/page_cache/file_activities.h"

#include <algorithm>

namespace shoal {

ActivityGuard FileActivities::start_activity(Activity type, PageRange pages) {
  const auto entry = entries_.insert(entries_.end(), {++last_sequence_, type, pages});
  return {this, [this, entry](void* /*pointer*/) {
            entries_.erase(entry);
            ended_.notify_all();
          }};
}

bool FileActivities::has_activity(Activity type, const PageRanges& pages, std::uint64_t max_sequence) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.type == type && entry.sequence <= max_sequence && intersects(pages, entry.pages);
  });
}

PageRanges FileActivities::get_ranges(Activity type) const {
  PageRanges ranges;
  for (const Entry& entry : entries_) {
    if (entry.type == type) ranges += entry.pages;
  }
  return ranges;
}

}  // namespace shoal
