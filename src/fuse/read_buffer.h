// Checks the destination of a direct READ. The kernel pins those pages without locking them. If they belong
// to a shared mapping of this mount, an invalidation can remove them, and the reply's content is then lost.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

#include "fuse/system_call.h"
#include "layout/page_ranges.h"

namespace shoal {

// The requests for writable pages that have arrived during a direct READ.
struct ConcurrentPageRequests {
  // By inode number. The kernel fills only missing pages, so it has removed any of these that the READ
  // pinned.
  std::map<std::uint64_t, PageRanges> filled_pages;
  // mmap removes pages too. The mount then sees only their writeback.
  bool has_writeback = false;
};

struct DirectRead {
  pid_t thread_id = 0;
  SystemCall call;
  std::uint64_t offset = 0;  // In the file that is read.
  std::uint64_t length = 0;
  ConcurrentPageRequests concurrent_requests;
};

enum class BufferState : std::uint8_t {
  kUnaffected,  // Also if the buffer cannot be located.
  kMapped,      // It is in a shared mapping of `device`, and has all its pages.
  kRemoved,
};

// Blocks, because it needs the lock of the caller's address space.
BufferState check_read_buffer(const DirectRead& read, dev_t device);

}  // namespace shoal
