// The part of CachedFile that prepares an open, and keeps pages while the file is closed
// (journal/quiet-files.md).
#include <fcntl.h>

#include "mount/page_cache/cached_file.h"

namespace shoal {
namespace {

// A file that has changed within this period is likely to change again, and a cached read could then see part
// of a write.
constexpr Duration kQuietPeriod = 3s;

bool is_before_quiet_period(const Router& router, std::int64_t time_ns) {
  return time_ns * 1ns <= router.estimate_server_time() - kQuietPeriod;
}

}  // namespace

Task<Status> CachedFile::prepare_open(int flags, bool uses_page_cache) {
  const bool is_read_only = (flags & O_ACCMODE) == O_RDONLY;
  const bool is_read_write = (flags & O_ACCMODE) == O_RDWR;
  allows_cached_writes_ |= uses_page_cache && is_read_write;
  may_have_changed_ |= !is_read_only;
  SHOAL_CO_TRY(co_await renew_watch(is_read_only && size_ <= WatchOptions::kMaxContentSize));
  // The watch of the previous open has been reused, and it has no attributes.
  if (is_read_only && attributes_.version == 0 &&
      is_before_quiet_period(client_.get_router(), last_change_time_)) {
    SHOAL_CO_ASSIGN(const Attributes attributes, co_await client_.get_attributes(inode_id_));
    record_attributes(attributes);
  }
  const PageRanges all_pages(get_pages(0));
  if (is_read_write && !lease_->is_writable()) co_await kernel_file_.remove_pages(all_pages);
  request_synchronization();
  co_await wait_until_applied();
  co_return {};
}

bool CachedFile::is_quiet() const {
  return attributes_.version != 0 && positional_write_handle_count_ + append_handle_count_ == 0 &&
         !attributes_.has_open_writes && !attributes_.has_writable_pages &&
         is_before_quiet_period(client_.get_router(), attributes_.change_time);
}

std::uint64_t CachedFile::get_page_version() const {
  return may_have_changed_ || handle_count_ == 0 ? 0 : attributes_.version;
}

void CachedFile::adopt_pages(std::uint64_t page_version) {
  // After a fill, a READ may have locked a page, and a removal must not wait for that one.
  if (has_filled_ || page_version == 0 || page_version != get_page_version()) return;
  has_filled_ = true;
  writable_pages_ = get_kernel_pages(0, attributes_.size + 1);
  kernel_file_.get_pages().add_pages(writable_pages_);
  update_size_use();
}

Task<Result<Bytes>> CachedFile::read_content(OpenFile& file, std::uint64_t offset, std::size_t length) {
  if (small_content_) {
    // A watcher learns of a change only after other clients can have read it.
    SHOAL_CO_ASSIGN(const Attributes current, co_await client_.get_attributes(inode_id_));
    if (small_content_ && small_content_->first == current.version && !current.has_writable_pages)
      co_return small_content_->second.slice(std::min(offset, current.size), length);
    small_content_.reset();
  }
  co_return co_await file.read(offset, length);
}

}  // namespace shoal
