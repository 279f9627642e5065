// Makes the calls into the kernel that can wait for a reply of this mount, and would deadlock its event loop.
// One that is blocked delays no other, unless no more threads can start.
//
// A blocked thread cannot be killed. It therefore keeps no descriptor of the process open except a clone of
// the FUSE device, and `function` must use no descriptor that it has not opened. See also
// mount/watchdog/watchdog.h. Lifetime: destroy it after the KernelSession, whose end releases the blocked
// threads.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <tuple>
#include <vector>

#include "base/common/result.h"
#include "base/runtime/file_descriptor.h"
#include "base/runtime/future.h"
#include "base/runtime/semaphore.h"
#include "base/runtime/worker_pool.h"
#include "mount/kernel/init_flags.h"
#include "mount/kernel/kernel_thread_pool.h"
#include "mount/procfs/mount_point.h"

namespace shoal {

class KernelCaller {
 public:
  struct ByteRange {
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
  };

  explicit KernelCaller(EpollEventLoop& loop);

  // Call it first. `descriptor` is a FUSE device of the mount. The watchdog passes no `mount_point`.
  Status attach_device(int descriptor, std::filesystem::path mount_point);
  void set_held_directory_path(const std::filesystem::path& path) { mount_point_.held_directory_path = path; }
  void set_root_inode_number(ino_t number) { mount_point_.root_inode_number = number; }
  void set_features(const FuseFeatures& features) { features_ = features; }
  // Older kernels write back a copy of a page, and its invalidation does not wait for that.
  [[nodiscard]] bool waits_for_writeback() const { return features_.protocol_minor >= 45; }
  // True if the kernel writes back a copy of a page, and has no timeout for requests: before Linux 6.15.
  [[nodiscard]] bool permits_unanswered_writeback() const { return features_.protocol_minor <= 42; }
  // See file_position_guard.h. Linux 6.12 has protocol 7.41.
  [[nodiscard]] bool advances_file_position() const { return features_.protocol_minor <= 41; }
  // Older kernels unhash a dentry, and detach its mounts, if its revalidation gives EACCES. Linux 7.3 has
  // protocol 7.46.
  [[nodiscard]] bool keeps_refused_dentry() const { return features_.protocol_minor >= 46; }
  // Before Linux 6.6, which has protocol 7.39, statx with an empty mask sends a GETATTR for its target.
  [[nodiscard]] bool skips_empty_statx() const { return features_.protocol_minor >= 39; }
  // Without the flag, the kernel ignores FUSE_EXPIRE_ONLY, and would detach the mounts below the dentry.
  // Protocol 7.38 can have the flag, but cached dentries are untested there.
  [[nodiscard]] bool can_expire_entries() const {
    return features_.has_flag(FUSE_HAS_EXPIRE_ONLY) && features_.protocol_minor >= 39;
  }
  // Linux 6.18 has protocol 7.45.
  [[nodiscard]] bool can_prune_nodes() const { return features_.protocol_minor >= 45; }
  // False once the connection is aborted, or the mount has stopped reading requests.
  [[nodiscard]] bool is_connected() const;
  [[nodiscard]] int get_device() const { return device_.get(); }
  [[nodiscard]] const MountPoint& get_mount_point() const { return mount_point_; }
  [[nodiscard]] bool has_running_calls() const { return running_count_ != 0; }
  [[nodiscard]] std::size_t get_running_call_count() const { return running_count_; }
  [[nodiscard]] bool is_stalled(Duration timeout) const { return threads_.is_stalled(timeout); }
  [[nodiscard]] static bool is_own_thread(pid_t thread_id);
  // The expiry of many watches must not start the threads of all their shrinks at once; see
  // kernel_size_updater.h.
  Semaphore& get_shrink_permits() { return shrink_permits_; }
  // Limits the shrinks after an expiry for which no call waits, so that the others find a free permit.
  Semaphore& get_background_shrink_permits() { return background_shrink_permits_; }
  // For blocking work that needs the descriptors of the process.
  WorkerPool& get_thread_pool() { return reply_threads_; }

  // `function` must own its data, because it continues if the task is cancelled.
  Task<int> call(std::function<int()> function);
  // As call, for a `function` that can wait for the node's pages or for an inode's lock.
  Task<int> call_for_node(std::uint64_t node_id, std::function<int()> function);
  // True if such a call only needs CPU time to continue. A timeout that breaks deadlocks must not count that
  // time.
  [[nodiscard]] bool has_runnable_call(std::uint64_t node_id) const;
  // As call, but is_own_thread is false for the thread, so its requests get the answers of any caller.
  Task<int> call_as_application(std::function<int()> function);
  // As call, for a `function` that sends no request and changes no state of its thread, which is then reused.
  Task<int> call_on_shared_thread(std::function<int()> function);
  // Also returns, with no value, if the thread sleeps while `has_taken_effect` returns true.
  Task<std::optional<int>> call_until_blocked(std::function<int()> function,
                                              std::function<bool()> has_taken_effect);

