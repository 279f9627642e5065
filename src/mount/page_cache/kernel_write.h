// One WRITE request of a system call.
#pragma once

#include "base/common/bytes.h"
#include "base/runtime/event_loop.h"
#include "mount/page_cache/kernel_size.h"

namespace shoal {

// What the mount knew of the kernel's size when a WRITE arrived.
struct WriteArrival {
  std::uint64_t sequence = 0;
  KernelSize::Sequence size_sequence = 0;
  std::uint64_t offset = 0;
  std::uint64_t end = 0;
  // The offset is a size that the kernel may have had, or continues such a write. Otherwise it is no append.
  bool may_append = false;
  // The caller holds the inode's lock until the reply, and after a success raises the kernel's size to `end`.
  bool extends_kernel_size = false;
  bool precedes_expiry = false;        // It was queued before the watchdog expired the size.
  bool follows_failed_shrink = false;  // `offset` may be a size from before a truncation that has returned.
};

struct KernelWrite {
  WriteArrival arrival;
  pid_t thread_id = 0;
  std::uint64_t offset = 0;  // For an append, the size that the kernel had.
  Bytes content;
  bool is_append = false;
  bool is_ambiguous = false;      // It may be an append. It fails with kBusy if that would make a difference.
  bool is_in_page_cache = false;  // The kernel has copied the content to its pages.
  bool is_synchronous = false;    // O_SYNC or O_DSYNC, also for one call.
  bool may_buffer = false;
  MonotonicTime call_start_time;
};

}  // namespace shoal
