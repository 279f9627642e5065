#include "fuse/cached_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "fuse/thread_status.h"

namespace shoal {
namespace {

constexpr Duration kRaiseRepeatDelay = 50ms;
constexpr Duration kBlockedRemovalTimeout = 1s;
// A write's offset is computed at most this long before its request arrives.
constexpr Duration kMaxOffsetAge = 5s;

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
      kernel_file_(kernel),
      lowerer_(kernel.loop, kernel.caller),
      former_sizes_(kernel.loop, kernel.caller, inode_id),
      lowered_sizes_(kernel.loop, kernel.caller, inode_id),
      truncated_sizes_(kernel.loop, kernel.caller, inode_id),
      probe_(kernel.caller),
      size_(history.size),
      last_change_time_(history.change_time),
      is_kernel_size_smaller_(history.may_be_smaller),
      is_kernel_size_greater_(history.may_be_greater),
      is_truncation_unconfirmed_(history.truncating_thread_id.has_value()),
      truncating_thread_id_(history.truncating_thread_id.value_or(0)),
      lowering_replies_(std::move(history.lowering_replies)),
      changed_(kernel.loop),
      raise_timer_(kernel.loop) {}

void CachedFile::add_handle(NodeId node_id, int flags) {
  ++handle_count_;
  positional_write_handle_count_ += writes_at_offsets(flags) ? 1 : 0;
  read_write_handle_count_ += is_read_write(flags) ? 1 : 0;
  append_handle_count_ += is_append(flags) ? 1 : 0;
  readable_handle_count_ += is_readable(flags) ? 1 : 0;
  kernel_file_.add_handle(node_id);
  lease_->set_cache(weak_from_this());
  update_size_use();
}

void CachedFile::remove_handle(NodeId node_id, int flags) {
  positional_write_handle_count_ -= writes_at_offsets(flags) ? 1 : 0;
  append_handle_count_ -= is_append(flags) ? 1 : 0;
  readable_handle_count_ -= is_readable(flags) ? 1 : 0;
  kernel_file_.remove_handle(node_id);
  update_size_use();
  if (is_read_write(flags) && --read_write_handle_count_ == 0) lease_->request_end();
  if (--handle_count_ == 0) client_.get_watches().stop_watch(inode_id_);
}

Task<Status> CachedFile::renew_watch(bool reads_content) {
  if (handle_count_ == 0) return make_ready_task(Status(ErrorCode::kStaleHandle));
  return client_.get_watches().start_watch(inode_id_, weak_from_this(), {.reads_content = reads_content});
}

bool CachedFile::may_be_end_of_file(std::uint64_t offset) const {
  return offset == size_ || kernel_.loop.now() < size_correction_time_ + kMaxOffsetAge;
}

bool CachedFile::record_write_request(std::uint64_t offset, std::uint64_t length) {
  const bool may_append = is_kernel_size(offset) || offset == continuation_offset_;
  continuation_offset_ = may_append ? std::optional(offset + length) : std::nullopt;
  return may_append;
}

void CachedFile::replace_size(std::uint64_t size) {
  const std::uint64_t former_size = std::exchange(size_, size);
  update_size_use();
  raised_size_ = std::min(raised_size_, size);
  const std::optional<std::uint64_t> continuation_offset = std::exchange(continuation_offset_, std::nullopt);
  if (positional_write_handle_count_ == 0) return;
  former_sizes_.add_size(former_size);
  if (continuation_offset) former_sizes_.add_size(*continuation_offset);
}

void CachedFile::record_attributes(const Attributes& attributes) {
  if (attributes.version > attributes_.version || attributes.has_open_writes ||
      attributes.has_writable_pages) {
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

Task<Attributes> CachedFile::prepare_reply(pid_t thread_id, Attributes attributes) {
  const bool is_lowering = is_lowering_thread(thread_id);
  lowering_replies_.record_request(thread_id);
  if (thread_id != 0 && thread_id == truncating_thread_id_) confirm_truncation();
  if (!is_lowering && (finished_synchronization_count_ == requested_synchronization_count_ ||
                       !KernelCaller::is_own_thread(thread_id))) {
    add_attributes(attributes);
    co_await wait_until_applied();
    while (is_kernel_size_greater_) co_await finish_deferred_lowering();
  }
  // A writer may have raised the kernel's size after the last pass.
  const bool may_follow_late_raise = write_reply_.end > size_ && !KernelCaller::is_own_thread(thread_id);
  // A new modification time would make the kernel remove every page, although the page lease keeps them
  // current.
  const bool keeps_leased_pages = attributes.has_writable_pages && allows_writable_mapping() &&
                                  !has_lowering_failed_ && !is_lowering &&
                                  !KernelCaller::is_own_thread(thread_id);
  if (may_follow_late_raise || keeps_leased_pages || is_raise_pending() || kernel_file_.has_size_expired() ||
      (is_lowering ? is_extending_file() || is_truncating_file() : is_kernel_size_greater_)) {
    // The kernel then discards the reply, as it would if the pending change of its size came first.
    for (const NodeId node_id : kernel_file_.list_node_ids()) kernel_.caller.invalidate_attributes(node_id);
  } else if (is_lowering) {
    lowerer_.record_reply(thread_id);
    if (allows_cached_writes_) lowered_sizes_.add_size(size_);
  } else if (has_lowering_failed_ || write_reply_.end > size_) {
    lowering_replies_.add_reply(thread_id, size_);
  }
  if (attributes.version < attributes_.version) attributes = attributes_;
  attributes.size = size_;
  co_return attributes;
}

void CachedFile::record_unconditional_reply(pid_t thread_id) {
  unconditional_reply_time_ = kernel_.loop.now();
  is_truncation_unconfirmed_ = true;
  truncating_thread_id_ = thread_id;
  truncation_barrier_deadline_.reset();
}

ReplyHistory CachedFile::get_reply_history() const {
  const bool is_unknown = !synchronizer_.empty() || kernel_file_.has_size_expired();
  ReplyHistory history{.size = size_,
                       .version = attributes_.version,
                       .change_time = std::max(last_change_time_, attributes_.change_time),
                       .may_be_smaller = is_unknown || is_raise_pending(),
                       .may_be_greater = is_unknown || is_kernel_size_greater_ || has_lowering_failed_ ||
                                         write_reply_.end > size_,
                       .lowering_replies = lowering_replies_};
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
  const std::uint64_t count = requested_synchronization_count_;
  while (finished_synchronization_count_ < count) co_await changed_.wait();
}

Task<> CachedFile::wait_for_pass(bool may_block_removal) {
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
  if (size < size_ && truncation_count == truncation_count_) {
    replace_size(size);
    is_kernel_size_greater_ = true;
  }
  record_attributes(*attributes);
}

bool CachedFile::is_extending_file() const {
  return has_activity(Activity::Type::kExtension, PageRanges(PageRange(size_, UINT64_MAX)));
}

bool CachedFile::is_truncating_file() const {
  return has_activity(Activity::Type::kTruncation, PageRanges(get_pages(0)));
}

void CachedFile::record_write_reply(WriteReply reply) {
  const std::uint64_t previous_end = std::exchange(write_reply_, reply).end;
  if (std::max(previous_end, reply.end) <= size_) return;
  is_kernel_size_greater_ = true;
  request_synchronization();
}

Task<> CachedFile::lower_kernel_size() {
  if (kernel_file_.has_size_expired()) co_await restore_expired_size();
  if (std::exchange(may_have_shrunk_, false)) co_await fetch_size();
  // Every pass checks the kernel's size until the writer has applied its reply.
  bool needs_check = write_reply_.end > size_;
  if (needs_check) {
    co_await kernel_.caller.wait_for_queued_requests(
        kernel_file_.list_node_ids());  // The reply has then woken the writer.
    if (write_reply_.end > size_ && !is_runnable(write_reply_.thread_id)) {
      write_reply_ = {};
      is_kernel_size_greater_ = true;
    }
  }
  // The lowering could wait for a READ that waits for the change, and then zero the new bytes.
  while ((std::exchange(needs_check, false) || is_kernel_size_greater_) && !is_extending_file()) {
    size_correction_time_ = kernel_.loop.now();
    const std::uint64_t size = size_;
    co_await raise_kernel_size();
    const auto is_outdated = [&] { return size != size_ || is_extending_file() || is_raise_pending(); };
    const std::function<bool()> is_cancelled = [&] {
      return is_outdated() || is_truncating_file() || kernel_file_.has_size_expired();
    };
    if (!is_cancelled()) {
      const bool is_confirmed =
          co_await lowerer_.lower_size(kernel_file_.list_node_ids(), size, is_cancelled);
      if (is_confirmed || !is_cancelled()) has_lowering_failed_ = !is_confirmed;
    }
    has_skipped_lowering_ |= is_truncating_file();
    is_kernel_size_greater_ = is_outdated();
    changed_.notify_all();
  }
}

Task<> CachedFile::raise_kernel_size() {
  if (!std::exchange(is_kernel_size_smaller_, false) || size_ == 0) co_return;
  size_correction_time_ = kernel_.loop.now();
  if (size_correction_time_ < unconditional_reply_time_ + kRaiseRepeatDelay) repeat_raise_later();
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
  if (std::exchange(has_outdated_pages_, false) && has_filled_) {
    // Once the last writable lease has ended, other sessions change the file without one.
    const bool is_leased = lease_->is_writable() || !std::exchange(has_unleased_change_, false);
    const PageRanges unleased_pages =
        PageRanges(get_pages(0)) - (is_leased ? lease_->get_held_pages() : PageRanges());
    is_removing_outdated_pages_ = true;
    co_await kernel_file_.remove_pages(unleased_pages);
    is_removing_outdated_pages_ = false;
  }
  poll_lowering();
  const bool defers_growth = size > size_ && !prepare_growth();
  if (!defers_growth && size > size_ && truncation_count == truncation_count_) {
    replace_size(size);
    is_kernel_size_smaller_ = true;
    may_have_shrunk_ |= attributes_.size < size;
  }
  co_await raise_kernel_size();
  if (!is_kernel_size_greater_ && former_sizes_.start_expiry(kernel_file_.list_node_ids()))
    co_await former_sizes_.wait_for_expiry();
  co_return !defers_growth;
}

Task<Result<Attributes>> CachedFile::truncate_file(pid_t thread_id, Task<Result<Attributes>> truncation,
                                                   std::uint64_t size) {
  ActivityGuard blocked_writeback = start_activity(Activity::Type::kTruncation, get_pages(0));
  // After a failure, no reply sets the kernel's size.
  const absl::Cleanup resume_lowering = [&] {
    blocked_writeback.reset();
    if (!std::exchange(has_skipped_lowering_, false)) return;
    is_kernel_size_greater_ = true;
    request_synchronization();
  };
  if (size > size_) SHOAL_CO_TRY(co_await prepare_growing_truncation());
  const ActivityGuard change = start_activity(Activity::Type::kChange, get_pages(size));
  continuation_offset_.reset();
  SHOAL_CO_ASSIGN(Attributes attributes, co_await truncation);
  ++truncation_count_;
  size_ = attributes.size;
  update_size_use();
  raised_size_ = std::min(raised_size_, size_);
  write_reply_ = {};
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
  has_skipped_lowering_ = false;
  co_return attributes;
}

}  // namespace shoal
