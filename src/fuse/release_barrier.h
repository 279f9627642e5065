// Waits for the RELEASE requests of one file's closed handles.
// The kernel queues a RELEASE at the last close, or if read-ahead or writeback still uses the handle, with
// the reply to the last such request (fuse_file_put).
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "fuse/kernel_caller.h"
#include "runtime/async.h"

namespace shoal {

class ReleaseBarrier {
 public:
  explicit ReleaseBarrier(EventLoop& loop) : request_finished_(loop) {}

  // Call it for each FLUSH. The kernel does not tell whether that is the handle's last.
  void record_close(std::uint64_t handle_id) { closed_handle_ids_.insert(handle_id); }
  void remove_handle(std::uint64_t handle_id) { closed_handle_ids_.erase(handle_id); }
  // For a READ or WRITE of the page cache. Do not suspend between the result's destruction and the reply.
  // A `handle_id` of 0 delays nothing.
  [[nodiscard]] auto track_request(std::uint64_t handle_id) {
    pending_handle_ids_[++last_request_id_] = handle_id;
    return absl::Cleanup([this, request_id = last_request_id_] {
      pending_handle_ids_.erase(request_id);
      request_finished_.notify_all();
    });
  }

  // Returns once the mount has read the RELEASE of each handle whose last close has returned.
  Task<> wait_for_releases(KernelCaller& kernel, std::uint64_t node_id);

 private:
  absl::flat_hash_set<std::uint64_t> closed_handle_ids_;
  std::uint64_t last_request_id_ = 0;
  absl::btree_map<std::uint64_t, std::uint64_t> pending_handle_ids_;  // By request id.
  Notifier request_finished_;
};

}  // namespace shoal
