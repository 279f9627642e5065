#include "mount/page_cache/page_remover.h"

#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// The probe can wait for the lock of the root or of the inode, whose holder can wait for a READ of this file.
constexpr Duration kProbeTimeout = 5s;
constexpr Duration kProbeCheckPeriod = 50ms;
// A probe fails if the sync barrier replaces its directory meanwhile, or if the mount is out of descriptors.
constexpr int kMaxProbeFailureCount = 20;
// A mapping keeps its page for any time. These limit the delay of other clients' changes to 2% of the time.
constexpr Duration kEvictionTimeout = 200ms;
constexpr Duration kEvictionRetryDelay = 10s;

}  // namespace

Task<> PageRemover::wait_for_sent_writeback(PageRanges pages) {
  const PageRanges all_pages(get_pages(0));
  const FileActivities& activities = file_.activities;
  co_await file_.kernel.wait_for_queued_requests(file_.inode_id);
  do {
    const std::uint64_t sequence = activities.get_last_sequence();
    while (activities.has_activity(Activity::kWriteback, all_pages, sequence) ||
           activities.has_activity(Activity::kTruncation, all_pages, sequence)) {
      co_await file_.changed.wait();
    }
    co_await file_.kernel.wait_for_queued_requests(file_.inode_id);
  } while (activities.has_activity(Activity::kWriteback, pages));
}

Task<> PageRemover::wait_for_writeback(PageRanges pages) {
  std::optional<bool> is_confirmed;
  std::optional<std::uint64_t> probed_writeback_count;
  int failure_count = 0;
  const auto run_probe = [&]() -> Task<> {
    const KernelSize::Sequence start_sequence = file_.kernel_size->get_sequence();
    const WritebackProbe::TruncationCheck has_truncation_ended = [this, start_sequence] {
      const KernelSize& size = *file_.kernel_size;
      return size.get_reply_sequence() > start_sequence && !size.find_extending_thread() &&
             is_uninterruptible(size.find_assigning_thread().value_or(0));
    };
    const std::optional<bool> result =
        co_await probe_.confirm_no_writeback(pages & file_.writable_pages, has_truncation_ended);
    if (result == false && ++failure_count < kMaxProbeFailureCount && file_.kernel.is_connected()) {
      probed_writeback_count.reset();
      co_return;
    }
    if (result) is_confirmed = result;
    file_.changed.notify_all();
  };
  TaskScope probes;
  MonotonicTime deadline = file_.loop.now() + kProbeTimeout;
  // The kernel releases a handle only after its writeback.
  while (!is_confirmed && file_.allows_writable_mapping() && intersects(pages, file_.writable_pages)) {
    if (file_.activities.has_activity(Activity::kWriteback) || file_.is_truncating_file())
      deadline = file_.loop.now() + kProbeTimeout;
    // The caller of such a request holds the inode's lock, and so no other call holds writeback back.
    if (file_.activities.has_activity(Activity::kCachedWrite) || file_.is_extending_file()) break;
    if (file_.loop.now() >= deadline) {
      for (const PendingFill& fill : file_.pending_fills) {
        if (intersects(pages, fill.pages)) fill.request->send_reply(fuse_reply_err, EBUSY);
      }
    }
    // A probe that has found writeback waits for the inode's lock, whose holder can wait for this removal.
    if (!file_.activities.has_activity(Activity::kWriteback, pages) &&
        std::exchange(probed_writeback_count, writeback_count_) != writeback_count_)
      probes.spawn(run_probe());
    co_await file_.changed.wait_for(kProbeCheckPeriod);
  }
  if (is_confirmed.value_or(false)) co_return;
  co_await wait_for_sent_writeback(pages);
  // After a disconnection, the caller reports the loss.
  if (is_confirmed != false || !file_.allows_writable_mapping() || !file_.kernel.is_connected()) co_return;
  file_.loop.get_logger().warn("cannot check inode {} for writeback; its unsynced stores count as lost",
                               file_.inode_id);
  file_.lease->record_failed_writeback();
}

Task<> PageRemover::evict_padded_page(PageRanges pages) {
  // Before a direct write, the kernel itself removes the page.
  if (file_.handles.writable != 0 || file_.loop.now() < next_eviction_time_) co_return;
  Notifier finished(file_.loop);
  const auto evict_page = [&]() -> Task<> {
    // The removal would wait for these READs too, and then take the page from their readers.
    const PageRanges tail = pages & get_kernel_pages(file_.get_size());
    const std::uint64_t sequence = file_.activities.get_last_sequence();
    while (file_.activities.has_activity(Activity::kFill, tail, sequence)) co_await file_.changed.wait();
    std::optional<pid_t>& thread_id = file_.padded_page_thread_id;
    while (intersects(pages, file_.padded_page) && file_.kernel_file.may_have_pages(file_.padded_page)) {
      const PageRange page = file_.padded_page;
      const bool is_reply_applied = !thread_id || has_applied_reply(*thread_id);
      const std::string content = co_await file_.kernel.retrieve_content(file_.inode_id, {page.lower(), 1});
      if (content.empty() && is_reply_applied) break;
      if (content.empty()) {
        co_await sleep_for(file_.loop, kProofPollInterval);
        continue;
      }
      if (page == file_.padded_page) thread_id.reset();
      const bool is_called = co_await probe_.evict_unreferenced_pages(page);
      if (!is_called) break;
    }
    finished.notify_all();
  };
  TaskScope eviction;
  eviction.spawn(evict_page());
  if (!eviction.empty()) co_await finished.wait_for(kEvictionTimeout);
  if (!eviction.empty()) next_eviction_time_ = file_.loop.now() + kEvictionRetryDelay;
}

