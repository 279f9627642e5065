// Acts on the pages and the size that the kernel has of one open file.
// A file has one node, unless a lookup found it under another name while this mount was creating it.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "fuse/node_pages.h"
#include "fuse/watchdog.h"

namespace shoal {

// The mount's means of acting on the kernel outside a reply.
struct KernelAccess {
  EventLoop& loop;
  KernelCaller& caller;
  Watchdog& watchdog;
};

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

  Task<> remove_pages(PageRanges pages, NodeId excluded_node_id = 0);
  Task<> raise_size(std::uint64_t size);
  // Only a reply can lower the size, so another thread looks the file up. The mount must answer with `size`,
  // and call count_own_request.
  Task<> lower_size(std::uint64_t size);
  // True while such a lookup may still zero or remove what lies beyond its size. `has_locked_tail` says
  // whether it can be waiting for a page there; otherwise a lookup that stays blocked has passed that step.
  bool is_lowering_size(bool has_locked_tail);
  void count_own_request() { ++own_request_count_; }

  void set_expiry_time(MonotonicTime expiry_time);
  void set_size_use(InodeId inode_id, SizeUse use);
  // Keeps the watchdog from raising the size before `time`. Returns true if it has begun to.
  bool delay_watchdog(MonotonicTime time);
  // Returns true if the watchdog has raised the size since the last call.
  Task<bool> take_watchdog_raise();

 private:
  struct Node {
    std::shared_ptr<NodePages> pages;
    std::shared_ptr<WatchdogEntry> watchdog_entry;
    std::size_t handle_count = 0;
  };

  struct Lookup {
    std::shared_ptr<std::atomic<pid_t>> thread_id;  // 0 once the lookup has ended.
    std::optional<MonotonicTime> block_time;  // Since then, each check found it asleep and the tail unlocked.
  };

  KernelAccess kernel_;
  std::map<NodeId, Node> nodes_;
  MonotonicTime expiry_time_ = MonotonicTime::max();
  std::uint64_t own_request_count_ = 0;
  std::vector<Lookup> lookups_;
};

}  // namespace shoal
