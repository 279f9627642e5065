#include "mount/page_cache/page_filler.h"

#include <absl/cleanup/cleanup.h>

#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// A READ that waits for an unreachable set must not delay other clients' changes for longer.
constexpr Duration kFirstRemovalTimeout = 1s;
constexpr Duration kRemovalCheckPeriod = 100ms;
// The threads of a stalled KernelCaller can all be waiting for pages whose READs need another thread.
constexpr Duration kThreadStallTimeout = 5s;
// The proof of a caller's effect can need the inode's lock, whose holder can wait for a page of the READ.
constexpr Duration kPendingEffectTimeout = 1s;
constexpr Duration kReadAheadTimeout = 20ms;

Task<> fail_during_thread_stall(EventLoop& loop, const KernelCaller& caller, Request& request) {
  co_await sleep_for(loop, kThreadStallTimeout);
  while (!caller.is_stalled(kThreadStallTimeout)) co_await sleep_for(loop, kRemovalCheckPeriod);
  request.send_reply(fuse_reply_err, EBUSY);
}

}  // namespace

Task<Status> PageFiller::fill_pages(Request& request, OpenFile& file, SyncBarrier& barrier,
                                    std::uint64_t offset, std::size_t length) {
  NodePages& node = file_.kernel_file.get_pages();
  Fill fill{request, file, barrier, PageRange(offset, offset + length), kFirstRemovalTimeout};
  file_.has_filled = true;
  if (const pid_t thread_id = request.get_thread_id();
      thread_id != 0 && thread_id == file_.padded_page_thread_id)
    file_.padded_page_thread_id.reset();
  const auto pending = file_.pending_fills.insert(file_.pending_fills.end(), {fill.pages, &request});
  const absl::Cleanup finish = [&] { file_.pending_fills.erase(pending); };
  TaskScope stall_check;
  stall_check.spawn(fail_during_thread_stall(file_.loop, file_.kernel, request));
  while (!request.is_answered()) {
    node.record_missing_pages(fill.pages);
    if (file_.allows_writable_mapping()) {
      const bool is_armed = co_await barrier.try_arm(file_.client.get_router().get_request_timeout());
      if (request.is_answered()) break;
      if (!is_armed)
        co_return make_error(ErrorCode::kIo, "syncfs could not wait for stores to inode {}", file_.inode_id);
    }
    SHOAL_CO_TRY(co_await file_.renew_watch());
    const bool had_shortage = fill.space_shortage.has_value();
    const Status status = co_await try_fill_pages(fill);
    if (status || request.is_answered()) break;
    node.record_missing_pages(fill.pages);
    if (fill.space_shortage && !had_shortage) {
      SHOAL_CO_TRY(co_await hole_space_.admit_page_fault(request.get_thread_id(), *fill.space_shortage));
      continue;
    }
    fill.needs_lease = status.code() == ErrorCode::kWouldBlock;
    if (fill.needs_lease) continue;
    if (status.code() != ErrorCode::kStaleDataEpoch) co_return status;
    // An unmount blocks the pass's notifications until the invalidations that wait for this READ have ended.
    Timer timeout(file_.loop);
    timeout.start(file_.client.get_router().get_request_timeout(),
                  [&request] { request.send_reply(fuse_reply_err, ETIMEDOUT); });
    if (std::exchange(fill.needs_shrink, false)) {
      SHOAL_CO_TRY(co_await wait_until_padding_is_safe(fill));
      continue;
    }
    SHOAL_CO_ASSIGN(const Attributes attributes, co_await file_.client.get_attributes(file_.inode_id));
    updater_.record_attributes(attributes);
    updater_.schedule_update();
    co_await updater_.wait_for_pass();
  }
  co_return {};
}

