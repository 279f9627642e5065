// Waits for the RELEASE requests of one file's closed handles.
// The kernel queues a RELEASE at the last close, or if read-ahead or writeback still uses the handle, with
// the reply to the last such request (fuse_file_put).
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/runtime/async.h"
#include "mount/kernel/kernel_caller.h"
#include "mount/kernel/request.h"

namespace shoal {

class ReleaseBarrier {
 public:
  explicit ReleaseBarrier(EventLoop& loop) : loop_(loop), request_finished_(loop) {}

  // Call it for each FLUSH. The kernel does not tell whether that is the handle's last.
  void record_close(std::uint64_t handle_id, pid_t thread_id);
  void remove_handle(std::uint64_t handle_id) { closed_handle_ids_.erase(handle_id); }
  // For a READ or WRITE of the page cache. Do not suspend between the result's destruction and the reply.
  // A `handle_id` of 0 delays nothing. `read` is null for a WRITE, and outlives the result.
  [[nodiscard]] auto track_request(std::uint64_t handle_id, Request* read = nullptr,
                                   bool is_read_ahead = false) {
    pending_requests_[++last_request_id_] = {
        .handle_id = handle_id, .read = read, .start_time = loop_.now(), .is_read_ahead = is_read_ahead};
    return absl::Cleanup([this, request_id = last_request_id_] {
      pending_requests_.erase(request_id);
      request_finished_.notify_all();
    });
  }

  // Returns once the mount has read the RELEASE of each handle whose last close has returned.
  // It fails stalled read-ahead for that, and does not wait for other stalled requests.
  Task<> wait_for_releases(KernelCaller& kernel, std::uint64_t node_id);

 private:
  struct PendingRequest {
    std::uint64_t handle_id = 0;
    Request* read = nullptr;
    MonotonicTime start_time;
    bool is_read_ahead = false;                             // False if that is unknown.
    std::optional<Duration> first_cpu_time = std::nullopt;  // Of the thread of `read`, at the first poll.
  };

  // True if the thread of the unanswered `request.read` is known not to wait for it.
  static bool has_thread_continued(PendingRequest& request);

  // Fails stalled read-ahead. Returns true if a request up to `max_request_id` must still be awaited.
  bool poll_requests(std::uint64_t max_request_id);

  EventLoop& loop_;
  absl::flat_hash_set<std::uint64_t> closed_handle_ids_;
  std::uint64_t last_request_id_ = 0;
  absl::btree_map<std::uint64_t, PendingRequest> pending_requests_;  // By request id.
  Notifier request_finished_;
};

}  // namespace shoal
