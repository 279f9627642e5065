// The record of the sizes that a call may have read under the inode's lock
// (journal/bug-kernel-size-guesses.md).
//
// An append's offset is such a size, and so is the truncation that follows a failed asynchronous write.
// Neither request differs from one with an explicit argument. A size other than size_ passes through these
// sets:
//   unapplied_sizes_    the caller of an answered request may still set it, until it releases the lock;
//   greater_sizes_      the kernel may have it, until a lowering is confirmed or size_ reaches it;
//   former_sizes_       a call may have read it, until that call releases the lock;
//   unconfirmed_sizes_  no own thread could acquire the lock, so the next request may still have it.
//
// The kernel takes its size from these sources only:
//   attributes in a reply, and the mount's raise   a value of size_;
//   the watchdog's raise                           kUnknownFileSize;
//   the end of a WRITE or FALLOCATE                record_extension_reply, and then reply_size_;
//   the end of a short WRITE                       record_short_write;
//   the end of a short READ into the page cache    record_short_fill.
#include <algorithm>

#include "mount/page_cache/cached_file.h"

namespace shoal {

bool CachedFile::is_kernel_size(std::uint64_t size) const {
  return size == size_ || unapplied_sizes_.contains(size) || greater_sizes_.contains(size) ||
         former_sizes_.contains(size) ||
         (!unconfirmed_sizes_.empty() && *unconfirmed_sizes_.begin() <= size &&
          size <= *unconfirmed_sizes_.rbegin());
}

bool CachedFile::has_other_size(const std::function<bool(std::uint64_t)>& predicate) const {
  return std::ranges::any_of(unapplied_sizes_.get_sizes(), predicate) ||
         std::ranges::any_of(greater_sizes_, predicate) ||
         std::ranges::any_of(former_sizes_.get_sizes(), predicate) ||
         std::ranges::any_of(unconfirmed_sizes_, predicate);
}

bool CachedFile::may_raise_late() const {
  return std::ranges::any_of(unapplied_sizes_.get_sizes(),
                             [this](std::uint64_t size) { return size > size_; });
}

void CachedFile::add_former_size(std::uint64_t size) {
  if (has_writable_handles()) former_sizes_.add_size(size);
}

void CachedFile::add_greater_size(std::uint64_t size) {
  greater_sizes_.insert(size);
  request_lowering();
}

void CachedFile::request_lowering() {
  is_kernel_size_greater_ = true;
  ++lowering_request_count_;
  request_synchronization();
}

void CachedFile::retire_greater_sizes(std::uint64_t max_size) {
  while (!greater_sizes_.empty() && *greater_sizes_.begin() <= max_size)
    add_former_size(greater_sizes_.extract(greater_sizes_.begin()).value());
}

void CachedFile::handle_former_size_expiry(std::uint64_t size, bool has_acquired_lock) {
  if (!has_acquired_lock) unconfirmed_sizes_.insert(size);
  if (unconfirmed_sizes_.size() > 2) unconfirmed_sizes_.erase(std::next(unconfirmed_sizes_.begin()));
  if (outdated_size_ && !is_kernel_size(*outdated_size_)) outdated_size_.reset();
}

void CachedFile::remove_former_sizes() {
  former_sizes_.remove_sizes();
  unconfirmed_sizes_.clear();
  if (outdated_size_ != size_) outdated_size_.reset();
}

void CachedFile::replace_size(std::uint64_t size) {
  const std::uint64_t former_size = std::exchange(size_, size);
  update_size_use();
  raised_size_ = std::min(raised_size_, size);
  if (reply_size_ > size) unapplied_sizes_.add_size(std::exchange(reply_size_, 0));
  if (former_size > size) {
    add_greater_size(former_size);
  } else {
    add_former_size(former_size);
  }
}

void CachedFile::record_extension_reply(std::uint64_t end) {
  if (end > size_) {
    unapplied_sizes_.add_size(end);
  } else if (end < size_ && needs_raise(end) &&
             has_other_size([end](std::uint64_t size) { return size < end; })) {
    // The caller can overtake the raise to size_.
    add_former_size(end);
  } else {
    return;
  }
  request_synchronization();
}

void CachedFile::record_short_write(std::uint64_t end) {
  unapplied_sizes_.add_size(end);
  request_synchronization();
}

void CachedFile::record_short_fill(std::uint64_t end) {
  // The lowering of that greater size also retires `end`.
  if (end > size_ && has_other_size([end](std::uint64_t size) { return size > end; }))
    greater_sizes_.insert(end);
}

WriteArrival CachedFile::record_write_request(std::uint64_t offset, std::uint64_t length) {
  WriteArrival arrival{
      .sequence = ++write_request_count_,
      .offset = offset,
      .end = offset + length,
      .may_append = is_kernel_size(offset) || offset == continuation_offset_ || is_unknown_offset(offset),
      .precedes_expiry = kernel_file_.is_marker_queued()};
  arrival.extends_kernel_size = size_ < arrival.end && !kernel_file_.has_size_expired() &&
                                !has_other_size([&](std::uint64_t size) { return size >= arrival.end; });
  continuation_offset_ = arrival.may_append ? std::optional(arrival.end) : std::nullopt;
  // The caller held the lock after their replacement, so later callers have read a newer size.
  unconfirmed_sizes_.clear();
  extension_reply_.reset();
  return arrival;
}

Task<> CachedFile::finish_write(WriteArrival arrival, pid_t thread_id, bool is_in_page_cache,
                                bool has_succeeded) {
  has_write_failed_ |= !has_succeeded;
  // The kernel will truncate to its own size, which lacks the earlier WRITEs of this call.
  if (const std::uint64_t size = size_; !has_succeeded && raised_size_ < size) {
    co_await kernel_file_.raise_size(size);
    if (size > size_) add_greater_size(size);
  }
  // Each append of a loop can take its offset from the raise after the previous one, so no READ would
  // succeed.
  if (has_succeeded && arrival.end > size_ && !is_in_page_cache) co_await wait_for_earlier_fills();
  const PageRange written_pages = get_kernel_pages(arrival.offset, arrival.end - arrival.offset);
  const PageRange locked_pages = is_in_page_cache ? written_pages : PageRange();
  co_await prepare_extension_reply({thread_id, /*is_write=*/true}, has_succeeded ? arrival.end : 0,
                                   locked_pages);
  if (has_succeeded) record_extension_reply(arrival.end);
  if (arrival.sequence != write_request_count_) co_return;
  continuation_offset_.reset();
  if (has_succeeded) reply_size_ = arrival.end <= size_ ? arrival.end : 0;
  if (arrival.end == size_) {
    if (has_succeeded && arrival.extends_kernel_size && !has_write_failed_) remove_former_sizes();
    co_return;
  }
  if (!arrival.may_append) co_return;
  // The call's next WRITE has this offset.
  add_former_size(arrival.end);
  request_synchronization();
}

void CachedFile::record_sent_size() {
  size_before_truncation_.reset();
  has_write_failed_ = false;
  unapplied_sizes_.remove_sizes();
  greater_sizes_.clear();
  remove_former_sizes();
}

void CachedFile::record_unsent_size() {
  is_kernel_size_smaller_ = true;
  add_greater_size(std::exchange(size_before_truncation_, std::nullopt).value_or(size_));
}

}  // namespace shoal
