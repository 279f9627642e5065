// Reads and writes an application's buffer of any size in bounded memory. The buffer outlives the task.
#pragma once

#include <span>

#include "client/client.h"

namespace shoal::c_api {

// Returns the number of bytes read, which is less than buffer.size() only at the end of the file.
Task<Result<std::size_t>> read_into_buffer(OpenFile& file, std::uint64_t offset, std::span<char> buffer);
// Copies `content`, because a queued request can outlive the call.
Task<Status> write_from_buffer(OpenFile& file, std::uint64_t offset, std::string_view content,
                               MonotonicTime call_start_time);
// Writes one chunk at a time. Returns the length of the prefix that precedes the first chunk without space.
Task<Result<std::size_t>> write_prefix_from_buffer(OpenFile& file, std::uint64_t offset,
                                                   std::string_view content, MonotonicTime call_start_time);

}  // namespace shoal::c_api
