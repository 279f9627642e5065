// Keeps a file from growing while the kernel may still zero its last page (journal/size-lowering.md).
#include <algorithm>
#include <array>

#include "mount/page_cache/cached_file.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// A watcher that needs longer for a lowering tells the writer to release its pages and ask again.
constexpr Duration kAcknowledgementTimeout = 20ms;
// The next holder of the inode's lock, or the holder of the root's lock, can wait for the growth.
constexpr Duration kTruncationBarrierTimeout = 1s;
// A barrier that takes this long probably waits for a later holder of the lock.
constexpr Duration kThreadCheckDelay = 10ms;
constexpr Duration kCachingTimeout = 3s;
// A truncation holds back the writeback for which a lowering can wait.
constexpr Duration kGrowingTruncationTimeout = 3s;
// A lowering waits for the pages of every READ, which can wait for an unreachable set.
constexpr Duration kTruncatedFillTimeout = 1s;
// It outlasts a failover, because fills can fail once growth has bypassed a lowering.
constexpr Duration kBlockedLoweringTimeout = 5s;

}  // namespace

bool CachedFile::may_zero_last_page() const {
  return lowerer_.is_applying_reply() || is_truncation_unconfirmed_;
}

void CachedFile::poll_truncation_barrier() {
  if (!is_truncation_unconfirmed_) return;
  const MonotonicTime now = kernel_.loop.now();
  const bool is_repeated_poll = truncation_barrier_deadline_.has_value();
  if (!is_repeated_poll) {
    truncated_sizes_.add_size(size_);
    truncated_sizes_.start_expiry();
  }
  const PageRange tail = get_kernel_pages(size_);
  if (!truncation_barrier_deadline_ || intersects(get_locked_pages(), tail) ||
      has_activity(Activity::Type::kWriteback, PageRanges(tail)))
    truncation_barrier_deadline_ = now + kTruncationBarrierTimeout;
  const bool is_pending = !truncated_sizes_.get_sizes().empty();
  if (!is_pending && truncated_sizes_.has_acquired_lock()) return confirm_truncation();
  const bool is_woken = is_repeated_poll && now >= unconditional_reply_time_ + kThreadCheckDelay;
  // A caller does not sleep while it applies a reply that keeps the kernel's size.
  if (is_woken && does_reply_keep_size_ && !kernel_file_.has_size_expired() &&
      (is_uninterruptible(truncating_thread_id_) || has_applied_reply(truncating_thread_id_)))
    return confirm_truncation();
  const bool has_probably_returned = is_woken && has_applied_reply(truncating_thread_id_);
  if (now < truncation_barrier_deadline_ && !has_probably_returned) return;
  is_truncation_unconfirmed_ = false;
  is_truncation_barrier_overdue_ = is_pending;
  if (is_pending) return;
  lowering_replies_.add_reply(truncating_thread_id_, size_);
  repeat_raise_later();
}

void CachedFile::confirm_truncation() {
  is_truncation_unconfirmed_ = false;
  if (!std::exchange(is_truncation_barrier_overdue_, false)) return;
  // The reply may have been applied after a raise.
  is_kernel_size_smaller_ = true;
  request_synchronization();
}

bool CachedFile::may_discard_content(std::uint64_t end) const {
  return lowering_replies_.has_size_below(end) ||
         (is_truncation_barrier_overdue_ &&
          std::ranges::any_of(truncated_sizes_.get_sizes(), [&](std::uint64_t size) { return size < end; }));
}

Task<Status> CachedFile::wait_until_caching_is_safe(pid_t thread_id, std::uint64_t end) {
  lowering_replies_.record_request(thread_id);
  const MonotonicTime deadline = kernel_.loop.now() + kCachingTimeout;
  while (may_discard_content(end)) {
    if (kernel_.loop.now() >= deadline)
      co_return make_error(ErrorCode::kBusy, "the kernel may still truncate inode {} below {} bytes",
                           inode_id_, end);
    const std::uint64_t sequence = lowering_replies_.get_last_sequence();
    co_await sleep_for(kernel_.loop, kPollInterval);
    co_await kernel_.caller.wait_for_queued_requests(inode_id_);
    lowering_replies_.remove_applied_replies(sequence);
  }
  co_return {};
}

void CachedFile::answer_truncated_fills() {
  // The kernel would return the padding of a short reply as data if its size were greater than size_.
  const bool is_size_applied = !is_kernel_size_greater_ && !has_lowering_failed_ && !may_raise_late() &&
                               !is_truncation_unconfirmed_ && may_send_size();
  for (PendingFill& fill : pending_fills_) {
    if (!fill.blocking_since) fill.blocking_since = kernel_.loop.now();
    if (kernel_.loop.now() - *fill.blocking_since < kTruncatedFillTimeout || !is_size_applied ||
        fill.request->is_answered() || fill.pages.lower() < size_ || is_changing_pages(fill.pages) ||
        !has_activity(Activity::Type::kFill, PageRanges(fill.pages)))
      continue;
    kernel_file_.get_pages().add_pages(fill.pages);
    clipped_pages_ += fill.pages;
    fill.request->send_reply(fuse_reply_buf, "", std::size_t{0});
  }
}

// A lowering goes on to remove every page. It can zero nothing while no page from its size on is cached.
// It may be blocked at an earlier page, so those pages are removed here. Only a modified one blocks that.
bool CachedFile::try_bypass_lowering() {
  const PageRange tail = get_kernel_pages(size_);
  if (kernel_file_.may_have_pages(tail)) {
    if (tail_removal_.empty()) tail_removal_.spawn(kernel_file_.remove_pages(PageRanges(tail)));
    return false;
  }
  for (const pid_t thread_id : lowerer_.list_applying_threads())
    lowering_replies_.add_reply(thread_id, size_);
  return true;
}

