#include "fuse/former_sizes.h"

#include <fmt/format.h>
#include <sys/xattr.h>

#include <algorithm>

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

void FormerSizes::remove_sizes() {
  sizes_.clear();
  replaced_count_ = expiring_count_ = 0;
}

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
  if (!tasks_.empty()) co_await expired_.wait_for(kWaitTimeout);
}

Task<> FormerSizes::run_expiry() {
  locking_thread_id_ = std::make_shared<std::atomic<pid_t>>();
  const NodeOpener::NodeFunction lock_node = [thread_id = locking_thread_id_](const FileDescriptor& node) {
    *thread_id = ::gettid();
    acquire_and_release_lock(node);
    *thread_id = 0;
  };
  while (replaced_count_ != 0) {
    expiring_count_ = replaced_count_;
    const std::vector<NodeId> node_ids = node_ids_;
    const NodeOpener::Options options{.is_only_node = node_ids.size() == 1, .detaches_mount = false};
    bool has_acquired_lock = true;
    for (const NodeId node_id : node_ids) {
      const bool is_called = co_await opener_.call_with_node(node_id, options, lock_node);
      has_acquired_lock &= is_called;
    }
    has_acquired_lock_ = has_acquired_lock;
    co_await kernel_.wait_for_queued_requests(node_ids_);
    while (expiring_count_ != 0) {
      const std::uint64_t size = sizes_.front();
      sizes_.pop_front();
      --expiring_count_;
      --replaced_count_;
      if (handle_expiry_) handle_expiry_(size, has_acquired_lock);
    }
    expired_.notify_all();
  }
}

}  // namespace shoal
