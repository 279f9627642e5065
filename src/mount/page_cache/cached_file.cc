#include "mount/page_cache/cached_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

constexpr Duration kRaiseRepeatDelay = 50ms;
constexpr Duration kBlockedRemovalTimeout = 1s;

bool is_read_write(int flags) { return (flags & O_ACCMODE) == O_RDWR; }
bool is_readable(int flags) { return (flags & O_ACCMODE) != O_WRONLY; }
bool is_append(int flags) { return (flags & O_APPEND) != 0; }
bool writes_at_offsets(int flags) { return !is_append(flags) && (flags & O_ACCMODE) != O_RDONLY; }

}  // namespace

CachedFile::CachedFile(const KernelAccess& kernel, Client& client, InodeId inode_id, ReplyHistory history)
    : kernel_(kernel),
      client_(client),
      inode_id_(inode_id),
      lease_(client.get_page_lease(inode_id)),
      kernel_file_(kernel, inode_id),
      opener_(kernel.loop, kernel.caller, inode_id),
      lowerer_(kernel.loop, opener_, kernel.caller.get_lowering_permits(), [this] { request_lowering(); }),
      unapplied_sizes_(kernel.loop, kernel.caller, opener_,
                       [this](std::uint64_t size, bool /*has_acquired_lock*/) { add_greater_size(size); }),
      greater_sizes_(history.other_sizes.begin(), history.other_sizes.end()),
      former_sizes_(kernel.loop, kernel.caller, opener_,
                    std::bind_front(&CachedFile::handle_former_size_expiry, this)),
      lowered_sizes_(kernel.loop, kernel.caller, opener_),
      truncated_sizes_(kernel.loop, kernel.caller, opener_),
      probe_(kernel.loop, kernel.caller, opener_),
      size_(history.size),
      last_change_time_(history.change_time),
      reply_size_(history.truncating_thread_id ? history.size : 0),
      is_kernel_size_smaller_(history.may_be_smaller),
      is_kernel_size_greater_(history.may_be_greater),
      is_truncation_unconfirmed_(history.truncating_thread_id.has_value()),
      truncating_thread_id_(history.truncating_thread_id.value_or(0)),
      lowering_replies_(std::move(history.lowering_replies)),
      changed_(kernel.loop),
      raise_timer_(kernel.loop) {}

void CachedFile::add_handle(int flags) {
  ++handle_count_;
  positional_write_handle_count_ += writes_at_offsets(flags) ? 1 : 0;
  read_write_handle_count_ += is_read_write(flags) ? 1 : 0;
  append_handle_count_ += is_append(flags) ? 1 : 0;
  readable_handle_count_ += is_readable(flags) ? 1 : 0;
  lease_->set_cache(weak_from_this());
  update_size_use();
}

void CachedFile::remove_handle(int flags) {
  positional_write_handle_count_ -= writes_at_offsets(flags) ? 1 : 0;
  append_handle_count_ -= is_append(flags) ? 1 : 0;
  readable_handle_count_ -= is_readable(flags) ? 1 : 0;
  if (handle_count_ == 1) {
    kernel_file_.close_file();
    opener_.close_file();
  }
  update_size_use();
  if (is_read_write(flags) && --read_write_handle_count_ == 0) lease_->request_end();
  if (--handle_count_ == 0) client_.get_watches().stop_watch(inode_id_);
}

Task<Status> CachedFile::renew_watch(bool reads_content) {
  if (handle_count_ == 0) return make_ready_task(Status(ErrorCode::kStaleHandle));
  return client_.get_watches().start_watch(inode_id_, weak_from_this(), {.reads_content = reads_content});
}

void CachedFile::record_attributes(const Attributes& attributes) {
  // An open write can change content until it expires, and its expiry keeps the version.
  // So does the start of a writable lease, whose attributes can overtake those of an earlier unleased write.
  if (attributes.version > attributes_.version || attributes.has_open_writes || attributes_.has_open_writes ||
      attributes.has_writable_pages || attributes_.has_writable_pages) {
    has_outdated_pages_ = true;
    may_have_changed_ |=
        attributes_.version != 0 || attributes.has_open_writes || attributes.has_writable_pages;
    has_unleased_change_ |= !attributes.has_writable_pages;
    if (small_content_ && (small_content_->first < attributes.version || attributes.has_writable_pages))
      small_content_.reset();
  }
  if (attributes.version >= attributes_.version) attributes_ = attributes;
  may_have_shrunk_ |= attributes.version == attributes_.version && attributes.size < size_;
}

void CachedFile::add_content(std::uint64_t version, Bytes content) {
  if (attributes_.version == 0 && last_activity_sequence_ == 0)
    small_content_.emplace(version, std::move(content));
}

