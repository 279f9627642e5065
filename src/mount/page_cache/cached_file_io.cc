#include <absl/cleanup/cleanup.h>

#include "client/data/file_writer.h"
#include "mount/page_cache/cached_file.h"
#include "mount/procfs/thread_status.h"
#include "protocol/chunk_range.h"

namespace shoal {
namespace {

// A caller that stays runnable for this long after a reply is taken to have applied it.
constexpr Duration kResumeTimeout = 50ms;
// The probe's LOOKUP can wait for the lock of the root, whose holder can wait for this file.
constexpr Duration kProbeTimeout = 5s;
// A cached write can hold the lock of the page for which a lowering waits.
constexpr Duration kGrowingCachedWriteTimeout = 250ms;
// A READ that waits for an unreachable set must not delay other clients' changes for longer.
constexpr Duration kFirstRemovalTimeout = 1s;
constexpr Duration kRemovalCheckPeriod = 100ms;
// The threads of a stalled KernelCaller can all be waiting for pages whose READs need another thread.
constexpr Duration kThreadStallTimeout = 5s;
constexpr std::size_t kRecentFillCount = 64;

// An append and a write at `offset` must both allow the result. If another client has meanwhile extended the
// file and left the range unwritten, an append takes effect before that change. Returns false then, and the
// caller writes at `offset`.
Task<Result<bool>> try_append_at_offset(OpenFile& file, std::uint64_t offset, Bytes content) {
  const Status status = co_await file.append_if_size_equals(offset, content);
  if (status) co_return true;
  if (status.code() != ErrorCode::kExists) co_return status.error();
  SHOAL_CO_ASSIGN(const Bytes present, co_await file.read(offset, content.size() + 1));
  if (present.size() <= content.size() || present.view().find_first_not_of('\0') < content.size())
    co_return ErrorCode::kBusy;
  co_return false;
}

Task<> fail_during_thread_stall(EventLoop& loop, const KernelCaller& caller, Request& request) {
  co_await sleep_for(loop, kThreadStallTimeout);
  while (!caller.is_stalled(kThreadStallTimeout)) co_await sleep_for(loop, kRemovalCheckPeriod);
  request.send_reply(fuse_reply_err, EBUSY);
}

}  // namespace

CachedFile::ActivityGuard CachedFile::start_activity(Activity::Type type, PageRange pages) {
  if (type != Activity::Type::kFill) {
    small_content_.reset();
    may_have_changed_ = true;
  }
  const auto activity = activities_.insert(activities_.end(), {++last_activity_sequence_, type, pages});
  return {this, [this, activity](void* /*pointer*/) {
            if (activity->type != Activity::Type::kFill) ++attribute_change_count_;
            activities_.erase(activity);
            changed_.notify_all();
          }};
}

bool CachedFile::has_activity(Activity::Type type, const PageRanges& pages,
                              std::uint64_t max_sequence) const {
  return std::ranges::any_of(activities_, [&](const Activity& activity) {
    return activity.type == type && activity.sequence <= max_sequence && intersects(pages, activity.pages);
  });
}

bool CachedFile::may_be_unapplied(const Reply& reply, pid_t requesting_thread_id) const {
  return reply.thread_id != requesting_thread_id && kernel_.loop.now() < reply.time + kResumeTimeout &&
         is_runnable(reply.thread_id);
}

bool CachedFile::may_precede_truncation(const Request& request) const {
  if (is_visible_in_proc(truncation_reply_.thread_id))
    return may_be_unapplied(truncation_reply_, request.get_thread_id());
  // That caller then waits for the READ's pages, so further truncations cannot starve the READ.
  return has_truncation_shrunk_ && kernel_.loop.now() < truncation_reply_.time + kResumeTimeout;
}

PageRanges CachedFile::get_locked_pages() const {
  PageRanges pages;
  for (const PendingFill& fill : pending_fills_) {
    if (!fill.request->is_answered()) pages += fill.pages;
  }
  return pages;
}

Task<Status> CachedFile::fill_pages(Request& request, OpenFile& file, std::uint64_t offset,
                                    std::size_t length) {
  NodePages& node = kernel_file_.get_pages();
  const PageRange pages(offset, offset + length);
  has_filled_ = true;
  const auto fill = pending_fills_.insert(pending_fills_.end(), {pages, &request, kernel_.loop.now()});
  const absl::Cleanup finish = [&] { pending_fills_.erase(fill); };
  fill->attribute_version = get_applied_attribute_version();
  TaskScope stall_check;
  stall_check.spawn(fail_during_thread_stall(kernel_.loop, kernel_.caller, request));
  Duration removal_timeout = kFirstRemovalTimeout;
  for (bool needs_lease = false; !request.is_answered();) {
    node.record_missing_pages(pages);
    SHOAL_CO_TRY(co_await renew_watch());
    const Status status = co_await try_fill_pages(*fill, file, needs_lease, removal_timeout);
    if (status || request.is_answered()) break;
    node.record_missing_pages(pages);
    needs_lease = status.code() == ErrorCode::kWouldBlock;
    if (needs_lease) continue;
    if (status.code() != ErrorCode::kStaleDataEpoch) co_return status;
    if (!fill->is_refused) {
      SHOAL_CO_ASSIGN(const Attributes attributes, co_await client_.get_attributes(inode_id_));
      add_attributes(attributes);
    }
    // An unmount blocks the pass's notifications until the invalidations that wait for this READ have ended.
    Timer timeout(kernel_.loop);
    timeout.start(client_.get_router().get_request_timeout(),
                  [&request] { request.send_reply(fuse_reply_err, ETIMEDOUT); });
    co_await wait_for_pass(/*may_block_removal=*/false);
    co_await finish_deferred_lowering();
    // The kernel repeats a failed read-ahead, and the reply to the new READ can lower its size.
    if (fill->is_refused) {
      if (!request.is_answered()) record_refused_fill(pages);
      co_return ErrorCode::kBusy;
    }
    while (may_precede_truncation(request)) co_await sleep_for(kernel_.loop, kPollInterval);
  }
  co_return {};
}

Task<Result<Bytes>> CachedFile::read_filled_pages(Request& request, OpenFile& file, PageRange pages,
                                                  Duration& removal_timeout) {
  // Only a read tells the holder of a lock about lost stores.
  if (small_content_ && pages.lower() < small_content_->second.size() && !allows_writable_mapping() &&
      locks_ == nullptr)
    co_return small_content_->second.slice(pages.lower(), length(pages));
  NodePages& node = kernel_file_.get_pages();
  bool is_skipped = false;
  const auto unblock_removal = [&]() -> Task<> {
    co_await sleep_for(kernel_.loop, removal_timeout);
    while (!node.has_removal(pages)) co_await sleep_for(kernel_.loop, kRemovalCheckPeriod);
    // After an early answer, another READ may have made the pages valid.
    is_skipped = !request.is_answered();
    if (is_skipped) node.record_missing_pages(pages);
  };
  TaskScope timeout;
  timeout.spawn(unblock_removal());
  SHOAL_CO_ASSIGN(Bytes content, co_await file.read_pages(pages.lower(), length(pages)));
  if (!is_skipped) co_return content;
  removal_timeout *= 2;
  co_return ErrorCode::kStaleDataEpoch;
}

Status CachedFile::check_lost_stores(PageRange pages) {
  const Timestamp locked_since = locks_ != nullptr ? locks_->get_locked_since() : 0;
  for (const Timestamp timestamp : {lease_->get_start_timestamp(), locked_since}) {
    if (timestamp != 0) shared_since_ = std::min(shared_since_, timestamp);
  }
  if (lease_->get_loss_timestamp(pages) < shared_since_) return {};
  return make_error(ErrorCode::kIo,
                    "stores to a shared mapping of inode {} may be lost; page faults fail on the affected "
                    "pages until the file is closed on this mount",
                    inode_id_);
}

void CachedFile::record_refused_fill(PageRange pages) {
  const std::uint64_t version = get_applied_attribute_version();
  if (std::exchange(refused_attribute_version_, version) != version) refused_pages_.clear();
  refused_pages_ += pages;
}

bool CachedFile::prepare_short_fill(PendingFill& pending) {
  // The reply to a READ beyond size_ would lower the kernel's size only to its own offset. The kernel would
  // then ignore the size in every concurrent reply.
  if (!has_lowering_failed_ || pending.pages.lower() <= size_) {
    if (pending.attribute_version >= lowered_attribute_version_) return true;
    // A READ can be queued for any time, but the kernel creates it only after it has locked the pages.
    if (is_unreachable_ && refused_attribute_version_ == get_attribute_version() &&
        intersects(refused_pages_, pending.pages))
      return true;
  }
  pending.is_refused = is_unreachable_ || std::exchange(pending.has_repeated_lowering, true);
  if (!pending.is_refused) request_lowering();
  return false;
}

Task<Status> CachedFile::try_fill_pages(PendingFill& pending, OpenFile& file, bool needs_lease,
                                        Duration& removal_timeout) {
  Request& request = *pending.request;
  const PageRange pages = pending.pages;
  PageLease::Pin pin;
  while (!pin || is_changing_pages(pages) || (allows_writable_mapping() && !lease_->is_writable())) {
    pin.reset();
    while (is_changing_pages(pages)) co_await changed_.wait();
    if (request.is_answered()) co_return {};
    Task<Result<PageLease::Pin>> pinning = allows_writable_mapping()
                                               ? lease_->pin_pages(pages, PageLease::Purpose::kWritableFill)
                                               : lease_->pin_read_only_fill(pages, needs_lease);
    SHOAL_CO_ASSIGN(pin, co_await pinning);
  }
  // Another READ may have locked the pages, and a removal must not wait for that one.
  if (request.is_answered()) co_return {};
  if (are_writable_fills_stopped_ && allows_writable_mapping())
    co_return make_error(ErrorCode::kIo, "the mount is terminating, and could not save stores to inode {}",
                         inode_id_);
  const ActivityGuard fill = start_activity(Activity::Type::kFill, pages);
  kernel_file_.get_pages().add_pages(pages);
  writable_pages_ = hull(writable_pages_, pages);
  update_size_use();
  // Appends now wait for this READ, so they cannot outdate the raise.
  if (allows_writable_mapping() && needs_raise(pages.upper())) {
    request_synchronization();
    co_await wait_for_pass(/*may_block_removal=*/true);
  }
  SHOAL_CO_ASSIGN(Bytes content, co_await read_filled_pages(request, file, pages, removal_timeout));
  SHOAL_CO_TRY(check_lost_stores(pages));
  if (locks_ != nullptr) SHOAL_CO_TRY(co_await locks_->check_locks());
  // The watchdog may have skipped these pages.
  if (kernel_.loop.now() - kPreparationDelay >= kernel_file_.get_expiry_time())
    co_return ErrorCode::kStaleDataEpoch;
  if (!content.empty() && may_discard_content(pages.lower() + content.size()))
    SHOAL_CO_TRY(
        co_await wait_until_caching_is_safe(request.get_thread_id(), pages.lower() + content.size()));
  // The kernel pads a short reply with zeros, and returns them as data if its size is too great.
  const bool is_short = content.size() < length(pages);
  if (is_short && pages.lower() + content.size() < size_) co_return ErrorCode::kStaleDataEpoch;
  if (pages.upper() > size_) {
    // The kernel keeps its size until the reply to a truncation that has started during the read.
    if (is_truncating_file() && is_changing_pages(pages) && may_truncation_shrink())
      co_return ErrorCode::kStaleDataEpoch;
    if (is_kernel_size_greater_ || kernel_file_.has_size_expired() || may_precede_truncation(request) ||
        !prepare_last_page(pending))
      co_return ErrorCode::kStaleDataEpoch;
  }
  // A lowering and writeback zero a page beyond the kernel's size. A store would then save those zeros.
  const bool exceeds_size = !content.empty() && pages.lower() + content.size() > size_;
  if (allows_writable_mapping() &&
      (needs_raise(pages.lower() + content.size()) || (exceeds_size && !may_zero_last_page())))
    co_return ErrorCode::kStaleDataEpoch;
  const bool is_clipped = exceeds_size && may_zero_last_page();
  if ((is_short || is_clipped) && !prepare_short_fill(pending)) co_return ErrorCode::kStaleDataEpoch;
  if (is_clipped) {
    content = content.slice(0, size_ - std::min(size_, pages.lower()));
    clipped_pages_ += pages & get_kernel_pages(size_);
  }
  if (content.size() < length(pages)) {
    record_short_fill(pages.lower() + content.size());
    ++attribute_change_count_;
    if (pages.lower() + content.size() == size_ && !request.is_answered()) record_lowering_reply();
  }
  request.send_reply(fuse_reply_buf, content.data(), content.size());
  if (recent_fills_.size() == kRecentFillCount) recent_fills_.erase(recent_fills_.begin());
  if (allows_writable_mapping())
    recent_fills_.emplace_back(pages, Reply{request.get_thread_id(), kernel_.loop.now()});
  co_return {};
}

Task<> CachedFile::wait_for_sent_writeback(PageRanges pages) {
  const PageRanges all_pages(get_pages(0));
  co_await kernel_.caller.wait_for_queued_requests(inode_id_);
  do {
    const std::uint64_t sequence = last_activity_sequence_;
    while (has_activity(Activity::Type::kWriteback, all_pages, sequence) ||
           has_activity(Activity::Type::kTruncation, all_pages, sequence)) {
      co_await changed_.wait();
    }
    while (may_be_unapplied(truncation_reply_, 0)) co_await sleep_for(kernel_.loop, kPollInterval);
    co_await kernel_.caller.wait_for_queued_requests(inode_id_);
  } while (has_activity(Activity::Type::kWriteback, pages));
}

Task<> CachedFile::wait_for_writeback(PageRanges pages) {
  const PageRanges all_pages(get_pages(0));
  std::optional<bool> is_confirmed;
  const WritebackProbe::TruncationCheck has_truncation_ended = [this](MonotonicTime start_time) {
    const auto [thread_id, reply_time] = truncation_reply_;
    return reply_time > start_time && is_uninterruptible(thread_id);
  };
  const auto run_probe = [&]() -> Task<> {
    const std::optional<bool> result =
        co_await probe_.confirm_no_writeback(pages & writable_pages_, has_truncation_ended);
    if (result) is_confirmed = result;
    changed_.notify_all();
  };
  TaskScope probes;
  std::optional<std::uint64_t> probed_writeback_count;
  MonotonicTime deadline = kernel_.loop.now() + kProbeTimeout;
  // The kernel releases a handle only after its writeback.
  while (!is_confirmed && allows_writable_mapping() && intersects(pages, writable_pages_)) {
    if (has_activity(Activity::Type::kWriteback, all_pages) ||
        has_activity(Activity::Type::kTruncation, all_pages))
      deadline = kernel_.loop.now() + kProbeTimeout;
    if (kernel_.loop.now() >= deadline) break;
    // A probe that has found writeback waits for the inode's lock, whose holder can wait for this removal.
    if (!has_activity(Activity::Type::kWriteback, pages) &&
        std::exchange(probed_writeback_count, writeback_count_) != writeback_count_)
      probes.spawn(run_probe());
    co_await changed_.wait_for(kResumeTimeout);
  }
  if (!is_confirmed.value_or(false)) co_await wait_for_sent_writeback(pages);
}

Task<> CachedFile::remove_pages(PageRanges pages) {
  co_await kernel_file_.remove_pages(pages);
  if (lease_->is_writable() && !kernel_.caller.waits_for_writeback()) co_await wait_for_writeback(pages);
  // Without a connection, a removal discards modified pages.
  if (allows_writable_mapping() && !kernel_.caller.is_connected()) record_disconnection();
}

Task<> CachedFile::remove_accessed_pages(PageRanges pages) {
  co_await kernel_file_.remove_pages(pages);
  if (lease_->is_writable() && !kernel_.caller.waits_for_writeback()) co_await wait_for_sent_writeback(pages);
}

Task<> CachedFile::remove_changed_pages(PageRange pages) { return remove_accessed_pages(PageRanges(pages)); }

Task<> CachedFile::save_modified_pages() {
  const PageRanges all_pages(get_pages(0));
  if (!lease_->is_writable()) co_return;
  std::optional<bool> is_written;
  const auto run_writeback = [&]() -> Task<> {
    is_written = co_await probe_.write_back_pages();
    changed_.notify_all();
  };
  TaskScope writeback;
  writeback.spawn(run_writeback());
  for (MonotonicTime deadline = kernel_.loop.now() + kProbeTimeout;
       !is_written && kernel_.loop.now() < deadline;) {
    co_await changed_.wait_for(kResumeTimeout);
    if (has_activity(Activity::Type::kWriteback, all_pages)) deadline = kernel_.loop.now() + kProbeTimeout;
  }
  // A removal needs no descriptor, but writes back one page at a time.
  if (!is_written.value_or(false)) co_await kernel_file_.remove_pages(all_pages);
  if (!kernel_.caller.waits_for_writeback()) co_await wait_for_sent_writeback(all_pages);
}

Task<Status> CachedFile::write_back(OpenFile& file, std::uint64_t offset, Bytes content) {
  const ActivityGuard writeback =
      start_activity(Activity::Type::kWriteback, get_pages(offset, content.size()));
  ++writeback_count_;
  probe_.record_writeback(get_pages(offset, content.size()));
  while (true) {
    const Status status = co_await write_leased_content(file, offset, content);
    if (!status) lease_->record_failed_writeback();
    if (!status || !kernel_.caller.waits_for_writeback()) co_return status;
    // Stores wait for the writeback, so only a direct read that has pinned a page can have changed it. A
    // removal would discard those bytes after the reply.
    std::string cached = co_await kernel_.caller.retrieve_content(inode_id_, {offset, content.size()});
    if (content.view().starts_with(cached)) co_return {};
    content = Bytes(std::move(cached));
  }
}

Task<Status> CachedFile::write_leased_content(OpenFile& file, std::uint64_t offset, Bytes content) {
  const PageRange pages = get_pages(offset, content.size());
  // A write through the page cache makes whole pages valid without a READ.
  const PageRanges unleased_pages = PageRanges(pages) - lease_->get_held_pages();
  if (!unleased_pages.empty() && !has_activity(Activity::Type::kCachedWrite, unleased_pages)) {
    co_return make_error(ErrorCode::kIo, "stores to inode {} at offset {} are lost: the page lease has ended",
                         inode_id_, offset);
  }
  std::uint64_t end = size_;
  for (const Activity& activity : activities_) {
    if (activity.type == Activity::Type::kPaddingRemoval && intersects(activity.pages, pages))
      end = std::min(end, activity.pages.lower());
  }
  if (offset >= end) co_return {};
  co_return co_await file.write_pages(offset, content.slice(0, end - offset));
}

// The kernel may have removed a written page and filled it again before the WRITE arrived. It keeps the last
// page locked if that is partly written and not valid, so that one is removed only if it is valid and
// outdated, or if the write `has_failed`. The kernel then marks it as invalid, which would lose its stores.
Task<> CachedFile::remove_written_pages(const KernelWrite& write, bool has_failed) {
  const std::uint64_t end = write.offset + write.content.size();
  const PageRange pages = get_kernel_pages(write.offset, write.content.size());
  PageRange last_page = get_kernel_pages(end - 1, 1);
  if (write.offset <= last_page.lower() && end == last_page.upper()) last_page = {end, end};
  const PageRanges last_pages(last_page);
  NodePages& node = kernel_file_.get_pages();
  const PageRange first_pages(pages.lower(), last_page.lower());
  for (const PageRange& unlocked : PageRanges(first_pages) - get_locked_pages()) node.add_pages(unlocked);
  if (!is_empty(first_pages)) co_await remove_changed_pages(first_pages);
  const auto is_being_filled = [&](const auto& fill) {
    return intersects(fill.first, last_page) && may_be_unapplied(fill.second, write.thread_id);
  };
  const std::uint64_t last_offset = std::max(write.offset, last_page.lower());
  const std::string_view expected = write.content.view().substr(last_offset - write.offset);
  while (!node.find_cached_pages(last_pages).empty()) {
    const bool may_become_valid = has_activity(Activity::Type::kFill, last_pages) ||
                                  std::ranges::any_of(recent_fills_, is_being_filled);
    const std::string cached =
        co_await kernel_.caller.retrieve_content(inode_id_, {last_page.lower(), end - last_page.lower()});
    if (!cached.empty() && (has_failed || has_activity(Activity::Type::kFill, last_pages) ||
                            cached.size() != end - last_page.lower() || !cached.ends_with(expected)))
      co_await remove_changed_pages(last_page);
    if (!cached.empty() || !may_become_valid) break;
    co_await sleep_for(kernel_.loop, kPollInterval);
  }
}

Task<Result<std::size_t>> CachedFile::write_content(OpenFile& file, KernelWrite write) {
  confirm_truncation();
  const bool is_in_page_cache = write.is_in_page_cache;
  SHOAL_CO_ASSIGN(const std::size_t written_length, co_await apply_write(file, std::move(write)));
  const Status status = co_await lease_->wait_for_deferred_watchers();
  if (!is_in_page_cache) co_await restore_size_for_appends();
  SHOAL_CO_TRY(status);
  co_return written_length;
}

// Each chunk's set can be full. In this order, the changed bytes are a prefix that a short count can report.
Task<Result<std::size_t>> CachedFile::write_chunks_in_order(OpenFile& file, std::uint64_t offset,
                                                            Bytes content, MonotonicTime call_start_time) {
  SHOAL_CO_TRY(check_file_range(offset, content.size()));
  std::size_t written_length = 0;
  while (written_length < content.size()) {
    const std::uint64_t position = offset + written_length;
    const Bytes part = content.slice(written_length, kChunkSize - position % kChunkSize);
    const Status status = co_await file.write_part(position, part, call_start_time);
    if (!status && written_length != 0) {
      if (status.code() == ErrorCode::kNoSpace) break;
      add_former_size(size_);
      is_kernel_size_smaller_ |= position > size_;
      record_written_end(position);
      request_synchronization();
    }
    SHOAL_CO_TRY(status);
    written_length += part.size();
  }
  co_return written_length;
}

Task<Result<std::size_t>> CachedFile::apply_write(OpenFile& file, KernelWrite write) {
  if (write.is_append) SHOAL_CO_TRY(co_await check_append_position(write));
  std::size_t length = write.content.size();
  const PageRange written_pages = get_kernel_pages(write.offset, length);
  const bool is_extending = write.is_append || write.offset + length > size_;
  ActivityGuard cached_write;
  if (write.is_in_page_cache && write.offset + length <= kMaxFileSize) {
    cached_write = start_activity(Activity::Type::kCachedWrite, written_pages);
    writable_pages_ = hull(writable_pages_, written_pages);
    update_size_use();
    Status status = may_have_been_zeroed(write) ? Status(ErrorCode::kBusy) : Status();
    lowering_replies_.record_request(write.thread_id);
    if (status && may_discard_content(write.offset + length)) {
      status = co_await wait_until_caching_is_safe(write.thread_id, write.offset + length);
      // The bytes may have been zeroed before the mount read the request.
      if (write.content.view().find('\0') != std::string_view::npos) status = ErrorCode::kBusy;
    }
    if (status && is_extending) status = co_await wait_until_growth_is_safe(kGrowingCachedWriteTimeout);
    if (!status) {
      const ActivityGuard change = start_activity(Activity::Type::kChange, written_pages);
      co_await remove_written_pages(write, /*has_failed=*/true);
      co_return status.error();
    }
  } else if (is_extending && !write.is_in_page_cache) {
    co_await wait_until_growth_is_safe();
  }
  ActivityGuard extension =
      start_activity(Activity::Type::kExtension,
                     write.is_append ? get_pages(0) : PageRange(write.offset, write.offset + length));
  const PageRange tail = get_kernel_pages(std::min(write.offset, size_));
  const PageRange pages = write.is_append ? tail : PageRange(tail.lower(), written_pages.upper());
  const ActivityGuard change = start_activity(Activity::Type::kChange, pages);
  if (cached_write) {
    co_await remove_written_pages(write, /*has_failed=*/false);
    const PageRanges other_pages = PageRanges(pages) - written_pages;
    if (!other_pages.empty()) co_await remove_accessed_pages(other_pages);
  } else if (has_filled_) {
    co_await remove_changed_pages(pages);
  }
  std::uint64_t offset = write.offset;
  bool is_appended = write.is_append;
  if (write.is_append) {
    SHOAL_CO_ASSIGN(offset, co_await file.append(std::move(write.content)));
  } else if (write.is_ambiguous) {
    SHOAL_CO_ASSIGN(is_appended, co_await try_append_at_offset(file, offset, write.content));
  }
  if (!is_appended) {
    SHOAL_CO_ASSIGN(length, co_await write_chunks_in_order(file, offset, std::move(write.content),
                                                           write.call_start_time));
  }
  // The kernel keeps its size after an asynchronous write that it has taken for an overwrite.
  const bool needs_own_raise =
      offset + length > size_ && !cached_write && (!write.arrival.extends_kernel_size || has_write_failed_);
  if (needs_own_raise) add_former_size(size_);
  // A READ or GETATTR can be answered before the caller applies the new size, so its pass raises the size.
  is_kernel_size_smaller_ |=
      needs_own_raise || offset > write.offset || (offset + length > size_ && has_filled_);
  record_written_end(offset + length);
  extension.reset();
  // The pass below also makes a lowering that this write has deferred.
  if (offset == write.offset && !is_kernel_size_greater_ && !needs_own_raise) co_return length;
  // The kernel has put the content in the wrong page, whose lock it may hold until the reply.
  if (cached_write && offset != write.offset) background_tasks_.spawn(remove_changed_pages(written_pages));
  request_synchronization();
  // The kernel discards the reply to a lowering until an extending cached write has returned.
  if (offset > write.offset || !cached_write)
    co_await wait_for_pass(/*may_block_removal=*/write.is_in_page_cache);
  co_return length;
}

Task<Status> CachedFile::allocate_range(OpenFile& file, pid_t thread_id, std::uint64_t offset,
                                        std::uint64_t length, AllocationMode mode) {
  confirm_truncation();
  extension_reply_.reset();
  if (!mode.keeps_size && offset + length > size_) co_await wait_until_growth_is_safe();
  const PageRange pages = get_kernel_pages(offset, length);
  ActivityGuard change = start_activity(Activity::Type::kChange, pages);
  ActivityGuard extension =
      mode.keeps_size ? nullptr : start_activity(Activity::Type::kExtension, {offset, offset + length});
  if (mode.zeroes_range) co_await remove_changed_pages(pages);
  // See truncate_file. The removal discards the stores beyond the end of the file.
  const bool raises_before_reply = extension && offset + length > size_ && allows_writable_mapping();
  if (const PageRange padding = get_padding(size_); raises_before_reply && !is_empty(padding))
    co_await remove_changed_pages(get_kernel_pages(size_, 1));
  SHOAL_CO_TRY(co_await file.allocate_range(offset, length, mode));
  const std::uint64_t former_size = size_;
  is_kernel_size_smaller_ |= !mode.keeps_size && offset + length > size_;
  if (!mode.keeps_size) {
    record_written_end(offset + length);
    record_extension_reply(offset + length);
    reply_size_ = offset + length;
  }
  extension.reset();
  // After the reply, the kernel discards the pages of a zeroed range with their stores.
  if (!mode.zeroes_range) change.reset();
  const Status status = co_await lease_->wait_for_deferred_watchers();
  if (!status) add_former_size(former_size);
  if (is_kernel_size_greater_ || raises_before_reply || !status) request_synchronization();
  if (raises_before_reply) co_await wait_for_pass(/*may_block_removal=*/false);
  co_await restore_size_for_appends();
  if (!mode.keeps_size)
    co_await prepare_extension_reply({thread_id, /*is_write=*/false}, offset + length, {});
  co_return status;
}

}  // namespace shoal
