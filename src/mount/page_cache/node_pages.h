// The pages that the kernel may have of one node of an open file.
//
// The kernel locks a page until its READ is answered, and an invalidation waits for that lock. Such a READ
// may in turn wait for the invalidation. But it proves that the kernel has no valid copy, so the invalidation
// starts again without that page.
#pragma once

#include <list>

#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"
#include "protocol/page_ranges.h"

namespace shoal {

class NodePages {
 public:
  NodePages(EventLoop& loop, KernelCaller& kernel, NodeId node_id)
      : loop_(loop), kernel_(kernel), node_id_(node_id) {}

  // Call it before the pages' content is read.
  void add_pages(PageRange pages) { cached_pages_ += pages; }
  // For pages whose READ is unanswered, and uses no content that it has begun to read.
  void record_missing_pages(PageRange pages);
  // Includes those that are being removed.
  [[nodiscard]] PageRanges find_cached_pages(const PageRanges& pages) const;
  [[nodiscard]] bool has_removal(PageRange pages) const;
  // The kernel writes back the modified ones first.
  Task<> remove_pages(PageRanges pages);

 private:
  EventLoop& loop_;
  KernelCaller& kernel_;
  NodeId node_id_;
  PageRanges cached_pages_;
  std::list<PageRanges> removals_;
};

}  // namespace shoal