void CachedFile::record_written_end(std::uint64_t end) {
  size_ = std::max(size_, end);
  update_size_use();
  written_end_ = std::max(written_end_, end);
}

void CachedFile::add_attributes(const Attributes& attributes) {
  record_attributes(attributes);
  request_synchronization();
}

void CachedFile::repeat_failed_lowering() {
  // Repetitions would starve a READ beyond size_, which may be what blocks them. It makes its own attempt.
  if (has_lowering_failed_ && !is_unreachable_ && !is_kernel_size_greater_ &&
      !intersects(get_locked_pages(), get_kernel_pages(size_)))
    request_lowering();
}

Task<Attributes> CachedFile::prepare_reply(pid_t thread_id, Attributes attributes) {
  const bool is_lowering = is_lowering_thread(thread_id);
  lowering_replies_.record_request(thread_id);
  if (thread_id != 0 && thread_id == truncating_thread_id_) confirm_truncation();
  // LoweringReplies may never confirm the reply to such a caller, so an own thread should lower the size.
  const bool is_invisible = !is_visible_in_proc(thread_id) && !KernelCaller::is_own_thread(thread_id);
  if (is_invisible) repeat_failed_lowering();
  const bool was_lowering_pending = is_kernel_size_greater_;
  const std::uint64_t lowering_request_count = lowering_request_count_;
  if (!is_lowering && (finished_synchronization_count_ == requested_synchronization_count_ ||
                       !KernelCaller::is_own_thread(thread_id))) {
    add_attributes(attributes);
    co_await wait_until_applied();
    while (is_kernel_size_greater_) co_await finish_deferred_lowering();
  }
  // A writer may have raised the kernel's size after the last pass.
  const bool may_follow_late_raise = may_raise_late() && !KernelCaller::is_own_thread(thread_id);
  // A new modification time would make the kernel remove every page, although the page lease keeps them
  // current.
  const bool keeps_leased_pages = attributes.has_writable_pages && allows_writable_mapping() &&
                                  !has_lowering_failed_ && !is_lowering &&
                                  !KernelCaller::is_own_thread(thread_id);
  // The kernel has discarded the replies of a lowering since this request, and normally discards this one
  // too.
  const bool follows_discarded_replies =
      is_invisible && has_lowering_failed_ && !is_unreachable_ &&
      (was_lowering_pending || lowering_request_count != lowering_request_count_);
  if (may_follow_late_raise || keeps_leased_pages || follows_discarded_replies || is_raise_pending() ||
      kernel_file_.has_size_expired() ||
      (is_lowering ? is_extending_file() || is_truncating_file() : is_kernel_size_greater_)) {
    // The kernel then discards the reply, as it would if the pending change of its size came first.
    kernel_.caller.invalidate_attributes(inode_id_);
  } else if (is_lowering) {
    lowerer_.record_reply(thread_id);
    if (allows_cached_writes_) lowered_sizes_.add_size(size_);
  } else if (has_lowering_failed_ || may_raise_late()) {
    lowering_replies_.add_reply(thread_id, size_);
  }
  if (attributes.version < attributes_.version) attributes = attributes_;
  attributes.size = size_;
  co_return attributes;
}

void CachedFile::record_unconditional_reply(pid_t thread_id) {
  unconditional_reply_time_ = kernel_.loop.now();
  reply_size_ = size_;
  extension_reply_.reset();
  record_lowering_reply();
  is_truncation_unconfirmed_ = true;
  does_reply_keep_size_ = size_before_truncation_.value_or(size_) == size_ && !is_raise_pending() &&
                          !is_kernel_size_greater_ && !has_lowering_failed_ && greater_sizes_.empty() &&
                          !may_raise_late();
  truncating_thread_id_ = thread_id;
  truncation_barrier_deadline_.reset();
}

ReplyHistory CachedFile::get_reply_history() const {
  const bool is_unknown = !synchronizer_.empty() || kernel_file_.has_size_expired();
  ReplyHistory history{
      .size = size_,
      .version = attributes_.version,
      .change_time = std::max(last_change_time_, attributes_.change_time),
      .may_be_smaller = is_unknown || is_raise_pending(),
      .may_be_greater = is_unknown || is_kernel_size_greater_ || has_lowering_failed_ || may_raise_late(),
      .other_sizes = {greater_sizes_.begin(), greater_sizes_.end()},
      .lowering_replies = lowering_replies_};
  if (history.may_be_smaller || history.may_be_greater) history.other_sizes.push_back(size_);
  std::ranges::copy(unapplied_sizes_.get_sizes(), std::back_inserter(history.other_sizes));
  if (is_truncation_unconfirmed_ || is_truncation_barrier_overdue_)
    history.truncating_thread_id = truncating_thread_id_;
  for (const pid_t thread_id : lowerer_.list_applying_threads())
    history.lowering_replies.add_reply(thread_id, size_);
  return history;
}

