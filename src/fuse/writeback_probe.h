// Asks a kernel before Linux 6.16 whether it still has writeback of a file's pages.
//
// Such a kernel writes back a copy of a page, and an invalidation does not wait for the copy. A truncation,
// fsync or close holds copies back, so no request shows them. But a direct read waits if its range has one.
// An own thread makes that read with a null buffer, so it sends no READ.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "fuse/node_opener.h"
#include "layout/page_ranges.h"

namespace shoal {

class WritebackProbe {
 public:
  // The mount answers the probe's OPEN with direct I/O and this handle, which is in no FileTable.
  static constexpr std::uint64_t kHandleId = UINT64_MAX - 1;

  explicit WritebackProbe(NodeOpener& opener) : opener_(opener) {}

  // Returns true if the file has no writeback of `pages`, and false if it cannot be opened.
  // If there is writeback, it waits for the inode's lock, so the caller must be able to cancel it.
  Task<bool> confirm_no_writeback(PageRanges pages);
  // Writes back the modified pages, without the inode's lock. Returns false on failure.
  Task<bool> write_back_pages();
  // The GETATTR of such a thread must neither wait nor change the kernel's attributes.
  [[nodiscard]] bool is_probing_thread(pid_t thread_id) const;

 private:
  // Returns true if an own thread has opened the file, and `function` has returned 0.
  Task<bool> call_with_file(std::function<int(const FileDescriptor&)> function);

  NodeOpener& opener_;
  std::vector<std::weak_ptr<std::atomic<pid_t>>> thread_ids_;
};

}  // namespace shoal
