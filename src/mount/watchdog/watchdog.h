// A child process that acts for the mount's process when that cannot.
//
// The kernel answers sendfile, splice, copy_file_range and page faults from its own pages and size. When a
// file's watch expires, because the mount is cut off or stopped, the watchdog removes the pages and raises
// the size to kUnknownFileSize. Those calls then send a request, and wait for the mount. When the mount's
// process ends, the watchdog fails the remaining requests, for which threads of a KernelCaller may be
// waiting. Otherwise that process could never exit, and every call on the mount would hang.
// The mount serves only while it has a watchdog, and replaces one that has ended.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "base/common/result.h"
#include "base/common/units.h"
#include "base/runtime/file_descriptor.h"
#include "base/runtime/task.h"
#include "protocol/placement.h"

namespace shoal {

constexpr std::uint64_t kUnknownFileSize = 2 * kMaxFileSize;
// This long after a watch's expiry, the watchdog begins the costly steps that must precede the size's expiry.
constexpr Duration kPreparationDelay = 150ms;

// What the handles of a file need the kernel's size for.
struct alignas(4) SizeUse {
  bool has_readers = false;    // Otherwise the size is not raised.
  bool has_appenders = false;  // They should wait instead of failing; see append_blocker.h.
  bool has_writers = false;    // Any of them can begin to append without a request.
  // A locked page can then be valid, and other clients change the file only after fencing this mount.
  bool has_writable_lease = false;
};

// One open node, in memory that both processes share.
struct WatchdogEntry {
  enum class SizeState : std::uint8_t { kCurrent, kExpired, kRaising, kRaised };

  std::atomic<std::uint64_t> node_id;  // 0 if the entry is unused.
  // Of the watch. Nothing else delays the watchdog. It reads this after it has set kRaising, and the mount
  // reads size_state after it has set this.
  std::atomic<MonotonicTime> expiry_time;
  std::atomic<SizeState> size_state;
  // The watchdog queues a marker when the size expires. The requests before it began with a current size.
  std::atomic<bool> is_marker_queued;
  // An AppendBlocker has held or awaited the inode's lock since before the last expiry of the size.
  std::atomic<bool> has_blocked_appends;
  std::atomic<InodeId> inode_id;
  std::atomic<pid_t> writer_thread_id;  // The last thread that has opened the file for writing.
  std::atomic<SizeUse> size_use;
  std::atomic<std::uint64_t> file_size;
  // No page outside [cached_begin, cached_end) is valid.
  std::atomic<std::uint64_t> cached_begin;
  std::atomic<std::uint64_t> cached_end;
};

class EpollEventLoop;
struct SharedRequests;

class Watchdog {
 public:
  // The executable runs run_process if this is its argv[0].
  static constexpr std::string_view kProcessName = "fuse-watchdog";
  static int run_process();

  Watchdog() = default;
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  // Destroy it before the KernelCaller, and after every entry.
  ~Watchdog();

  // `device` is the descriptor from which the mount reads requests.
  Status start_process(int device, dev_t file_system_device);
  // Replaces the process whenever it ends. Returns only if that fails, and the mount must then end.
  Task<Status> supervise_process(EpollEventLoop& loop);
  // Lets the watchdog act as if the mount had ended, and returns once it has removed the pages of every
  // entry. Call it after the last reply.
  Task<> remove_all_pages(EpollEventLoop& loop);
  [[nodiscard]] SharedRequests& get_shared_requests() const;
  // If millions of files are open, the watchdog does not see the entry.
  std::shared_ptr<WatchdogEntry> add_entry(std::uint64_t node_id);
  // Returns MonotonicTime::max() if the node has no entry.
  [[nodiscard]] MonotonicTime get_expiry_time(std::uint64_t node_id) const;
  // Call it when the mount stops reading requests. Descriptors can outlive the mount's handles from then on.
  void keep_entries() { keeps_entries_ = true; }
  // Call it for each FUSE_NOTIFY_REPLY.
  void record_marker(std::uint64_t request_id);

  struct SharedMemory;

 private:
  Status spawn_process();
  Task<> wait_for_process_end(EpollEventLoop& loop);
  void wake_process() const;

  SharedMemory* memory_ = nullptr;
  std::vector<WatchdogEntry*> free_entries_;
  std::map<std::uint64_t, WatchdogEntry*> newest_entries_;  // By node id.
  bool keeps_entries_ = false;
  int device_ = -1;
  pid_t process_id_ = 0;
  FileDescriptor memory_file_;
  FileDescriptor
      socket_;  // A byte wakes the watchdog. Closing tells either process that the other has ended.
};

}  // namespace shoal
