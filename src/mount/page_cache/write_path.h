// Runs this mount's changes of one open file: WRITE, FALLOCATE and truncation.
//
// - The kernel has no page that such a change is modifying, unless that page shows the change.
// - While a change extends the file, no mapping can store to the former last page
//   (journal/bug-growth-loses-stores-to-last-page.md).
// - The caller raises the kernel's size to the end of its request, also if another client has truncated the
//   file meanwhile. The kernel then has no page from the file's size on.
#pragma once

#include "mount/page_cache/cache_updater.h"
#include "mount/page_cache/kernel_write.h"

namespace shoal {

class WritePath {
 public:
  WritePath(FileState& file, KernelSizeUpdater& sizes, PageRemover& remover, GrowthGate& growth,
            CacheUpdater& updater)
      : file_(file), sizes_(sizes), remover_(remover), growth_(growth), updater_(updater) {}

  // Call it as each WRITE of a system call arrives.
  WriteArrival record_write_request(std::uint64_t offset, std::uint64_t length);
  // Returns the number of written bytes, which is short only if the set of the next chunk is full.
  Task<Result<std::size_t>> write_content(OpenFile& file, KernelWrite write);
  // `written_length` is that of the reply, or 0 for an error. Send the reply without suspending again.
  Task<> finish_write(WriteArrival arrival, pid_t thread_id, bool is_in_page_cache,
                      std::size_t written_length);
  // An open handle has created or emptied the file.
  void record_creation() { is_created_ = true; }
  // True if a WRITE has failed since the last SETATTR. The kernel then ignores the call's other WRITEs.
  [[nodiscard]] bool has_write_failed() const { return has_write_failed_; }
  void clear_write_failure() { has_write_failed_ = false; }

  Task<Status> allocate_range(OpenFile& file, pid_t thread_id, std::uint64_t offset, std::uint64_t length,
                              AllocationMode mode);
  // Runs `truncation`. Meanwhile the kernel holds back the file's writeback.
  Task<Result<Attributes>> truncate_file(Task<Result<Attributes>> truncation, std::uint64_t size);

 private:
  // Fails with kBusy if the kernel has taken the append's position from an outdated size.
  Task<Status> check_append_position(const KernelWrite& write);
  // Fails with kBusy if the kernel may have zeroed, or may still zero, the cached content of `write`.
  Task<Status> check_cached_write(const KernelWrite& write, bool is_extending);
  Task<> remove_written_pages(const KernelWrite& write, bool has_failed);
  Task<> remove_changed_pages(PageRange pages) { return remover_.remove_accessed_pages(PageRanges(pages)); }
  Task<Result<std::size_t>> write_chunks_in_order(OpenFile& file, std::uint64_t offset, Bytes content,
                                                  MonotonicTime call_start_time);
  Task<Result<std::size_t>> apply_write(OpenFile& file, KernelWrite write);
  // Removes the pages that the caller's raise would expose, except its `locked_pages`, and records `reply`.
  Task<> prepare_extension_reply(KernelSize::ExtensionReply reply, PageRange locked_pages);
  // For a growing truncation, which holds back the writeback that the page's removal may need. The page then
  // stays locked until the reply.
  Task<> unmap_last_page();
  Task<Result<Attributes>> apply_truncation(Task<Result<Attributes>> truncation, std::uint64_t size);

  FileState& file_;
  KernelSizeUpdater& sizes_;
  PageRemover& remover_;
  GrowthGate& growth_;
  CacheUpdater& updater_;
  std::uint64_t request_count_ = 0;
  // The end of the last WRITE, while that runs and may append.
  std::optional<std::uint64_t> continuation_offset_;
  std::uint64_t last_written_end_ = 0;
  bool has_write_failed_ = false;
  bool is_created_ = false;
  Timer update_timer_{file_.loop};
  TaskScope background_removals_;
};

}  // namespace shoal
