#include "fuse/kernel_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "fuse/node_paths.h"
#include "fuse/thread_status.h"
#include "runtime/async.h"

namespace shoal {
namespace {

// The kernel discards the reply if it has applied an older one meanwhile.
constexpr int kMaxLookupCount = 8;
constexpr Duration kWatchdogTimeout = 5s;
constexpr Duration kLookupTimeout = 1s;
// A page is locked for at most this long without a request that the mount has received.
constexpr Duration kPageLockTimeout = 50ms;

// Blocks. Returns EAGAIN if the kernel's size still exceeds `size` after a LOOKUP and a GETATTR.
int refresh_size(const MountPoint& mount_point, NodeId node_id, std::uint64_t size) {
  const FileDescriptor node = open_names(mount_point, {make_private_name(node_id)});
  struct statx status = {};
  for (const int sync_flag : {AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC}) {
    if (::statx(node.get(), "", AT_EMPTY_PATH | sync_flag, STATX_SIZE, &status) != 0) return errno;
  }
  return status.stx_size > size ? EAGAIN : 0;
}

}  // namespace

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
  // The next open discards the pages. Its READs would block a removal that they cannot restart.
  node.pages->record_missing_pages(shoal::get_pages(0));
  nodes_.erase(node_id);
}

std::vector<NodeId> KernelFile::list_node_ids() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(nodes_.size());
  for (const auto& [node_id, node] : nodes_) node_ids.push_back(node_id);
  return node_ids;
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
    for (int index = 0; index < kMaxLookupCount; ++index) {
      const auto thread_id = std::make_shared<std::atomic<pid_t>>();
      const std::function<int()> look_up = [mount_point = kernel_.caller.get_mount_point(),
                                            node_id = node.first, size, thread_id] {
        *thread_id = ::gettid();
        const int result = refresh_size(mount_point, node_id, size);
        *thread_id = 0;
        return result;
      };
      // Its LOOKUP can wait for the lock of the root, whose holder can wait for this file.
      const MonotonicTime deadline = kernel_.loop.now() + kLookupTimeout;
      const std::uint64_t final_count = own_request_count_ + 1;
      const std::function<bool()> is_answered = [&] {
        return own_request_count_ >= final_count || kernel_.loop.now() >= deadline;
      };
      const std::optional<int> result = co_await kernel_.caller.call_until_blocked(look_up, is_answered);
      if (!result) lookups_.push_back({thread_id, std::nullopt});
      if (result != EAGAIN) break;
    }
  }
}

bool KernelFile::is_lowering_size(bool has_locked_tail) {
  const MonotonicTime now = kernel_.loop.now();
  for (Lookup& lookup : lookups_) {
    const bool is_blocked = !has_locked_tail && !is_runnable(*lookup.thread_id);
    lookup.block_time = is_blocked ? std::optional(lookup.block_time.value_or(now)) : std::nullopt;
  }
  std::erase_if(lookups_, [&](const Lookup& lookup) {
    return *lookup.thread_id == 0 || now - lookup.block_time.value_or(now) >= kPageLockTimeout;
  });
  return !lookups_.empty();
}

void KernelFile::set_expiry_time(MonotonicTime expiry_time) {
  expiry_time_ = expiry_time;
  for (const auto& [node_id, node] : nodes_) node.watchdog_entry->expiry_time = expiry_time;
}

void KernelFile::set_size_use(InodeId inode_id, SizeUse use) {
  for (const auto& [node_id, node] : nodes_) {
    node.watchdog_entry->inode_id = inode_id;
    node.watchdog_entry->size_use = use;
  }
}

bool KernelFile::delay_watchdog(MonotonicTime time) {
  bool has_begun = false;
  for (const auto& [node_id, node] : nodes_) {
    node.watchdog_entry->earliest_raise_time =
        std::max(time, node.watchdog_entry->earliest_raise_time.load());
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
