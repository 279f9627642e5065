// Finds the threads whose synchronous read has pinned its buffer, and waits for another file system.
#pragma once

#include <set>
#include <vector>

#include "mount/procfs/system_call.h"
#include "protocol/page_ranges.h"

namespace shoal {

struct DirectReader {
  pid_t thread_id = 0;
  SystemCall call;
  std::optional<std::uint64_t> read_call_count;
};

// Blocks. Inspects every thread of the processes of `thread_ids`, and omits reads from the device of
// `mapped_file_id`.
std::vector<DirectReader> list_direct_readers(const std::set<pid_t>& thread_ids, FileId mapped_file_id);
// False once the call has returned, or sleeps for something other than its direct I/O.
bool is_read_in_progress(const DirectReader& reader);
// Waits for the lock of the reader's address space. True if its buffer is in a shared mapping of `pages`.
bool has_buffer_in_pages(const DirectReader& reader, FileId mapped_file_id, PageRange pages);

}  // namespace shoal
