#include "fuse/release_barrier.h"

#include <algorithm>

namespace shoal {

Task<> ReleaseBarrier::wait_for_releases(KernelCaller& kernel, std::uint64_t node_id) {
  co_await kernel.wait_for_queued_requests(node_id);
  if (closed_handle_ids_.empty()) co_return;
  // The handle of a later request was still open.
  const std::uint64_t max_request_id = last_request_id_;
  const auto may_delay_release = [this](const auto& request) {
    return closed_handle_ids_.contains(request.second);
  };
  while (std::any_of(pending_handle_ids_.begin(), pending_handle_ids_.upper_bound(max_request_id),
                     may_delay_release))
    co_await request_finished_.wait();
  co_await kernel.wait_for_queued_requests(node_id);
}

}  // namespace shoal
