#include "mount/page_cache/append_turn.h"

#include <fmt/format.h>
#include <sys/xattr.h>

#include <cerrno>

namespace shoal {
namespace {

// Another handle's call can keep the lock for any time.
constexpr Duration kOwnThreadTimeout = 250ms;

// For a name in "system.", the kernel checks no permission. The mount removes nothing.
bool send_request_under_lock(const FileDescriptor& node) {
  return ::removexattr(fmt::format("/proc/thread-self/fd/{}", node.get()).c_str(), "system.append_turn") !=
             0 &&
         errno == ENODATA;
}

}  // namespace

void AppendTurn::prepare_append(const std::shared_ptr<OpenFile>& file, const KernelWrite& write,
                                bool may_continue) {
  if (holder_.lock() != file || std::pair(write.thread_id, write.offset) != continuation_) end_turn();
  if (!may_continue) return;
  holder_ = file;
  continuation_ = {write.thread_id, write.arrival.end};
  file->start_append_turn();
  if (tasks_.empty()) tasks_.spawn(wait_for_end_of_call());
}

void AppendTurn::end_turn() {
  if (const std::shared_ptr<OpenFile> file = std::exchange(holder_, {}).lock()) file->end_append_turn();
}

Task<> AppendTurn::wait_for_own_thread() {
  if (!tasks_.empty()) co_await lock_acquired_.wait_for(kOwnThreadTimeout);
}

Task<> AppendTurn::wait_for_end_of_call() {
  const NodeOpener::NodeFunction send_request = send_request_under_lock;
  for (bool is_reachable = true; is_reachable && !holder_.expired();)
    is_reachable = co_await opener_.call_with_node(send_request, /*detaches_mount=*/false);
  lock_acquired_.notify_all();
}

}  // namespace shoal
