#include "fuse/former_sizes.h"

#include <fmt/format.h>
#include <sys/xattr.h>

#include <algorithm>

#include "fuse/node_paths.h"
#include "fuse/thread_status.h"
#include "posix/acl.h"

namespace shoal {
namespace {

constexpr Duration kPollInterval = 500us;
// The own thread's LOOKUP can wait for the lock of the root, whose holder can wait for this file.
constexpr Duration kWaitTimeout = 250ms;

// Blocks. The kernel refuses a regular file's default ACL under the inode's lock, with no request or event.
void acquire_and_release_lock(const FileDescriptor& file) {
  const std::string acl = encode_acl({{.tag = ACL_USER_OBJ}, {.tag = ACL_GROUP_OBJ}, {.tag = ACL_OTHER}});
  ::setxattr(fmt::format("/proc/thread-self/fd/{}", file.get()).c_str(), "system.posix_acl_default",
             acl.data(), acl.size(), 0);
}

}  // namespace

bool FormerSizes::contains(std::uint64_t size) const {
  return std::ranges::find(sizes_, size) != sizes_.end();
}

bool FormerSizes::is_waiting_for_lock() const {
  const pid_t thread_id = *locking_thread_id_;
  return thread_id != 0 && !is_runnable(thread_id) && *locking_thread_id_ == thread_id;
}

bool FormerSizes::start_expiry(std::vector<NodeId> node_ids) {
  if (replaced_count_ == sizes_.size()) return false;
  replaced_count_ = sizes_.size();
  node_ids_ = std::move(node_ids);
  if (tasks_.empty()) tasks_.spawn(run_expiry());
  return true;
}

Task<> FormerSizes::wait_for_expiry() {
  const MonotonicTime deadline = loop_.now() + kWaitTimeout;
  while (replaced_count_ != 0 && !is_waiting_for_lock() && loop_.now() < deadline)
    co_await expired_.wait_for(kPollInterval);
}

Task<> FormerSizes::wait_until_idle() {
  if (replaced_count_ != 0) co_await expired_.wait_for(kWaitTimeout);
}

Task<> FormerSizes::run_expiry() {
  locking_thread_id_ = std::make_shared<std::atomic<pid_t>>();
  while (replaced_count_ != 0) {
    const std::size_t count = replaced_count_;
    // A descriptor of the inode identifies the node only if there is one.
    const auto inode_id = node_ids_.size() == 1 ? std::optional(inode_id_) : std::nullopt;
    const std::function<int()> lock_nodes = [mount_point = kernel_.get_mount_point(), node_ids = node_ids_,
                                             inode_id, thread_id = locking_thread_id_] {
      const FileDescriptor root = open_mount_root(mount_point);
      int failure_count = 0;
      for (const NodeId node_id : node_ids) {
        FileDescriptor file = open_name(root, make_private_name(node_id));
        if (!file) file = open_private_name(mount_point, node_id, inode_id);
        *thread_id = ::gettid();
        if (file) acquire_and_release_lock(file);
        *thread_id = 0;
        if (!file) ++failure_count;
      }
      return failure_count;
    };
    const int failure_count = co_await kernel_.call(lock_nodes);
    has_acquired_lock_ = failure_count == 0;
    co_await kernel_.wait_for_queued_requests(node_ids_);
    sizes_.erase(sizes_.begin(), sizes_.begin() + static_cast<std::ptrdiff_t>(count));
    replaced_count_ -= count;
    expired_.notify_all();
  }
}

}  // namespace shoal
