#include "fuse/kernel_file.h"

#include <unistd.h>

#include <algorithm>

#include "client/file_cache.h"
#include "runtime/async.h"

namespace shoal {
namespace {

constexpr Duration kWatchdogTimeout = 5s;

}  // namespace

PageRange get_kernel_pages(std::uint64_t offset, std::uint64_t length) {
  static const auto page_size = static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  const std::uint64_t begin = offset / page_size * page_size;
  return get_pages(begin, (offset - begin + length + page_size - 1) / page_size * page_size);
}

void KernelFile::add_handle(NodeId node_id) {
  Node& node = nodes_[node_id];
  if (node.handle_count++ != 0) return;
  node.pages = std::make_shared<NodePages>(kernel_.loop, kernel_.caller, node_id);
  node.watchdog_entry = kernel_.watchdog.add_entry(node_id);
  node.watchdog_entry->expiry_time = expiry_time_;
}

void KernelFile::remove_handle(NodeId node_id) {
  Node& node = nodes_.at(node_id);
  if (--node.handle_count != 0) return;
  // The next open discards or adopts the pages. Its READs would block a removal that they cannot restart.
  node.pages->record_missing_pages(shoal::get_pages(0));
  nodes_.erase(node_id);
}

std::vector<NodeId> KernelFile::list_node_ids() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(nodes_.size());
  for (const auto& [node_id, node] : nodes_) node_ids.push_back(node_id);
  return node_ids;
}

bool KernelFile::may_have_pages(PageRange pages) const {
  return std::ranges::any_of(nodes_, [&](const auto& node) {
    return !node.second.pages->find_cached_pages(PageRanges(pages)).empty();
  });
}

Task<> KernelFile::remove_pages(PageRanges pages, NodeId excluded_node_id) {
  const auto nodes = nodes_;
  for (const auto& node : nodes) {
    if (node.first != excluded_node_id) co_await node.second.pages->remove_pages(pages);
  }
}

Task<> KernelFile::raise_size(std::uint64_t size) {
  const auto nodes = nodes_;
  for (const auto& node : nodes) co_await kernel_.caller.raise_size(node.first, size);
}

void KernelFile::set_expiry_time(MonotonicTime expiry_time) {
  expiry_time_ = expiry_time;
  for (const auto& [node_id, node] : nodes_) node.watchdog_entry->expiry_time = expiry_time;
}

void KernelFile::set_size_use(InodeId inode_id, SizeUse use, std::uint64_t size, PageRange cached_pages) {
  for (const auto& [node_id, node] : nodes_) {
    node.watchdog_entry->inode_id = inode_id;
    node.watchdog_entry->size_use = use;
    node.watchdog_entry->file_size = size;
    node.watchdog_entry->cached_begin = cached_pages.lower();
    node.watchdog_entry->cached_end = cached_pages.upper();
  }
}

bool KernelFile::is_size_current_at(MonotonicTime time) const {
  return nodes_.empty() || (time - kSizeGracePeriod < expiry_time_ && !has_size_expired());
}

bool KernelFile::has_size_expired() const {
  return std::ranges::any_of(nodes_, [](const auto& node) {
    return node.second.watchdog_entry->size_state != WatchdogEntry::SizeState::kCurrent;
  });
}

bool KernelFile::is_marker_queued() const {
  return std::ranges::any_of(
      nodes_, [](const auto& node) { return node.second.watchdog_entry->is_marker_queued.load(); });
}

Task<bool> KernelFile::take_watchdog_raise() {
  using enum WatchdogEntry::SizeState;
  const auto nodes = nodes_;
  const MonotonicTime deadline = kernel_.loop.now() + kWatchdogTimeout;
  bool is_raised = false;
  for (const auto& node : nodes) {
    auto& state = node.second.watchdog_entry->size_state;
    while (state == kRaising && kernel_.loop.now() < deadline) co_await sleep_for(kernel_.loop, 1ms);
    is_raised |= state.exchange(kCurrent) >= kRaising;
  }
  co_return is_raised;
}

}  // namespace shoal
