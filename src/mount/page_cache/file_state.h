// The state that the parts of a CachedFile share.
#pragma once

#include <list>
#include <memory>

#include "client/cache/page_lease.h"
#include "client/client.h"
#include "mount/kernel/node_opener.h"
#include "mount/kernel/request.h"
#include "mount/page_cache/file_activities.h"
#include "mount/page_cache/kernel_file.h"
#include "mount/page_cache/kernel_size.h"

namespace shoal {

// The period of the checks for a proof that arrives with no event.
constexpr Duration kProofPollInterval = 200us;

// The kernel's __FMODE_EXEC: the file is opened by execve.
constexpr int kOpenForExecution = 040;

struct HandleCounts {
  // `flags` are those of open. `delta` is 1 or -1.
  void add_handles(int flags, int delta);

  std::int64_t total = 0;
  std::int64_t readable = 0;
  std::int64_t writable = 0;
  std::int64_t read_write = 0;
  std::int64_t append = 0;
  std::int64_t executed = 0;
};

// A READ into the page cache. The kernel has locked `pages` until `request` is answered.
struct PendingFill {
  PageRange pages;
  Request* request;
  std::optional<MonotonicTime> blocking_since = std::nullopt;  // When it was first seen beside a shrink.
};

struct FileState {
  FileState(const KernelAccess& kernel_access, Client& volume_client, InodeId file_id,
            std::shared_ptr<KernelSize> size);

  // Sends no request if the watch is valid. If the server refuses it, this still adds the attributes.
  Task<Status> renew_watch(bool reads_content = false) const;

  [[nodiscard]] std::uint64_t get_size() const { return kernel_size->get_target(); }
  // Before a greater `size`, the kernel must have no page from the former size on.
  void set_size(std::uint64_t size);
  void add_writable_pages(PageRange pages);
  // Records that the kernel has, or is about to get, `pages` with content up to `content_end`.
  void update_padded_page(PageRange pages, std::uint64_t content_end, std::optional<pid_t> thread_id);
  // Call it after a change of the handles or of has_appended.
  void update_watchdog_entry();

  [[nodiscard]] bool allows_writable_mapping() const { return handles.read_write != 0; }
  // True while a process executes former content. It would map any page that the kernel got.
  [[nodiscard]] bool has_outdated_execution() const {
    const std::shared_ptr<const std::int64_t> write_time = executed_write_time.lock();
    return write_time && *write_time != attributes.write_time;
  }
  [[nodiscard]] bool has_appenders() const { return handles.append != 0 || has_appended; }

  ActivityGuard start_activity(Activity type, PageRange pages);
  // True while a change by this mount may raise the size.
  [[nodiscard]] bool is_extending_file() const;
  [[nodiscard]] bool is_truncating_file() const { return activities.has_activity(Activity::kTruncation); }
  // True while a change by this mount may modify `pages`, or move the end of the file out of them.
  [[nodiscard]] bool is_changing_pages(PageRange pages) const;
  // Returns the pages of the unanswered READs.
  [[nodiscard]] PageRanges get_locked_pages() const;

  EventLoop& loop;
  KernelCaller& kernel;
  Client& client;
  InodeId inode_id;
  std::weak_ptr<FileCache> cache;
  std::shared_ptr<PageLease> lease;
  // It outlives the last handle, and then belongs to the file's next CachedFile.
  std::shared_ptr<KernelSize> kernel_size;
  KernelFile kernel_file;
  NodeOpener opener;
  Notifier changed;
  FileActivities activities{changed};
  std::list<PendingFill> pending_fills;

  HandleCounts handles;
  Attributes attributes;                                  // The newest.
  std::weak_ptr<const std::int64_t> executed_write_time;  // The handles of execve own it.
  std::optional<std::pair<std::uint64_t /*version*/, Bytes>> small_content;
  PageRange writable_pages;  // Includes every page that a mapping can have modified.
  PageRange padded_page;     // The last page that was filled with both content and padding.
  // The thread that may have to mark padded_page as valid after the reply to its READ.
  std::optional<pid_t> padded_page_thread_id;
  bool has_filled = false;
  bool may_have_changed = false;  // Since the file was opened.
  bool has_appended = false;      // Neither fcntl nor RWF_APPEND shows in the flags of open.
  bool allows_cached_writes = false;
};

}  // namespace shoal
