#include "fuse/kernel_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "fuse/node_paths.h"
#include "runtime/async.h"

namespace shoal {
namespace {

// The kernel discards the reply if it has applied an older one meanwhile.
constexpr int kMaxLookupCount = 8;
constexpr Duration kWatchdogTimeout = 5s;

}  // namespace

void KernelFile::add_handle(NodeId node_id) {
  Node& node = nodes_[node_id];
  if (node.handle_count++ != 0) return;
  node.pages = std::make_shared<NodePages>(kernel_.loop, kernel_.caller, node_id);
  node.watchdog_entry = kernel_.watchdog.add_entry(node_id);
  node.watchdog_entry->expiry_time = expiry_time_;
}

void KernelFile::remove_handle(NodeId node_id) {
  if (--nodes_.at(node_id).handle_count == 0) nodes_.erase(node_id);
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

// The kernel sets the size before it removes the pages beyond it, which may wait for a READ.
Task<> KernelFile::lower_size(std::uint64_t size) {
  const auto nodes = nodes_;
  for (const auto& node : nodes) {
    const std::function<int()> look_up = [path = kernel_.caller.get_mount_point() /
                                                 make_private_name(node.first),
                                          size, running_count = running_lookup_count_] {
      struct statx status = {};
      const int result = ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &status);
      --*running_count;
      return result == 0 && status.stx_size > size ? EAGAIN : 0;
    };
    for (int index = 0; index < kMaxLookupCount; ++index) {
      ++*running_lookup_count_;
      const std::function<bool()> is_answered = [this, count = own_lookup_count_] {
        return own_lookup_count_ != count;
      };
      if (co_await kernel_.caller.call_until_blocked(look_up, is_answered) != EAGAIN) break;
    }
  }
}

void KernelFile::set_expiry_time(MonotonicTime expiry_time) {
  expiry_time_ = expiry_time;
  for (const auto& [node_id, node] : nodes_) node.watchdog_entry->expiry_time = expiry_time;
}

bool KernelFile::delay_watchdog(MonotonicTime time) {
  bool has_begun = false;
  for (const auto& [node_id, node] : nodes_) {
    node.watchdog_entry->earliest_raise_time = time;
    has_begun |= node.watchdog_entry->size_state != WatchdogEntry::SizeState::kUnchanged;
  }
  return has_begun;
}

Task<bool> KernelFile::take_watchdog_raise() {
  using enum WatchdogEntry::SizeState;
  const auto nodes = nodes_;
  const MonotonicTime deadline = kernel_.loop.now() + kWatchdogTimeout;
  bool is_raised = false;
  for (const auto& node : nodes) {
    auto& state = node.second.watchdog_entry->size_state;
    while (state == kRaising && kernel_.loop.now() < deadline) co_await sleep_for(kernel_.loop, 1ms);
    is_raised |= state.exchange(kUnchanged) != kUnchanged;
  }
  co_return is_raised;
}

}  // namespace shoal