void CachedFile::repeat_raise_later() {
  raise_timer_.start(kRaiseRepeatDelay, [this] {
    is_kernel_size_smaller_ = true;
    request_synchronization();
  });
}

void CachedFile::request_synchronization() {
  ++requested_synchronization_count_;
  if (synchronizer_.empty()) synchronizer_.spawn(run_synchronizations());
}

Task<> CachedFile::wait_until_applied() {
  const std::shared_ptr<void> waiter = register_waiter();
  const std::uint64_t count = requested_synchronization_count_;
  while (finished_synchronization_count_ < count) co_await changed_.wait();
}

Task<> CachedFile::wait_for_pass(bool may_block_removal) {
  const std::shared_ptr<void> waiter = register_waiter();
  const std::uint64_t count = requested_synchronization_count_;
  const MonotonicTime deadline = kernel_.loop.now() + kBlockedRemovalTimeout;
  while (attempted_synchronization_count_ < count) {
    if (may_block_removal && is_removing_outdated_pages_ && kernel_.loop.now() >= deadline) break;
    co_await changed_.wait_for(kBlockedRemovalTimeout);
  }
}

Task<> CachedFile::run_synchronizations() {
  while (finished_synchronization_count_ != requested_synchronization_count_) {
    const std::uint64_t count = requested_synchronization_count_;
    const bool is_finished = co_await synchronize_once();
    attempted_synchronization_count_ = count;
    if (is_finished) finished_synchronization_count_ = count;
    changed_.notify_all();
    if (!is_finished) co_await sleep_for(kernel_.loop, kPollInterval);
  }
}

// Attributes can lack this mount's latest writes, so only new ones prove that another mount has truncated.
Task<> CachedFile::fetch_size() {
  const std::uint64_t truncation_count = truncation_count_;
  written_end_ = 0;
  const Result<Attributes> attributes = co_await client_.get_attributes(inode_id_);
  if (!attributes) co_return;
  const std::uint64_t size = std::max(attributes->size, written_end_);
  if (size < size_ && truncation_count == truncation_count_) replace_size(size);
  record_attributes(*attributes);
}

bool CachedFile::is_extending_file() const {
  return has_activity(Activity::Type::kExtension, PageRanges(PageRange(size_, UINT64_MAX)));
}

bool CachedFile::may_truncation_shrink() const {
  return size_before_truncation_ > size_ ||
         has_other_size([this](std::uint64_t other) { return other > size_; });
}

bool CachedFile::is_truncating_file() const {
  return has_activity(Activity::Type::kTruncation, PageRanges(get_pages(0)));
}

Task<> CachedFile::remove_outdated_pages(PageRanges pages) {
  is_removing_outdated_pages_ = true;
  co_await kernel_file_.remove_pages(std::move(pages));
  is_removing_outdated_pages_ = false;
}

Task<> CachedFile::lower_kernel_size() {
  if (kernel_file_.has_size_expired()) co_await restore_expired_size();
  if (std::exchange(may_have_shrunk_, false)) co_await fetch_size();
  if (unapplied_sizes_.start_expiry()) co_await unapplied_sizes_.wait_for_expiry();
  const Semaphore::Permit permit = co_await acquire_background_permit();
  // Every pass checks the kernel's size until the caller has applied its reply.
  bool needs_check = may_raise_late();
  // The lowering could wait for a READ that waits for the change, and then zero the new bytes.
  while ((std::exchange(needs_check, false) || is_kernel_size_greater_) && !is_extending_file()) {
    const std::uint64_t size = size_;
    const std::uint64_t request_count = lowering_request_count_;
    // The lowering zeroes the rest of this page in place, where a pipe or socket may still refer to it.
    if (has_outdated_pages_)
      co_await remove_outdated_pages(PageRanges(get_kernel_pages(size, 1)) - lease_->get_held_pages());
    co_await raise_kernel_size();
    const auto is_outdated = [&] { return size != size_ || is_extending_file() || is_raise_pending(); };
    const std::function<bool()> is_cancelled = [&] {
      return is_outdated() || is_truncating_file() || kernel_file_.has_size_expired();
    };
    if (!is_cancelled()) {
      const LoweringResult result = co_await lowerer_.lower_size(size, is_cancelled);
      const bool is_confirmed = result == LoweringResult::kConfirmed;
      if (is_confirmed || !is_cancelled()) {
        has_lowering_failed_ = !is_confirmed;
        is_unreachable_ = result == LoweringResult::kUnreachable;
        lowered_attribute_version_ = is_confirmed ? 0 : UINT64_MAX;
      }
      if (is_confirmed && request_count == lowering_request_count_) retire_greater_sizes(UINT64_MAX);
    }
    has_skipped_lowering_ |= is_truncating_file();
    is_kernel_size_greater_ = is_outdated() || request_count != lowering_request_count_;
    changed_.notify_all();
  }
}

