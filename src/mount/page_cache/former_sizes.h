// Sizes of a file that stay relevant until the call that holds the inode's lock has returned.
//
// For example, an append takes its offset under that lock, and holds the lock until it has queued the WRITE.
// A size expires once an own thread has acquired the lock, and the mount has read the queued requests.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "mount/kernel/node_opener.h"

namespace shoal {

// Blocks. The kernel refuses a regular file's default ACL under the inode's lock, with no request or event.
// Returns false if it fails before that, as on a read-only mount.
bool acquire_and_release_lock(const FileDescriptor& file);

class FormerSizes {
 public:
  // `has_acquired_lock` is false if no writable path led to the inode.
  using ExpiryHandler = std::function<void(std::uint64_t size, bool has_acquired_lock)>;

  FormerSizes(EventLoop& loop, KernelCaller& kernel, NodeOpener& opener,
              ExpiryHandler handle_expiry = nullptr)
      : loop_(loop),
        kernel_(kernel),
        opener_(opener),
        handle_expiry_(std::move(handle_expiry)),
        expired_(loop) {}

  // Call it before the kernel's size changes.
  void add_size(std::uint64_t size) { sizes_.push_back(size); }
  // Removes every size without its expiry.
  void remove_sizes();
  [[nodiscard]] bool contains(std::uint64_t size) const;
  [[nodiscard]] const std::deque<std::uint64_t>& get_sizes() const { return sizes_; }
  // Call it once the kernel has the new size. Returns false if no size has been added since the last call.
  bool start_expiry();
  // Returns when those sizes have expired, or when another thread turns out to hold the lock, because that
  // thread may be waiting for the caller.
  Task<> wait_for_expiry();
  // Waits for a limited time until no own thread keeps the mount busy.
  Task<> wait_until_idle();
  // False if the last expiry found no writable path to the inode, and so did not acquire its lock.
  [[nodiscard]] bool has_acquired_lock() const { return has_acquired_lock_; }

 private:
  Task<> run_expiry();
  [[nodiscard]] bool is_waiting_for_lock() const;

  EventLoop& loop_;
  KernelCaller& kernel_;
  NodeOpener& opener_;
  ExpiryHandler handle_expiry_;
  std::deque<std::uint64_t> sizes_;
  std::size_t replaced_count_ = 0;  // Of the first sizes, which the kernel is known not to have any more.
  std::size_t expiring_count_ = 0;  // Of those, the ones that the running acquisition of the lock covers.
  std::shared_ptr<std::atomic<pid_t>> locking_thread_id_;  // 0 unless it is acquiring the lock.
  bool has_acquired_lock_ = false;
  Notifier expired_;
  TaskScope tasks_;
};

}  // namespace shoal
