// The sizes that the kernel no longer has for a file, but that an append may still send as its offset.
//
// The kernel takes that offset under the inode's lock, and holds the lock until it has queued the WRITE. So a
// size expires once an own thread has acquired the lock, and the mount has read the queued requests.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "fuse/kernel_caller.h"
#include "fuse/node_table.h"
#include "runtime/async.h"

namespace shoal {

class FormerSizes {
 public:
  FormerSizes(EventLoop& loop, KernelCaller& kernel) : loop_(loop), kernel_(kernel), expired_(loop) {}

  // Call it before the kernel's size changes.
  void add_size(std::uint64_t size) { sizes_.push_back(size); }
  [[nodiscard]] bool contains(std::uint64_t size) const;
  // Call it once the nodes have the new size. Returns when the added sizes have expired, or when another
  // thread turns out to hold the lock, because that thread may be waiting for the caller.
  Task<> expire_sizes(std::vector<NodeId> node_ids);
  // Waits for a limited time until no own thread keeps the mount busy.
  Task<> wait_until_idle();

 private:
  Task<> run_expiry();
  [[nodiscard]] bool is_waiting_for_lock() const;

  EventLoop& loop_;
  KernelCaller& kernel_;
  std::deque<std::uint64_t> sizes_;
  std::size_t replaced_count_ = 0;  // Of the first sizes, which the kernel is known not to have any more.
  std::vector<NodeId> node_ids_;
  std::shared_ptr<std::atomic<pid_t>> locking_thread_id_;  // 0 unless it is acquiring the lock.
  Notifier expired_;
  TaskScope tasks_;
};

}  // namespace shoal
