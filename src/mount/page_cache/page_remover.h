// Removes pages of one open file from the kernel, and saves the stores that its mappings have made to them.
#pragma once

#include "mount/page_cache/file_state.h"
#include "mount/page_cache/read_buffer_waiter.h"
#include "mount/page_cache/writeback_probe.h"

namespace shoal {

class PageRemover {
 public:
  explicit PageRemover(FileState& file) : file_(file), probe_(file.loop, file.kernel, file.opener) {}

  // Writes back the modified pages in `pages`, and returns once the kernel has none of `pages`.
  Task<> remove_pages(PageRanges pages);
  // For a request whose caller holds the inode's lock, or has waited for the earlier writeback of `pages`.
  Task<> remove_accessed_pages(PageRanges pages);
  // Call it before `pages` are removed for another client's change. A reader can keep a removed page, and
  // then copy its padding up to a greater size. An eviction succeeds only if no reader has the page. A page
  // of a mapping or pipe cannot be evicted, and stays exposed to that race (journal/kernel-size.md).
  Task<> evict_padded_page(PageRanges pages);
  // Removes the page of `outdated_bytes` once it is unlocked. Until then, its writeback omits those bytes.
  void start_page_removal(PageRange outdated_bytes);
  // Writes back the earlier stores to mappings, for a request whose caller holds the inode's lock.
  Task<> save_modified_pages();
  // Handles a WRITE of writeback.
  Task<Status> write_back(OpenFile& file, std::uint64_t offset, Bytes content);
  // Writes back and removes every page. No page that a mapping could modify may be filled afterwards.
  Task<> revoke_writable_pages();
  // Call it if a mapping may exist whose writeback can no longer arrive. Reports its stores as lost.
  void record_disconnection();
  [[nodiscard]] bool is_probing_thread(pid_t thread_id) const { return probe_.is_probing_thread(thread_id); }
  ReadBufferWaiter& get_read_buffer_waiter() { return read_buffer_waiter_; }

 private:
  Task<> remove_outdated_page(PageRange outdated_bytes);
  // Also waits for the writeback that the kernel has begun, and no longer associates with a page.
  Task<> wait_for_writeback(PageRanges pages);
  // It misses writeback that another call holds back under the inode's lock without a pending request.
  Task<> wait_for_sent_writeback(PageRanges pages);
  Task<Status> write_leased_content(OpenFile& file, std::uint64_t offset, Bytes content);

  FileState& file_;
  WritebackProbe probe_;
  ReadBufferWaiter read_buffer_waiter_{file_};
  std::uint64_t writeback_count_ = 0;
  MonotonicTime next_eviction_time_;
  bool is_writeback_finished_ = false;  // Every store is saved or reported as lost, and no other can follow.
  TaskScope background_removals_;
};

}  // namespace shoal
