// Fails a call at the file position that would repeat the range of an io_uring call
// (journal/bug-io-uring-file-position.md).
//
// Recent kernels do not advance the position after an asynchronous call on a direct handle. The request
// equals one with an explicit offset, so the guard looks for the call's entry in the process's submission
// queues. No call fails unless a queue has an entry with offset -1. A queue in the program's own memory has
// no known address, so it is not searched.
#pragma once

#include "mount/kernel/kernel_caller.h"
#include "protocol/placement.h"

namespace shoal {

struct DirectTransfer {
  pid_t thread_id = 0;
  InodeId inode_id = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  bool is_write = false;
  bool extends_file = false;  // Some kernels advance the position after such a write.
};

// False if the kernel has that defect, and the mount may not trace the thread.
bool can_guard_file_position(const KernelCaller& kernel, pid_t thread_id);

// One handle needs a guard for its reads, and one for its writes.
class FilePositionGuard {
 public:
  // Suspends only if `transfer` starts within the latest consecutive transfers, or where the last call of
  // `opposite` did, which is the guard of the handle's other direction. Fails with kIo.
  Task<Status> check_transfer(EventLoop& loop, KernelCaller& kernel, DirectTransfer transfer,
                              FilePositionGuard& opposite);

 private:
  // The bounds are those of the offset at which the call began.
  struct LastCall {
    std::uint64_t min_offset = 0;
    std::uint64_t max_offset = 0;
    bool may_be_asynchronous = false;
    bool extends_file = false;

    [[nodiscard]] bool may_have_kept_position(std::uint64_t offset) const {
      return may_be_asynchronous && min_offset <= offset && offset <= max_offset;
    }
  };

  // `is_opposite` says that `transfer` has the other direction than the calls that this guard records.
  Task<bool> is_at_outdated_position(EventLoop& loop, KernelCaller& kernel, DirectTransfer transfer,
                                     bool is_opposite);

  std::uint64_t begin_ = 0;
  std::uint64_t end_ = 0;
  LastCall last_call_;
  // Set once a synchronous call has caused a search of the queues, which costs more than many inspections.
  bool inspects_each_transfer_ = false;
  bool has_failed_ = false;  // Every later transfer is then checked.
};

}  // namespace shoal
