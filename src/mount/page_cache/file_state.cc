#include "mount/page_cache/file_state.h"

#include <fcntl.h>

namespace shoal {

void HandleCounts::add_handles(int flags, int delta) {
  const int access_mode = flags & O_ACCMODE;
  total += delta;
  if ((flags & O_PATH) != 0) return;
  if (access_mode != O_WRONLY) readable += delta;
  if (access_mode != O_RDONLY) writable += delta;
  if ((flags & kOpenForExecution) != 0) executed += delta;
  if (access_mode == O_RDWR) read_write += delta;
  if (access_mode != O_RDONLY && (flags & O_APPEND) != 0) append += delta;
}

FileState::FileState(const KernelAccess& kernel_access, Client& volume_client, InodeId file_id,
                     std::shared_ptr<KernelSize> size)
    : loop(kernel_access.loop),
      kernel(kernel_access.caller),
      client(volume_client),
      inode_id(file_id),
      lease(client.get_page_lease(inode_id)),
      kernel_size(std::move(size)),
      kernel_file(kernel_access, inode_id),
      opener(loop, kernel, inode_id),
      changed(loop) {}

Task<Status> FileState::renew_watch(bool reads_content) const {
  if (handles.total == 0) return make_ready_task(Status(ErrorCode::kStaleHandle));
  return client.get_watches().start_watch(inode_id, cache, {.reads_content = reads_content});
}

void FileState::set_size(std::uint64_t size) {
  kernel_size->set_target(size);
  // After the last close, kernel_size is a placeholder that needs no update.
  if (handles.total == 0) *kernel_size = KernelSize(size);
  update_watchdog_entry();
}

void FileState::add_writable_pages(PageRange pages) {
  writable_pages = hull(writable_pages, pages);
  update_watchdog_entry();
}

void FileState::update_padded_page(PageRange pages, std::uint64_t content_end,
                                   std::optional<pid_t> thread_id) {
  if (intersects(pages, padded_page)) padded_page = {};
  if (is_empty(get_padding(content_end))) return;
  padded_page = get_kernel_pages(content_end, 1);
  padded_page_thread_id = thread_id;
}

void FileState::update_watchdog_entry() {
  // The lock that blocks appends would also block close on older kernels, and so the exit of a process.
  const bool blocks_appends = handles.writable != 0 && (has_appenders() || kernel.waits_for_writeback());
  kernel_file.set_size_use({.has_readers = handles.readable != 0,
                            .has_appenders = has_appenders(),
                            .has_writers = blocks_appends,
                            .has_writable_lease = lease->is_writable()},
                           get_size(), writable_pages);
}

ActivityGuard FileState::start_activity(Activity type, PageRange pages) {
  if (type != Activity::kFill) {
    small_content.reset();
    may_have_changed = true;
  }
  return activities.start_activity(type, pages);
}

bool FileState::is_extending_file() const {
  return activities.has_activity(Activity::kExtension, PageRanges(PageRange(get_size(), UINT64_MAX)));
}

bool FileState::is_changing_pages(PageRange pages) const {
  return activities.has_activity(Activity::kChange,
                                 PageRanges(pages.upper() > get_size() ? get_pages(pages.lower()) : pages));
}

PageRanges FileState::get_locked_pages() const {
  PageRanges pages;
  for (const PendingFill& fill : pending_fills) {
    if (!fill.request->is_answered()) pages += fill.pages;
  }
  return pages;
}

}  // namespace shoal