Task<> PageRemover::remove_pages(PageRanges pages) {
  co_await evict_padded_page(pages);
  co_await file_.kernel_file.remove_pages(pages);
  if (file_.lease->is_writable() && !file_.kernel.waits_for_writeback()) co_await wait_for_writeback(pages);
  // Without a connection, a removal discards modified pages.
  if (file_.allows_writable_mapping() && !file_.kernel.is_connected()) record_disconnection();
}

Task<> PageRemover::remove_accessed_pages(PageRanges pages) {
  co_await file_.kernel_file.remove_pages(pages);
  if (file_.lease->is_writable() && !file_.kernel.waits_for_writeback())
    co_await wait_for_sent_writeback(pages);
}

void PageRemover::start_page_removal(PageRange outdated_bytes) {
  background_removals_.spawn(remove_outdated_page(outdated_bytes));
}

Task<> PageRemover::remove_outdated_page(PageRange outdated_bytes) {
  const PageRange page = get_kernel_pages(outdated_bytes.lower(), 1);
  const ActivityGuard change = file_.start_activity(Activity::kChange, page);
  const ActivityGuard removal = file_.start_activity(Activity::kOutdatedBytesRemoval, outdated_bytes);
  const PageRanges pages(page);
  co_await file_.kernel_file.remove_pages(pages);
}

Task<> PageRemover::save_modified_pages() {
  const PageRanges all_pages(get_pages(0));
  if (!file_.lease->is_writable()) co_return;
  std::optional<bool> is_written;
  const auto run_writeback = [&]() -> Task<> {
    is_written = co_await probe_.write_back_pages();
    file_.changed.notify_all();
  };
  TaskScope writeback;
  writeback.spawn(run_writeback());
  for (MonotonicTime deadline = file_.loop.now() + kProbeTimeout;
       !is_written && file_.loop.now() < deadline;) {
    co_await file_.changed.wait_for(kProbeCheckPeriod);
    if (file_.activities.has_activity(Activity::kWriteback)) deadline = file_.loop.now() + kProbeTimeout;
  }
  // A removal needs no descriptor, but writes back one page at a time.
  if (!is_written.value_or(false)) co_await file_.kernel_file.remove_pages(all_pages);
  if (!file_.kernel.waits_for_writeback()) co_await wait_for_sent_writeback(all_pages);
}

Task<Status> PageRemover::write_back(OpenFile& file, std::uint64_t offset, Bytes content) {
  const PageRange pages = get_pages(offset, content.size());
  const ActivityGuard writeback = file_.start_activity(Activity::kWriteback, pages);
  ++writeback_count_;
  probe_.record_writeback(pages);
  while (true) {
    const Status status =
        co_await read_buffer_waiter_.run_writeback(write_leased_content(file, offset, content), pages);
    if (!status) file_.lease->record_failed_writeback();
    if (!status || !file_.kernel.waits_for_writeback()) co_return status;
    // Stores wait for the writeback, so only a direct read that has pinned a page can have changed it. A
    // removal would discard those bytes after the reply.
    std::string cached = co_await file_.kernel.retrieve_content(file_.inode_id, {offset, content.size()});
    if (content.view().starts_with(cached)) co_return {};
    content = Bytes(std::move(cached));
  }
}

Task<Status> PageRemover::write_leased_content(OpenFile& file, std::uint64_t offset, Bytes content) {
  // A write through the page cache makes whole pages valid without a READ.
  const PageRanges unleased_pages =
      PageRanges(get_pages(offset, content.size())) - file_.lease->get_held_pages();
  if (!unleased_pages.empty() && !file_.activities.has_activity(Activity::kCachedWrite, unleased_pages)) {
    co_return make_error(ErrorCode::kIo, "stores to inode {} at offset {} are lost: the page lease has ended",
                         file_.inode_id, offset);
  }
  const std::uint64_t end = std::clamp(file_.get_size(), offset, offset + content.size());
  const PageRanges ranges =
      PageRanges(PageRange(offset, end)) - file_.activities.get_ranges(Activity::kOutdatedBytesRemoval);
  for (const PageRange& range : ranges)
    SHOAL_CO_TRY(
        co_await file.write_pages(range.lower(), content.slice(range.lower() - offset, length(range))));
  co_return {};
}

Task<> PageRemover::revoke_writable_pages() {
  const PageRanges all_pages(get_pages(0));
  co_await remove_pages(all_pages);
  is_writeback_finished_ = true;
}

void PageRemover::record_disconnection() {
  // A second report could have a later timestamp, and affect a program that has started since.
  if (!file_.lease->is_writable() || is_empty(file_.writable_pages) ||
      std::exchange(is_writeback_finished_, true))
    return;
  file_.loop.get_logger().warn(
      "the FUSE connection has ended while inode {} may be mapped; unsynced stores are lost", file_.inode_id);
  file_.lease->record_failed_writeback();
}

}  // namespace shoal
