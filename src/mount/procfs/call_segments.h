// Finds the parts of a caller's buffers that belong to a range of the file.
#pragma once

#include <vector>

#include "mount/procfs/system_call.h"

namespace shoal {

struct CallSegment {
  std::uint64_t address = 0;
  std::uint64_t length = 0;
  std::uint64_t content_offset = 0;  // From the start of the range.
};

// True for the variants of read and write that have no explicit offset.
bool uses_file_position(const SystemCall& call);

// Blocks. For read, write and their positional and vectored variants, unless they append. Omits the parts of
// the range that `call` does not transfer.
std::vector<CallSegment> list_call_segments(pid_t thread_id, const SystemCall& call,
                                            std::uint64_t range_offset, std::uint64_t range_length);

}  // namespace shoal
