// The connection to the kernel. It reads /dev/fuse on the event loop's thread, and operations reply when
// they finish, so any number of requests are in progress at once.
// Lifetime: destroy the FileSystem first, because its unfinished operations reply when they are cancelled.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/runtime/epoll_event_loop.h"
#include "base/runtime/machine_load.h"
#include "mount/file_system.h"
#include "mount/kernel/libfuse.h"
#include "mount/kernel/reply_queue.h"
#include "mount/kernel/request_timer.h"
#include "mount/mount_options.h"
#include "mount/procfs/thread_inspector.h"
#include "mount/watchdog/shared_requests.h"
#include "mount/watchdog/size_reply_guard.h"

namespace shoal {

class KernelSession {
 public:
  KernelSession(EpollEventLoop& loop, KernelCaller& kernel, Watchdog& watchdog)
      : loop_(loop), kernel_(kernel), watchdog_(watchdog), initialized_(loop), ended_(loop) {}
  KernelSession(const KernelSession&) = delete;
  KernelSession& operator=(const KernelSession&) = delete;
  // Unmounts, if the file system is still mounted.
  ~KernelSession();

  // Returns once the kernel's INIT request is answered.
  Task<Status> mount_file_system(FileSystem& file_system, const MountOptions& options);
  // Returns after an unmount or stop_reading(). Call it once.
  Future<bool> wait_until_ended() { return ended_.get_future(); }
  void stop_reading();
  // Call it after stop_reading(). Every further request fails, as it does once the process has exited.
  void refuse_requests();
  // Aborts the connection first, because the unmount of a fuseblk would wait for the watchdog's reply to
  // DESTROY.
  void force_unmount();
  // Requests are timed only if this is called. `timer` outlives the session.
  void set_request_timer(RequestTimer& timer) { timer_ = &timer; }

  // For libfuse's callbacks.
  [[nodiscard]] FileSystem& get_file_system() const { return *file_system_; }
  [[nodiscard]] const RequestFlags& get_request_flags() const { return request_flags_; }
  void configure_connection(fuse_conn_info& connection);

 private:
  // A request whose reply is not simply written.
  struct PendingRequest {
    pid_t thread_id = 0;
    bool is_direct_read = false;
    bool may_queue_reply = false;
  };

  // `options` are those of mount.fuse3(8).
  Status mount_session(const std::filesystem::path& mount_point, const std::vector<std::string>& options);
  // Leaves no session after a failure.
  Status mount_block_session(const MountOptions& options, const FuseFeatures& features);
  // Uses the type fuseblk if only that receives SYNCFS, and otherwise the type fuse.
  Status mount_preferred_type(const MountOptions& options);
  void read_requests();
  void handle_request();
  // Call it when no request is queued.
  void poll_for_lone_caller();
  ssize_t write_reply(std::span<iovec> parts);

  EpollEventLoop& loop_;
  KernelCaller& kernel_;
  Watchdog& watchdog_;
  FileSystem* file_system_ = nullptr;
  RequestTimer* timer_ = nullptr;
  fuse_session* session_ = nullptr;
  bool receives_syncfs_ = false;
  bool refuses_requests_ = false;
  fuse_buf buffer_ = {};
  RequestFlags request_flags_;  // Of the request in `buffer_`.
  std::unique_ptr<DescriptorWatch> watch_;
  std::optional<RequestReader> request_reader_;
  std::optional<SizeReplyGuard> size_reply_guard_;
  std::optional<ReplyQueue> reply_queue_;
  ThreadInspector thread_inspector_;
  Timer batch_timer_{loop_};
  pid_t last_thread_id_ = 0;
  std::uint32_t lone_request_count_ = 0;  // The latest synchronous requests, which that thread has sent.
  std::uint64_t last_reply_id_ = 0;
  MonotonicTime poll_deadline_;
  MachineLoad machine_load_;
  Timer poll_timer_{loop_};
  absl::flat_hash_map<std::uint64_t, PendingRequest> pending_requests_;
  // Flags that libfuse 3.14 cannot negotiate. They are added to the next reply, which is the one to INIT.
  std::uint64_t extra_init_flags_ = 0;
  Promise<Status> initialized_;
  Promise<bool> ended_;
};

}  // namespace shoal
