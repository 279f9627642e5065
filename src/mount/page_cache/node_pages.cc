#include "mount/page_cache/node_pages.h"

#include <absl/cleanup/cleanup.h>

#include "base/runtime/async.h"

namespace shoal {
namespace {

constexpr Duration kMinRestartDelay = 1ms;
constexpr Duration kMaxRestartDelay = 200ms;

}  // namespace

void NodePages::record_missing_pages(PageRange pages) {
  cached_pages_ -= pages;
  for (PageRanges& removal : removals_) removal -= pages;
}

PageRanges NodePages::find_cached_pages(const PageRanges& pages) const {
  PageRanges found;
  add_intersection(found, cached_pages_, pages);
  for (const PageRanges& removal : removals_) add_intersection(found, removal, pages);
  return found;
}

bool NodePages::has_removal(PageRange pages) const {
  return std::ranges::any_of(removals_,
                             [&](const PageRanges& removal) { return intersects(removal, pages); });
}

Task<> NodePages::remove_pages(PageRanges pages) {
  const auto removal = removals_.insert(removals_.end(), find_cached_pages(pages));
  const absl::Cleanup finish = [&] { removals_.erase(removal); };
  cached_pages_ -= pages;
  bool is_finished = removal->empty();
  Notifier finished(loop_);
  std::stop_source stop_source;
  const auto invalidate_pages = [&]() -> Task<> {
    std::vector<KernelCaller::ByteRange> ranges;
    for (const PageRange& range : *removal) ranges.push_back({range.lower(), length(range)});
    co_await kernel_.invalidate_pages(node_id_, std::move(ranges), stop_source.get_token());
    is_finished = true;
    finished.notify_all();
  };
  TaskScope attempts;
  PageRanges attempted_pages;
  for (Duration delay = kMinRestartDelay; !is_finished && !removal->empty();
       delay = std::min(2 * delay, kMaxRestartDelay)) {
    if (std::exchange(attempted_pages, *removal) != *removal) attempts.spawn(invalidate_pages());
    co_await finished.wait_for(delay);
  }
  // A blocked attempt would later make the kernel ignore the size in the reply to a short READ.
  stop_source.request_stop();
}

}  // namespace shoal
