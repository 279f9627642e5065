#include "mount/page_cache/growth_gate.h"

#include <algorithm>

namespace shoal {
namespace {

// The next holder of the inode's lock, or the holder of the root's lock, can wait for the growth.
constexpr Duration kAssignmentBypassDelay = 1s;
// It outlasts a failover, because fills can fail once growth has bypassed a shrink.
constexpr Duration kShrinkBypassDelay = 5s;
// A truncation holds back the writeback for which a shrink can wait.
constexpr Duration kTruncationBypassDelay = 20ms;
constexpr Duration kGrowingTruncationTimeout = 3s;
constexpr Duration kCachingTimeout = 3s;
// A shrink waits for the pages of every READ, which can wait for an unreachable set.
constexpr Duration kTruncatedFillDelay = 1s;

}  // namespace

bool GrowthGate::poll_assignment() {
  const KernelSize& size = *file_.kernel_size;
  if (size.find_assigning_thread()) sizes_.confirm_idle_callers();
  if (!size.find_assigning_thread()) return true;
  sizes_.start_barrier();
  const PageRanges tail(get_kernel_pages(file_.get_size()));
  const bool is_new =
      std::exchange(awaited_reply_sequence_, size.get_reply_sequence()) != size.get_reply_sequence();
  const bool may_block_caller =
      intersects(file_.get_locked_pages(), tail) || file_.activities.has_activity(Activity::kWriteback, tail);
  if (is_new || (may_block_caller && size.get_truncation_offset() >= file_.get_size()))
    assignment_bypass_time_ = file_.loop.now() + kAssignmentBypassDelay;
  return file_.loop.now() >= assignment_bypass_time_;
}

bool GrowthGate::may_discard_content(std::uint64_t end) const {
  return file_.kernel_size->get_truncation_offset() < std::min(end, file_.get_size());
}

Task<Status> GrowthGate::wait_until_caching_is_safe(std::uint64_t end) {
  const MonotonicTime deadline = file_.loop.now() + kCachingTimeout;
  while (may_discard_content(end)) {
    if (file_.loop.now() >= deadline)
      co_return make_error(ErrorCode::kBusy, "the kernel may still truncate inode {} below {} bytes",
                           file_.inode_id, end);
    poll_assignment();
    co_await sleep_for(file_.loop, kProofPollInterval);
  }
  co_return {};
}

void GrowthGate::answer_truncated_fills() {
  // The kernel would return the padding of a short reply as data if its size were too great.
  const bool is_size_applied = !file_.kernel_size->may_be_greater() && file_.kernel_file.may_send_size();
  for (PendingFill& fill : file_.pending_fills) {
    if (!fill.blocking_since) fill.blocking_since = file_.loop.now();
    if (file_.loop.now() - *fill.blocking_since < kTruncatedFillDelay || !is_size_applied ||
        fill.request->is_answered() || fill.pages.lower() < file_.get_size() ||
        file_.is_changing_pages(fill.pages) ||
        !file_.activities.has_activity(Activity::kFill, PageRanges(fill.pages)))
      continue;
    file_.kernel_file.get_pages().add_pages(fill.pages);
    clipped_pages_ += fill.pages;
    fill.request->send_reply(fuse_reply_buf, "", std::size_t{0});
  }
}

// A shrink goes on to remove every page. It can zero nothing while no page from its size on is cached.
// It may be blocked at an earlier page, so those pages are removed here. Only a modified one blocks that.
bool GrowthGate::try_bypass_shrinks() {
  const PageRange tail = get_kernel_pages(file_.get_size());
  if (!file_.kernel_file.may_have_pages(tail)) return true;
  if (tail_removal_.empty()) tail_removal_.spawn(file_.kernel_file.remove_pages(PageRanges(tail)));
  return false;
}

bool GrowthGate::poll_shrinks() {
  if (file_.kernel_size->is_shrinking()) {
    answer_truncated_fills();
    return false;
  }
  if (!clipped_pages_.empty())
    clipped_page_removals_.spawn(remover_.remove_pages(std::exchange(clipped_pages_, {})));
  return clipped_page_removals_.empty();
}

bool GrowthGate::prepare_growth() {
  if (!poll_assignment()) return false;
  if (poll_shrinks()) return true;
  const auto is_stalled = [this](const PendingFill& fill) {
    return !fill.request->is_answered() && fill.blocking_since &&
           file_.loop.now() - *fill.blocking_since >= kShrinkBypassDelay;
  };
  return file_.kernel_size->is_shrinking() && std::ranges::any_of(file_.pending_fills, is_stalled) &&
         try_bypass_shrinks();
}

Task<> GrowthGate::wait_until_growth_is_safe() {
  while (!prepare_growth()) co_await sleep_for(file_.loop, kProofPollInterval);
}

Task<Status> GrowthGate::wait_until_growth_is_safe(Duration timeout) {
  const MonotonicTime deadline = file_.loop.now() + timeout;
  while (!prepare_growth()) {
    if (file_.loop.now() >= deadline)
      co_return make_error(ErrorCode::kBusy, "inode {} is still being truncated to {} bytes", file_.inode_id,
                           file_.get_size());
    co_await sleep_for(file_.loop, kProofPollInterval);
  }
  co_return {};
}

Task<Status> GrowthGate::prepare_growing_truncation() {
  const MonotonicTime deadline = file_.loop.now() + kGrowingTruncationTimeout;
  for (Duration timeout = kTruncationBypassDelay;; timeout = kProofPollInterval) {
    const Status status = co_await wait_until_growth_is_safe(timeout);
    if (status || file_.loop.now() >= deadline) co_return status;
    if (try_bypass_shrinks()) co_return {};
  }
}

}  // namespace shoal
