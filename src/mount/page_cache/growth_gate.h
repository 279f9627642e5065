// Keeps content out of the page cache while a thread may still zero it (journal/size-lowering.md).
//
// A reply that changes the kernel's size makes its caller truncate the pages at that size, at any later time.
// Until KernelSize has a proof that it has done so, fills are clipped at that size, and growth waits. If the
// thread may be waiting for the growth, the size grows without the proof, and the new content waits instead.
#pragma once

#include "mount/page_cache/kernel_size_updater.h"
#include "mount/page_cache/page_remover.h"

namespace shoal {

class GrowthGate {
 public:
  GrowthGate(FileState& file, KernelSizeUpdater& sizes, PageRemover& remover)
      : file_(file), sizes_(sizes), remover_(remover) {}

  // Returns false while the size must not grow. Repeat the call until it returns true.
  bool prepare_growth();
  Task<> wait_until_growth_is_safe();
  // For a caller that may block a shrink with a page's lock or the file's writeback. Fails with kBusy.
  Task<Status> wait_until_growth_is_safe(Duration timeout);
  Task<Status> prepare_growing_truncation();
  // Returns true once every shrink has returned, and the clipped pages are removed.
  bool poll_shrinks();

  // True while a call that growth has not waited for may discard cached content below `end`.
  [[nodiscard]] bool may_discard_content(std::uint64_t end) const;
  // Fails with kBusy if may_discard_content stays true.
  Task<Status> wait_until_caching_is_safe(std::uint64_t end);
  // For pages that were filled without their content beyond the size.
  void add_clipped_pages(PageRange pages) { clipped_pages_ += pages; }

 private:
  bool poll_assignment();
  // Answers the READs beyond the size for which a shrink has waited too long, as at the end of the file.
  void answer_truncated_fills();
  // Returns true if the running shrinks can zero no cached content.
  bool try_bypass_shrinks();

  FileState& file_;
  KernelSizeUpdater& sizes_;
  PageRemover& remover_;
  PageRanges clipped_pages_;
  KernelSize::Sequence awaited_reply_sequence_ = 0;
  MonotonicTime assignment_bypass_time_;  // For the reply with awaited_reply_sequence_.
  TaskScope clipped_page_removals_;
  TaskScope tail_removal_;  // It outlives its truncation, because a cancelled removal forgets its pages.
};

}  // namespace shoal