bool PageFiller::may_pad_pages(Fill& fill) {
  const KernelSize& size = *file_.kernel_size;
  if (size.may_be_greater()) sizes_.confirm_idle_callers();
  if (!size.may_be_greater()) return true;
  // Before its raise, a writer waits only for the locked pages of its range, and removes them in ascending
  // order. So it has raised the size, or will first remove `page`, unless it waits for a later one.
  const PageRange page = get_kernel_pages(std::max(file_.get_size(), fill.pages.lower()), 1);
  if (!size.is_extension_a_write() || !is_uninterruptible(size.find_extending_thread().value_or(0)) ||
      intersects(file_.get_locked_pages(), get_pages(page.upper()))) {
    fill.writer_sleep_sequence.reset();
    return false;
  }
  if (!fill.writer_sleep_sequence || *fill.writer_sleep_sequence < size.get_reply_sequence())
    fill.writer_sleep_sequence = size.get_sequence();
  return size.has_shrunk_since(*fill.writer_sleep_sequence) && !size.may_be_greater_without_extension();
}

Task<Status> PageFiller::wait_until_padding_is_safe(Fill& fill) {
  Timer read_ahead_timeout(file_.loop);
  if (is_read_ahead(fill.pages))
    read_ahead_timeout.start(kReadAheadTimeout, [&fill] { fill.request.send_reply(fuse_reply_err, EBUSY); });
  const auto is_waiting = [&] {
    return !fill.request.is_answered() && !file_.kernel_file.has_size_expired() && !may_pad_pages(fill);
  };
  std::optional<KernelSize::Sequence> awaited_sequence;
  MonotonicTime deadline;
  while (is_waiting()) {
    if (file_.is_truncating_file()) {
      co_await file_.changed.wait();
      continue;
    }
    co_await updater_.wait_for_shrink();
    if (!is_waiting()) break;
    const KernelSize::Sequence sequence = file_.kernel_size->get_reply_sequence();
    if (std::exchange(awaited_sequence, sequence) != sequence || !file_.kernel_size->needs_barrier())
      deadline = file_.loop.now() + kPendingEffectTimeout;
    if (sizes_.has_shrink_failed() || file_.loop.now() >= deadline)
      co_return make_error(ErrorCode::kBusy, "the kernel's size of inode {} may exceed {} bytes",
                           file_.inode_id, file_.get_size());
    co_await sleep_for(file_.loop, kProofPollInterval);
  }
  co_return {};
}

Task<Result<Bytes>> PageFiller::read_pages(Fill& fill) {
  const PageRange pages = fill.pages;
  // Only a read tells the holder of a lock about lost stores.
  if (file_.small_content && pages.lower() < file_.small_content->second.size() &&
      !file_.allows_writable_mapping() && locks_ == nullptr)
    co_return file_.small_content->second.slice(pages.lower(), length(pages));
  NodePages& node = file_.kernel_file.get_pages();
  bool is_skipped = false;
  const auto unblock_removal = [&]() -> Task<> {
    co_await sleep_for(file_.loop, fill.removal_timeout);
    while (!node.has_removal(pages)) co_await sleep_for(file_.loop, kRemovalCheckPeriod);
    // After an early answer, another READ may have made the pages valid.
    is_skipped = !fill.request.is_answered();
    if (is_skipped) node.record_missing_pages(pages);
  };
  TaskScope timeout;
  timeout.spawn(unblock_removal());
  SHOAL_CO_ASSIGN(Bytes content, co_await fill.file.read_pages(pages.lower(), length(pages)));
  if (!is_skipped) co_return content;
  fill.removal_timeout *= 2;
  co_return ErrorCode::kStaleDataEpoch;
}

Status PageFiller::check_lost_stores(PageRange pages) {
  const Timestamp locked_since = locks_ != nullptr ? locks_->get_locked_since() : 0;
  for (const Timestamp timestamp : {file_.lease->get_start_timestamp(), locked_since}) {
    if (timestamp != 0) shared_since_ = std::min(shared_since_, timestamp);
  }
  if (file_.lease->get_loss_timestamp(pages) < shared_since_) return {};
  return make_error(ErrorCode::kIo,
                    "stores to a shared mapping of inode {} may be lost; page faults fail on the affected "
                    "pages until the file is closed on this mount",
                    file_.inode_id);
}

