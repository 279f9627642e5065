// Keeps the pages from size_ on out of the page cache while a caller may raise the kernel's size above size_
// (journal/bug-sendfile-returns-zero-pages.md).
//
// The caller of a WRITE or FALLOCATE raises that size to the end of its request, also if another client has
// truncated the file. That would expose the padding of a short READ, and the next lowering would zero bytes
// in a pipe. So those pages are removed before the reply, and their READs wait until the size is lowered
// again.
#include <algorithm>

#include "mount/page_cache/cached_file.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// A READ can wait for an unreachable set, or for a page lease.
constexpr Duration kEarlierFillTimeout = 250ms;
// The holder of the inode's lock can wait for a page of the READ. The READ then fails.
constexpr Duration kLateRaiseTimeout = 1s;
// Only the inode's lock proves the raise of a caller that is not visible in /proc, and its next holder can
// wait for the READ. So this long after its reply, that caller is assumed not to be runnable.
constexpr Duration kInvisibleCallerTimeout = 100ms;

}  // namespace

Task<> CachedFile::wait_for_earlier_fills() {
  const MonotonicTime start_time = kernel_.loop.now();
  const auto is_earlier = [&](const PendingFill& fill) {
    return fill.arrival_time <= start_time && fill.pages.upper() > size_ && !fill.request->is_answered();
  };
  while (std::ranges::any_of(pending_fills_, is_earlier) &&
         kernel_.loop.now() < start_time + kEarlierFillTimeout)
    co_await sleep_for(kernel_.loop, kPollInterval);
}

Task<> CachedFile::prepare_extension_reply(ExtensionReply reply, std::uint64_t end, PageRange locked_pages) {
  ActivityGuard change;
  for (std::uint64_t size = UINT64_MAX; size_ < size && (end > size_ || may_raise_late());) {
    size = size_;
    const PageRange tail = get_kernel_pages(size);
    if (!kernel_file_.may_have_pages(tail)) break;
    change = start_activity(Activity::Type::kChange, tail);
    co_await remove_accessed_pages(PageRanges(tail) - locked_pages);
  }
  extension_reply_ = reply;
  extension_reply_->time = kernel_.loop.now();
  ++extension_reply_count_;
}

bool CachedFile::prepare_last_page(PendingFill& pending) {
  if (!may_raise_late()) return true;
  if (extension_reply_ && has_applied_reply(extension_reply_->thread_id)) extension_reply_.reset();
  bool is_safe = !extension_reply_;
  const bool has_caller_timed_out = extension_reply_ && !is_visible_in_proc(extension_reply_->thread_id) &&
                                    kernel_.loop.now() >= extension_reply_->time + kInvisibleCallerTimeout;
  if (has_caller_timed_out || (extension_reply_ && is_uninterruptible(extension_reply_->thread_id))) {
    // Before its raise, a writer waits only for the locked pages of its range, and removes them in ascending
    // order. So it has raised the size, or will first remove `page`, unless it waits for a later one.
    const PageRange page = get_kernel_pages(std::max(size_, pending.pages.lower()), 1);
    is_safe = (extension_reply_->is_write || has_caller_timed_out) &&
              !intersects(get_locked_pages(), get_pages(page.upper()));
    // Only a read-ahead has several pages. After its failure the kernel requests them one at a time.
    pending.is_refused = !is_safe && pending.pages != page;
  }
  if (!is_safe) {
    if (!pending.late_raise_deadline) pending.late_raise_deadline = kernel_.loop.now() + kLateRaiseTimeout;
    pending.is_refused |= kernel_.loop.now() >= *pending.late_raise_deadline;
    return false;
  }
  pending.late_raise_deadline.reset();
  if (std::exchange(pending.checked_reply_count, extension_reply_count_) == extension_reply_count_)
    return true;
  request_lowering();
  return false;
}

}  // namespace shoal
