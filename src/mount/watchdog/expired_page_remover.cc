#include "mount/watchdog/expired_page_remover.h"

#include <unistd.h>

#include <algorithm>

#include "base/runtime/async.h"

namespace shoal {
namespace {

// Each blocked invalidation needs a thread of the KernelCaller, and so do the watchdog's other calls.
constexpr std::size_t kMaxRunningCallCount = 3072;
constexpr std::size_t kBlockedCallsPerUpdate = 32;

std::uint64_t get_page_size() { return static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE)); }

}  // namespace

void ExpiredPageRemover::update_locked_pages(const WatchdogEntry& entry) {
  update_time_ = loop_.now();
  blocked_call_count_ = 0;
  locked_pages_.clear();
  for (const PageRead& read : list_unanswered_reads(requests_, mount_device_))
    locked_pages_[read.node_id] += PageRange(read.offset, read.offset + read.length);
  std::ignore = kernel_.queue_marker(entry.node_id, kFirstMarkerId - 1);
}

// From that time on, the mount renews the watch before it answers a READ. The expiry of the renewed watch has
// its own removal.
bool ExpiredPageRemover::is_list_current(MonotonicTime expiry_time) const {
  return update_time_ - kPreparationDelay >= expiry_time;
}

std::vector<KernelCaller::ByteRange> ExpiredPageRemover::find_valid_ranges(const WatchdogEntry& entry,
                                                                           MonotonicTime expiry_time,
                                                                           PageRange pages) const {
  PageRanges valid_pages(pages & PageRange(entry.cached_begin, entry.cached_end));
  if (const auto locked = locked_pages_.find(entry.node_id);
      is_list_current(expiry_time) && locked != locked_pages_.end())
    valid_pages -= locked->second;
  std::vector<KernelCaller::ByteRange> ranges;
  for (const PageRange& range : valid_pages) ranges.push_back({range.lower(), length(range)});
  return ranges;
}

Task<bool> ExpiredPageRemover::try_remove_pages(const WatchdogEntry& entry, MonotonicTime expiry_time,
                                                PageRange pages) {
  const std::vector<KernelCaller::ByteRange> ranges = find_valid_ranges(entry, expiry_time, pages);
  if (ranges.empty()) co_return true;
  const bool is_removed = co_await kernel_.try_invalidate_pages(entry.node_id, ranges);
  if (!is_removed && (!is_list_current(expiry_time) || ++blocked_call_count_ == kBlockedCallsPerUpdate))
    update_locked_pages(entry);
  co_return is_removed;
}

Task<> ExpiredPageRemover::remove_unlocked_pages(const WatchdogEntry& entry, MonotonicTime expiry_time,
                                                 std::uint64_t begin, std::uint64_t end) {
  if (end - begin <= get_page_size() || kernel_.get_running_call_count() >= kMaxRunningCallCount) co_return;
  const auto remove_part = [&](std::uint64_t part_begin, std::uint64_t part_end) -> Task<bool> {
    const bool is_removed = co_await try_remove_pages(entry, expiry_time, {part_begin, part_end});
    if (!is_removed) co_await remove_unlocked_pages(entry, expiry_time, part_begin, part_end);
    co_return is_removed;
  };
  // Most files are short, so the first parts double in length.
  const std::uint64_t middle =
      end == kUnknownFileSize && 2 * begin < end ? std::max(2 * begin, kChunkSize) : (begin + end) / 2;
  std::vector<Task<bool>> parts;
  parts.push_back(remove_part(begin, middle));
  parts.push_back(remove_part(middle, end));
  co_await await_all(loop_, std::move(parts));
}

Task<> ExpiredPageRemover::remove_padded_page(const WatchdogEntry& entry, MonotonicTime expiry_time) {
  const std::uint64_t size = entry.file_size;
  if (size % get_page_size() == 0) co_return;
  const PageRange padding(size, size + 1);
  const bool is_removed = co_await try_remove_pages(entry, expiry_time, padding);
  if (is_removed) co_return;
  update_locked_pages(entry);
  co_await kernel_.invalidate_pages(entry.node_id, find_valid_ranges(entry, expiry_time, padding));
}

}  // namespace shoal