bool CachedFile::poll_lowering() {
  if (lowerer_.is_applying_reply()) {
    answer_truncated_fills();
    return false;
  }
  lowered_sizes_.start_expiry();
  if (!clipped_pages_.empty()) clipped_page_removals_.spawn(remove_pages(std::exchange(clipped_pages_, {})));
  return clipped_page_removals_.empty();
}

bool CachedFile::prepare_growth() {
  poll_truncation_barrier();
  if (is_truncation_unconfirmed_) return false;
  if (poll_lowering()) return true;
  const auto is_stalled = [this](const PendingFill& fill) {
    return !fill.request->is_answered() && fill.blocking_since &&
           kernel_.loop.now() - *fill.blocking_since >= kBlockedLoweringTimeout;
  };
  return lowerer_.is_applying_reply() && std::ranges::any_of(pending_fills_, is_stalled) &&
         try_bypass_lowering();
}

Task<> CachedFile::wait_until_growth_is_safe() {
  while (!prepare_growth()) co_await sleep_for(kernel_.loop, kPollInterval);
}

Task<Status> CachedFile::wait_until_growth_is_safe(Duration timeout) {
  const MonotonicTime deadline = kernel_.loop.now() + timeout;
  while (!prepare_growth()) {
    if (kernel_.loop.now() >= deadline)
      co_return make_error(ErrorCode::kBusy, "inode {} is still being truncated to {} bytes", inode_id_,
                           size_);
    co_await sleep_for(kernel_.loop, kPollInterval);
  }
  co_return {};
}

Task<Status> CachedFile::prepare_growing_truncation() {
  const MonotonicTime deadline = kernel_.loop.now() + kGrowingTruncationTimeout;
  for (Duration timeout = kAcknowledgementTimeout;; timeout = kPollInterval) {
    const Status status = co_await wait_until_growth_is_safe(timeout);
    if (status || kernel_.loop.now() >= deadline) co_return status;
    if (!is_truncation_unconfirmed_ && try_bypass_lowering()) co_return {};
  }
}

PageRange CachedFile::get_padding(std::uint64_t size) {
  return {size, size == 0 ? 0 : get_kernel_pages(size - 1, 1).upper()};
}

Task<> CachedFile::unmap_last_page() {
  const PageRange padding = get_padding(size_);
  if (is_empty(padding)) co_return;
  const PageRange page = get_kernel_pages(padding.lower(), 1);
  while (has_activity(Activity::Type::kFill, PageRanges(page))) co_await changed_.wait();
  if (!kernel_file_.may_have_pages(page)) co_return;
  const std::vector<KernelCaller::ByteRange> ranges{{page.lower(), length(page)}};
  const bool is_removed = co_await kernel_.caller.try_invalidate_pages(inode_id_, ranges);
  if (!is_removed) background_tasks_.spawn(remove_padded_page(padding));
}

Task<> CachedFile::remove_padded_page(PageRange padding) {
  const PageRange page = get_kernel_pages(padding.lower(), 1);
  const ActivityGuard change = start_activity(Activity::Type::kChange, page);
  const ActivityGuard removal = start_activity(Activity::Type::kPaddingRemoval, padding);
  const PageRanges pages(page);
  co_await kernel_file_.remove_pages(pages);
}

bool CachedFile::is_changing_pages(PageRange pages) const {
  return has_activity(Activity::Type::kChange,
                      PageRanges(pages.upper() > size_ ? get_pages(pages.lower()) : pages));
}

bool CachedFile::may_have_been_zeroed(const KernelWrite& write) const {
  const PageRange written(write.offset, write.offset + write.content.size());
  return std::ranges::any_of(lowered_sizes_.get_sizes(), [&](std::uint64_t size) {
    const PageRange zeroed = written & get_padding(size);
    return !is_empty(zeroed) &&
           write.content.view().find('\0', zeroed.lower() - write.offset) < zeroed.upper() - write.offset;
  });
}

Task<bool> CachedFile::try_wait_until_applied() {
  std::uint64_t count = requested_synchronization_count_;
  co_await wait_for_pass(/*may_block_removal=*/false);
  // The barrier can become overdue during this wait. Former sizes then expire only in the repeated raise.
  bool may_repeat_raise = true;
  const auto is_applied = [&] {
    const PageRanges all_pages(get_pages(0));
    // These requests can block the lowering while they wait for the writeback that the truncation holds back.
    const bool has_blocking_request = !get_locked_pages().empty() ||
                                      has_activity(Activity::Type::kTruncation, all_pages) ||
                                      has_activity(Activity::Type::kCachedWrite, all_pages);
    if (is_truncation_barrier_overdue_) {
      if (!truncated_sizes_.get_sizes().empty()) return false;
      confirm_truncation();
    }
    if (is_raise_pending() && std::exchange(may_repeat_raise, false))
      count = requested_synchronization_count_;
    return finished_synchronization_count_ >= count && (poll_lowering() || has_blocking_request);
  };
  const MonotonicTime deadline = kernel_.loop.now() + kAcknowledgementTimeout;
  while (!is_applied()) {
    if (kernel_.loop.now() >= deadline) co_return false;
    co_await changed_.wait_for(kPollInterval);
  }
  co_await lowered_sizes_.wait_for_expiry();
  co_return true;
}

Task<> CachedFile::wait_for_own_threads() {
  for (FormerSizes* sizes : std::array{&unapplied_sizes_, &former_sizes_, &lowered_sizes_, &truncated_sizes_})
    co_await sizes->wait_until_idle();
}

}  // namespace shoal
