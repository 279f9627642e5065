// Makes one write of each chunk, in a call that the kernel splits into several WRITEs
// (journal/split-calls.md).
//
// A WRITE that ends inside a chunk also writes its call's remaining bytes of that chunk, which are read from
// the caller's memory. The call's next WRITEs omit them.
#pragma once

#include <optional>

#include "mount/page_cache/cached_file.h"
#include "mount/procfs/system_call.h"

namespace shoal {

// The kernel starts another request after 256 pages, each of which has at least one byte.
constexpr std::uint64_t kMinSplitRequestLength = 256;

// True if `length` bytes from `buffer_count` buffers can occupy all 256 pages of a request.
bool may_fill_request(std::uint64_t length, std::uint64_t buffer_count);

class ChunkGatherer {
 public:
  // Call it for every WRITE. Removes the prefix that an earlier WRITE of its call has written, and returns
  // the length of that prefix.
  std::size_t remove_written_prefix(KernelWrite& write);
  // False if no later WRITE of its call can be in its last chunk.
  static bool may_need_gathering(const KernelWrite& write);
  // For a WRITE of `call` that does not append.
  Task<> gather_content(KernelCaller& kernel, SystemCall call, KernelWrite& write);
  // Returns the thread id and read_write_call_count of the call whose next WRITE has a written prefix.
  [[nodiscard]] std::optional<std::pair<pid_t, std::uint64_t>> find_gathered_call() const;

 private:
  struct GatheredPart {
    pid_t thread_id = 0;
    std::uint64_t write_call_count = 0;  // It rises when the call ends, which a failed or short WRITE causes.
    std::uint64_t offset = 0;
    Bytes content;
  };

  // A synchronous call holds the inode's lock until its last reply, so only one can be in progress.
  GatheredPart gathered_;
};

}  // namespace shoal