Task<Status> PageFiller::try_fill_pages(Fill& fill) {
  const PageRange pages = fill.pages;
  PageLease& lease = *file_.lease;
  PageLease::Pin pin;
  while (!pin || file_.is_changing_pages(pages) ||
         (file_.allows_writable_mapping() && !lease.is_writable())) {
    pin.reset();
    while (file_.is_changing_pages(pages)) co_await file_.changed.wait();
    if (fill.request.is_answered()) co_return {};
    Task<Result<PageLease::Pin>> pinning = file_.allows_writable_mapping()
                                               ? lease.pin_pages(pages, PageLease::Purpose::kWritableFill)
                                               : lease.pin_read_only_fill(pages, fill.needs_lease);
    SHOAL_CO_ASSIGN(pin, co_await pinning);
  }
  // Another READ may have locked the pages, and a removal must not wait for that one.
  if (fill.request.is_answered()) co_return {};
  if (are_writable_fills_stopped_ && file_.allows_writable_mapping())
    co_return make_error(ErrorCode::kIo, "the mount is terminating, and could not save stores to inode {}",
                         file_.inode_id);
  const ActivityGuard activity = file_.start_activity(Activity::kFill, pages);
  file_.kernel_file.get_pages().add_pages(pages);
  file_.add_writable_pages(pages);
  // Appends now wait for this READ, so they cannot outdate the raise.
  if (file_.allows_writable_mapping() && file_.kernel_size->get_min() < pages.upper())
    co_await sizes_.raise_size();
  SHOAL_CO_ASSIGN(Bytes content, co_await read_pages(fill));
  if (file_.allows_writable_mapping() && !fill.space_shortage) {
    fill.space_shortage = co_await hole_space_.find_shortage(pages.lower(), content, lease.get_hole_size());
    if (fill.space_shortage) co_return ErrorCode::kNoSpace;
  }
  if (const std::uint64_t end = pages.lower() + content.size();
      !content.empty() && growth_.may_discard_content(end))
    SHOAL_CO_TRY(co_await growth_.wait_until_caching_is_safe(end));
  SHOAL_CO_TRY(check_lost_stores(pages));
  if (file_.has_outdated_execution())
    co_return make_error(ErrorCode::kIo,
                         "inode {} has changed while a process executes it; page faults fail until that ends",
                         file_.inode_id);
  if (locks_ != nullptr) SHOAL_CO_TRY(co_await locks_->check_locks());
  // The watchdog may have skipped these pages.
  if (file_.loop.now() - kPreparationDelay >= file_.kernel_file.get_expiry_time())
    co_return ErrorCode::kStaleDataEpoch;
  // A writeback can have disarmed it during the waits above.
  if (file_.allows_writable_mapping() && !fill.barrier.is_armed()) co_return ErrorCode::kStaleDataEpoch;
  co_return send_content(fill, std::move(content));
}

Status PageFiller::send_content(Fill& fill, Bytes content) {
  const KernelSize& kernel_size = *file_.kernel_size;
  const PageRange pages = fill.pages;
  const std::uint64_t size = file_.get_size();
  const std::uint64_t end = pages.lower() + content.size();
  if (end < std::min(pages.upper(), size)) return ErrorCode::kStaleDataEpoch;
  if (pages.upper() > size) {
    if (file_.kernel_file.has_size_expired()) return ErrorCode::kStaleDataEpoch;
    fill.needs_shrink = !may_pad_pages(fill);
    if (fill.needs_shrink) return ErrorCode::kStaleDataEpoch;
  }
  if (!content.empty()) {
    if (growth_.may_discard_content(end)) return ErrorCode::kStaleDataEpoch;
    const bool is_clipped = end > size && kernel_size.get_truncation_offset() != KernelSize::kNoLimit;
    // A shrink and writeback zero a page beyond the kernel's size. A store would then save those zeros.
    if (file_.allows_writable_mapping() &&
        (kernel_size.get_min() < std::min(end, size) || (end > size && !is_clipped)))
      return ErrorCode::kStaleDataEpoch;
    if (is_clipped) {
      content = content.slice(0, size - std::min(size, pages.lower()));
      growth_.add_clipped_pages(pages & get_kernel_pages(size));
    }
  }
  // The reply itself makes the pages of read-ahead valid.
  file_.update_padded_page(pages, pages.lower() + content.size(),
                           is_read_ahead(pages) ? std::nullopt : std::optional(fill.request.get_thread_id()));
  fill.request.send_reply(fuse_reply_buf, content.data(), content.size());
  return {};
}

}  // namespace shoal
