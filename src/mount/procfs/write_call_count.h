// Tells one system call from the thread's next call.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace shoal {

// Returns the number of write, writev, sendfile and similar calls that the thread has completed. No value
// without permission to trace it.
std::optional<std::uint64_t> read_write_call_count(pid_t thread_id);
// The same for read, readv and similar calls.
std::optional<std::uint64_t> read_read_call_count(pid_t thread_id);

}  // namespace shoal