Task<> CachedFile::raise_kernel_size() {
  if (!std::exchange(is_kernel_size_smaller_, false) || size_ == 0) co_return;
  if (kernel_.loop.now() < unconditional_reply_time_ + kRaiseRepeatDelay) repeat_raise_later();
  is_raising_size_ = true;
  const std::uint64_t size = size_;
  co_await kernel_file_.raise_size(size);
  raised_size_ = std::min(size, size_);
  is_raising_size_ = false;
}

Task<> CachedFile::finish_deferred_lowering() {
  while (is_kernel_size_greater_ && is_extending_file()) co_await changed_.wait();
  if (!is_kernel_size_greater_) co_return;
  request_synchronization();
  co_await wait_for_pass(/*may_block_removal=*/false);
}

Task<bool> CachedFile::synchronize_once() {
  co_await lower_kernel_size();
  const std::uint64_t size = attributes_.size;
  const std::uint64_t truncation_count = truncation_count_;
  ActivityGuard growth;
  if (std::exchange(has_outdated_pages_, false) && has_filled_) {
    // A truncation may follow the growth. A page that is filled meanwhile would then be padded below `size`.
    if (size > size_) growth = start_activity(Activity::Type::kChange, get_kernel_pages(size_));
    // Once the last writable lease has ended, other sessions change the file without one.
    const bool is_leased = lease_->is_writable() || !std::exchange(has_unleased_change_, false);
    const PageRanges unleased_pages =
        PageRanges(get_pages(0)) - (is_leased ? lease_->get_held_pages() : PageRanges());
    co_await remove_outdated_pages(unleased_pages);
  }
  poll_lowering();
  const bool defers_growth = size > size_ && !prepare_growth();
  if (!defers_growth && size > size_ && truncation_count == truncation_count_) {
    replace_size(size);
    is_kernel_size_smaller_ = true;
    may_have_shrunk_ |= attributes_.size < size;
  }
  growth.reset();
  co_await raise_kernel_size();
  retire_greater_sizes(size_);
  // The caller of an overdue SETATTR can still restore a former size.
  if (!is_raise_pending() && !is_truncation_barrier_overdue_ && former_sizes_.start_expiry())
    co_await former_sizes_.wait_for_expiry();
  co_return !defers_growth;
}

Task<Result<Attributes>> CachedFile::truncate_file(pid_t thread_id, Task<Result<Attributes>> truncation,
                                                   std::uint64_t size) {
  ActivityGuard blocked_writeback = start_activity(Activity::Type::kTruncation, get_pages(0));
  extension_reply_.reset();
  // After a failure, no reply sets the kernel's size.
  const absl::Cleanup resume_lowering = [&] {
    blocked_writeback.reset();
    if (std::exchange(has_skipped_lowering_, false)) request_lowering();
  };
  if (size > size_) SHOAL_CO_TRY(co_await prepare_growing_truncation());
  const ActivityGuard change = start_activity(Activity::Type::kChange, get_pages(size));
  // After a reply that raises its size, the kernel discards the new range with the stores made meanwhile.
  const bool raises_before_reply = size > size_ && allows_writable_mapping();
  if (raises_before_reply) co_await unmap_last_page();
  unconfirmed_sizes_.clear();
  SHOAL_CO_ASSIGN(Attributes attributes, co_await truncation);
  ++truncation_count_;
  size_before_truncation_ = std::exchange(size_, attributes.size);
  update_size_use();
  raised_size_ = std::min(raised_size_, size_);
  is_kernel_size_smaller_ |= raises_before_reply;
  reply_size_ = 0;
  record_attributes(attributes);
  add_attributes(attributes_);
  Status status = co_await lease_->wait_for_deferred_watchers();
  if (status && !may_send_size()) status = co_await renew_watch();
  if (!status) {
    record_unsent_size();
    co_return status.error();
  }
  co_await wait_for_pass(/*may_block_removal=*/true);
  attributes.size = size_;
  truncation_reply_ = {thread_id, kernel_.loop.now()};
  has_truncation_shrunk_ = may_truncation_shrink();
  has_skipped_lowering_ = false;
  co_return attributes;
}

}  // namespace shoal
