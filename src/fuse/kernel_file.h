// Acts on the pages and the size that the kernel has of one open file.
// A file has one node, unless a lookup found it under another name while this mount was creating it.
#pragma once

#include <map>
#include <memory>

#include "fuse/node_pages.h"
#include "fuse/watchdog.h"

namespace shoal {

// The mount's means of acting on the kernel outside a reply.
struct KernelAccess {
  EventLoop& loop;
  KernelCaller& caller;
  Watchdog& watchdog;
};

// Returns the kernel's pages that hold a range. They can be larger than those of a lease.
PageRange get_kernel_pages(std::uint64_t offset, std::uint64_t length = kMaxFileSize);

class KernelFile {
 public:
  explicit KernelFile(const KernelAccess& kernel) : kernel_(kernel) {}

  void add_handle(NodeId node_id);
  void remove_handle(NodeId node_id);
  [[nodiscard]] std::size_t get_node_count() const { return nodes_.size(); }
  [[nodiscard]] std::vector<NodeId> list_node_ids() const;
  // Requires a handle of the node.
  [[nodiscard]] std::shared_ptr<NodePages> get_pages(NodeId node_id) const {
    return nodes_.at(node_id).pages;
  }

  [[nodiscard]] bool may_have_pages(PageRange pages) const;
  Task<> remove_pages(PageRanges pages, NodeId excluded_node_id = 0);
  Task<> raise_size(std::uint64_t size);

  void set_expiry_time(MonotonicTime expiry_time);
  void set_size_use(InodeId inode_id, SizeUse use, std::uint64_t size, PageRange cached_pages);
  [[nodiscard]] MonotonicTime get_expiry_time() const { return expiry_time_; }
  // True if the watchdog leaves the size alone until `time`.
  [[nodiscard]] bool is_size_current_at(MonotonicTime time) const;
  // True from the watchdog's expiry of the size until take_watchdog_raise.
  [[nodiscard]] bool has_size_expired() const;
  // True while the mount reads the requests that were queued before that expiry.
  [[nodiscard]] bool is_marker_queued() const;
  // Returns true if the watchdog has raised the size since the last call.
  Task<bool> take_watchdog_raise();

 private:
  struct Node {
    std::shared_ptr<NodePages> pages;
    std::shared_ptr<WatchdogEntry> watchdog_entry;
    std::size_t handle_count = 0;
  };

  KernelAccess kernel_;
  std::map<NodeId, Node> nodes_;
  MonotonicTime expiry_time_ = MonotonicTime::max();
};

}  // namespace shoal