  // Returns true if `directory_id` has a dentry for `name`, and the directory's exclusive lock was taken
  // after this call began. It needs no path or permission, and keeps the dentry.
  Task<bool> lock_entry(std::uint64_t directory_id, std::string name);
  // Ends the dentry's timeout under the directory's lock. Returns an errno, which is ENOENT if the kernel has
  // no such dentry. Requires can_expire_entries.
  Task<int> expire_entry(std::uint64_t directory_id, std::string name);
  // Removes the dentry from the tree, and detaches the mounts below it. Waits for the directory's lock.
  Task<> unhash_entry(std::uint64_t directory_id, std::string name);
  // Evicts the unreferenced dentries of the nodes, in order. Returns true if the kernel then has no inode for
  // the last one. Requires can_prune_nodes.
  Task<bool> prune_nodes(std::vector<std::uint64_t> node_ids);
  // Makes the kernel forget the node's attributes and ACLs, and discard the replies in flight. Never blocks.
  void invalidate_attributes(std::uint64_t node_id) const {
    std::ignore = try_invalidate_attributes(node_id);
  }
  // Returns false if the kernel refuses, as it can once the connection is aborted.
  [[nodiscard]] bool try_invalidate_attributes(std::uint64_t node_id) const;
  // The same, for the next reply only. It can overtake queued replies, as it can callers that resume late.
  void prevent_reply_caching(std::uint64_t node_id) const;
  // As invalidate_attributes, but also unmaps, writes back and removes the pages in `ranges`.
  // It starts no further range after a request of `stop_token`.
  Task<> invalidate_pages(std::uint64_t node_id, std::vector<ByteRange> ranges,
                          std::stop_token stop_token = {});
  // Returns false if the invalidation waits, as for a locked page. It then continues.
  Task<bool> try_invalidate_pages(std::uint64_t node_id, std::vector<ByteRange> ranges);
  // Raises the size that the kernel has for a file, and changes no page.
  Task<> raise_size(std::uint64_t node_id, std::uint64_t size);
  // These handle whole files in order on one thread, and stop at the first that waits. They return the number
  // of files before that one.
  Task<std::size_t> try_invalidate_files(std::vector<std::uint64_t> node_ids);
  Task<std::size_t> try_raise_sizes(std::vector<std::uint64_t> node_ids, std::uint64_t size);

  // Returns the content of the valid pages at the start of `range`, without locking them.
  Task<std::string> retrieve_content(std::uint64_t node_id, ByteRange range);
  // Returns once the mount has read the requests that the kernel has queued.
  // It returns at once if the kernel has no such regular file.
  Task<> wait_for_queued_requests(std::uint64_t file_node_id);
  // Adds a FUSE_NOTIFY_REPLY with the id `marker_id` to the kernel's queue. Returns false on failure.
  [[nodiscard]] bool queue_marker(std::uint64_t file_node_id, std::uint64_t marker_id) const;
  // Takes a FUSE_NOTIFY_REPLY.
  void handle_retrieved_content(std::string_view request);
  // Call it when the mount stops reading requests.
  void cancel_retrievals();

 private:
  using Dependency = KernelThreadPool::Dependency;

  struct NodeCall {
    std::string thread_directory;  // The store to `is_running` publishes it.
    std::atomic<bool> is_running;
  };

  [[nodiscard]] Dependency get_notification_dependency(std::uint64_t node_id) const;
  Task<int> run_job(std::function<int()> function, bool ends_thread, Dependency dependency = {},
                    Callback on_start = nullptr);
  Task<std::optional<int>> run_until_blocked(std::function<int()> function,
                                             std::function<bool()> has_taken_effect, bool ends_thread,
                                             Dependency dependency = {});
  Task<std::optional<int>> notify_until_blocked(std::uint64_t node_id, std::function<int()> notify);
  Task<std::size_t> notify_nodes_until_blocked(std::vector<std::uint64_t> node_ids,
                                               std::function<int(std::uint64_t)> notify);

  EpollEventLoop& loop_;
  FileDescriptor device_;
  MountPoint mount_point_;
  std::size_t running_count_ = 0;
  FuseFeatures features_;
  bool is_detached_ = false;
  std::uint64_t last_retrieval_id_ = 0;
  std::map<std::uint64_t, Promise<std::string>> retrievals_;
  std::multimap<std::uint64_t, std::shared_ptr<NodeCall>> node_calls_;
  Semaphore shrink_permits_;
  Semaphore background_shrink_permits_;
  WorkerPool reply_threads_;
  KernelThreadPool threads_;
};

}  // namespace shoal
