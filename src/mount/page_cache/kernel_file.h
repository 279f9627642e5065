// Acts on the pages and the size that the kernel has of one open file.
#pragma once

#include <memory>

#include "mount/page_cache/node_pages.h"
#include "mount/watchdog/watchdog.h"

namespace shoal {

// The mount's means of acting on the kernel outside a reply.
struct KernelAccess {
  EventLoop& loop;
  KernelCaller& caller;
  Watchdog& watchdog;
};

// Returns the kernel's pages that hold a range. They can be larger than those of a lease.
PageRange get_kernel_pages(std::uint64_t offset, std::uint64_t length = kMaxFileSize);
// For a READ into the page cache. False for one page, which a caller may be waiting for. The kernel repeats a
// failed read-ahead page by page, so no caller sees its error.
inline bool is_read_ahead(PageRange pages) { return pages != get_kernel_pages(pages.lower(), 1); }
// Returns the bytes of the last page that lie beyond `size`.
PageRange get_padding(std::uint64_t size);

class KernelFile {
 public:
  KernelFile(const KernelAccess& kernel, InodeId inode_id);

  // Call it when the last handle is removed. The other calls then have no effect.
  void close_file();
  [[nodiscard]] NodePages& get_pages() { return pages_; }

  [[nodiscard]] bool may_have_pages(PageRange pages) const;
  Task<> remove_pages(PageRanges pages);

  void set_expiry_time(MonotonicTime expiry_time);
  void set_size_use(SizeUse use, std::uint64_t size, PageRange cached_pages);
  // The watchdog searches that thread's descriptors first.
  void set_writer(pid_t thread_id);
  [[nodiscard]] MonotonicTime get_expiry_time() const { return expiry_time_; }
  // True if the watchdog leaves the size alone until `time`.
  [[nodiscard]] bool is_size_current_at(MonotonicTime time) const;
  // False if a caller could take the watchdog's size for that of a reply, or a reply could replace it.
  [[nodiscard]] bool may_send_size() const;
  // True from the watchdog's expiry of the size until take_watchdog_raise.
  [[nodiscard]] bool has_size_expired() const;
  // True while the mount reads the requests that were queued before that expiry.
  [[nodiscard]] bool is_marker_queued() const;
  // True if no append that began after that expiry can have read the former size.
  [[nodiscard]] bool has_blocked_appends() const;
  // Returns true if the watchdog has raised the size since the last call.
  Task<bool> take_watchdog_raise();

 private:
  KernelAccess kernel_;
  NodePages pages_;
  std::shared_ptr<WatchdogEntry> watchdog_entry_;  // Null once the file is closed.
  MonotonicTime expiry_time_ = MonotonicTime::max();
};

}  // namespace shoal
