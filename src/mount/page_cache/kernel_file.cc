#include "mount/page_cache/kernel_file.h"

#include <unistd.h>

#include "base/runtime/async.h"
#include "client/cache/file_cache.h"

namespace shoal {

PageRange get_kernel_pages(std::uint64_t offset, std::uint64_t length) {
  static const auto page_size = static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  const std::uint64_t begin = offset / page_size * page_size;
  return get_pages(begin, (offset - begin + length + page_size - 1) / page_size * page_size);
}

PageRange get_padding(std::uint64_t size) {
  return {size, size == 0 ? 0 : get_kernel_pages(size - 1, 1).upper()};
}

KernelFile::KernelFile(const KernelAccess& kernel, InodeId inode_id)
    : kernel_(kernel),
      pages_(kernel.loop, kernel.caller, inode_id),
      watchdog_entry_(kernel.watchdog.add_entry(inode_id)) {
  watchdog_entry_->inode_id = inode_id;
  watchdog_entry_->expiry_time = expiry_time_;
}

void KernelFile::close_file() {
  // The next open discards or adopts the pages. Its READs would block a removal that they cannot restart.
  pages_.record_missing_pages(shoal::get_pages(0));
  watchdog_entry_.reset();
}

bool KernelFile::may_have_pages(PageRange pages) const {
  return watchdog_entry_ && !pages_.find_cached_pages(PageRanges(pages)).empty();
}

Task<> KernelFile::remove_pages(PageRanges pages) {
  if (watchdog_entry_) co_await pages_.remove_pages(std::move(pages));
}

void KernelFile::set_expiry_time(MonotonicTime expiry_time) {
  expiry_time_ = expiry_time;
  if (watchdog_entry_) watchdog_entry_->expiry_time = expiry_time;
}

void KernelFile::set_size_use(SizeUse use, std::uint64_t size, PageRange cached_pages) {
  if (!watchdog_entry_) return;
  watchdog_entry_->size_use = use;
  watchdog_entry_->file_size = size;
  watchdog_entry_->cached_begin = cached_pages.lower();
  watchdog_entry_->cached_end = cached_pages.upper();
}

void KernelFile::set_writer(pid_t thread_id) {
  if (watchdog_entry_) watchdog_entry_->writer_thread_id = thread_id;
}

bool KernelFile::is_size_current_at(MonotonicTime time) const {
  return !watchdog_entry_ || (time - kSizeGracePeriod < expiry_time_ && !has_size_expired());
}

bool KernelFile::may_send_size() const { return is_size_current_at(kernel_.loop.now() + kSizeGracePeriod); }

bool KernelFile::has_size_expired() const {
  return watchdog_entry_ && watchdog_entry_->size_state != WatchdogEntry::SizeState::kCurrent;
}

bool KernelFile::is_marker_queued() const { return watchdog_entry_ && watchdog_entry_->is_marker_queued; }

bool KernelFile::has_blocked_appends() const {
  return watchdog_entry_ && watchdog_entry_->has_blocked_appends;
}

Task<bool> KernelFile::take_watchdog_raise() {
  using enum WatchdogEntry::SizeState;
  const std::shared_ptr<WatchdogEntry> entry = watchdog_entry_;
  if (!entry) co_return false;
  while (entry->size_state == kRaising) co_await sleep_for(kernel_.loop, 1ms);
  co_return entry->size_state.exchange(kCurrent) >= kRaising;
}

}  // namespace shoal
