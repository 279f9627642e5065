#include "mount/page_cache/former_sizes.h"

#include <fmt/format.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>

#include "mount/procfs/thread_status.h"
#include "posix/acl.h"

namespace shoal {
namespace {

constexpr Duration kPollInterval = 500us;
// The own thread's LOOKUP can wait for the lock of the root, whose holder can wait for this file.
constexpr Duration kWaitTimeout = 250ms;

}  // namespace

bool acquire_and_release_lock(const FileDescriptor& file) {
  const std::string acl = encode_acl({{.tag = ACL_USER_OBJ}, {.tag = ACL_GROUP_OBJ}, {.tag = ACL_OTHER}});
  const int result = ::setxattr(fmt::format("/proc/thread-self/fd/{}", file.get()).c_str(),
                                "system.posix_acl_default", acl.data(), acl.size(), 0);
  return result != 0 && (errno == EACCES || errno == EPERM);
}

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

bool FormerSizes::start_expiry() {
  if (replaced_count_ == sizes_.size()) return false;
  replaced_count_ = sizes_.size();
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
    const bool is_acquired = acquire_and_release_lock(node);
    *thread_id = 0;
    return is_acquired;
  };
  while (replaced_count_ != 0) {
    expiring_count_ = replaced_count_;
    has_acquired_lock_ = co_await opener_.call_with_node(lock_node, /*detaches_mount=*/false);
    co_await kernel_.wait_for_queued_requests(opener_.get_node_id());
    while (expiring_count_ != 0) {
      const std::uint64_t size = sizes_.front();
      sizes_.pop_front();
      --expiring_count_;
      --replaced_count_;
      if (handle_expiry_) handle_expiry_(size, has_acquired_lock_);
    }
    expired_.notify_all();
  }
}

}  // namespace shoal
