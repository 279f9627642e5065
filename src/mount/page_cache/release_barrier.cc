#include "mount/page_cache/release_barrier.h"

#include <cerrno>

#include "mount/procfs/thread_activity.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

constexpr Duration kReadAheadTimeout = 1s;
// It outlasts a failover. The handle of an older request may still be open, so its locks count as held.
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kPollInterval = 100ms;

}  // namespace

void ReleaseBarrier::record_close(std::uint64_t handle_id, pid_t thread_id) {
  closed_handle_ids_.insert(handle_id);
  // Every thread outside the mount's PID namespace has id 0.
  if (thread_id == 0) return;
  // A thread that closes a file waits for none of its READs.
  for (auto& [request_id, request] : pending_requests_)
    request.is_read_ahead |= request.read != nullptr && request.read->get_thread_id() == thread_id;
}

bool ReleaseBarrier::has_thread_continued(PendingRequest& request) {
  const pid_t thread_id = request.read->get_thread_id();
  if (is_idle_outside_fuse(thread_id)) return true;
  const std::optional<Duration> cpu_time = read_cpu_time(thread_id);
  if (!cpu_time) return false;
  if (!request.first_cpu_time) request.first_cpu_time = cpu_time;
  return *cpu_time - *request.first_cpu_time >= kMaxCpuTimeBeforeSleep;
}

bool ReleaseBarrier::poll_requests(std::uint64_t max_request_id) {
  bool is_waiting = false;
  for (auto& [request_id, request] : pending_requests_) {
    if (request_id > max_request_id) break;
    if (!closed_handle_ids_.contains(request.handle_id)) continue;
    const Duration age = loop_.now() - request.start_time;
    if (request.read != nullptr) {
      // No caller sees this error: the kernel sends another READ if it needs such a page.
      if (age >= kReadAheadTimeout && (request.is_read_ahead || has_thread_continued(request)))
        request.read->send_reply(fuse_reply_err, EIO);
      if (request.read->is_answered()) continue;
      // Such a thread soon either sleeps or has used enough CPU time.
      is_waiting |= is_runnable(request.read->get_thread_id());
    }
    is_waiting |= age < kRequestTimeout;
  }
  return is_waiting;
}

Task<> ReleaseBarrier::wait_for_releases(KernelCaller& kernel, std::uint64_t node_id) {
  co_await kernel.wait_for_queued_requests(node_id);
  if (closed_handle_ids_.empty()) co_return;
  // The handle of a later request was still open.
  const std::uint64_t max_request_id = last_request_id_;
  while (poll_requests(max_request_id)) co_await request_finished_.wait_for(kPollInterval);
  co_await kernel.wait_for_queued_requests(node_id);
}

}  // namespace shoal
