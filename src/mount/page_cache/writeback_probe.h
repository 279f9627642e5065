// Asks a kernel before Linux 6.16 whether it still has writeback of a file's pages.
//
// Such a kernel writes back a copy of a page, and an invalidation does not wait for the copy. A truncation,
// fsync or close holds copies back, so no request shows them. But a direct read waits if its range has one.
// An own thread makes that read with a null buffer, so it sends no READ.
//
// If the mount's user may not read the file, the probe instead waits for a moment at which no call holds
// copies back. Each copy has a WRITE in the kernel's queue then, or waits for such a WRITE of its page.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "mount/kernel/node_opener.h"
#include "protocol/page_ranges.h"

namespace shoal {

class WritebackProbe {
 public:
  // The mount answers the probe's OPEN with direct I/O and this handle, which is in no FileTable.
  static constexpr std::uint64_t kHandleId = UINT64_MAX - 1;

  // True if a truncation was answered after the start of the probe, and its caller has applied the reply.
  using TruncationCheck = std::function<bool()>;

  WritebackProbe(EventLoop& loop, KernelCaller& kernel, NodeOpener& opener)
      : loop_(loop), kernel_(kernel), opener_(opener) {}

  // Call it while no WRITE of writeback of `pages` is being handled. Returns true if they have no writeback,
  // false if no own thread can reach the file, and no value if such a WRITE requires another call. If there
  // is writeback, it waits for the inode's lock, so the caller must be able to cancel it.
  Task<std::optional<bool>> confirm_no_writeback(PageRanges pages, TruncationCheck has_truncation_ended);
  // Call it when a WRITE of writeback arrives.
  void record_writeback(PageRange pages);
  // Writes back the modified pages, without the inode's lock. Returns false on failure.
  Task<bool> write_back_pages();
  // Removes those of `pages` to which no reader, pipe or mapping refers. Returns false if the call fails.
  Task<bool> evict_unreferenced_pages(PageRange pages);
  // The GETATTR of such a thread must neither wait nor change the kernel's attributes.
  [[nodiscard]] bool is_probing_thread(pid_t thread_id) const;

 private:
  // Returns true if an own thread has opened the file, and `function` has returned 0.
  Task<bool> call_with_file(std::function<int(const FileDescriptor&)> function);
  // Waits for a moment at which no call holds copies back. Returns false if no own thread can reach the file.
  Task<bool> wait_for_released_copies(TruncationCheck has_truncation_ended);

  EventLoop& loop_;
  KernelCaller& kernel_;
  NodeOpener& opener_;
  std::list<PageRanges> written_pages_;  // For each running confirm_no_writeback, since its start.
  std::vector<std::weak_ptr<std::atomic<pid_t>>> thread_ids_;
};

}  // namespace shoal
