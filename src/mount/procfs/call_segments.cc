#include "mount/procfs/call_segments.h"

#include <sys/syscall.h>

#include <algorithm>

#include "mount/procfs/caller_memory.h"

namespace shoal {
namespace {

// The kernel advances the file position after the last request of a call.
std::optional<std::uint64_t> find_call_offset(pid_t thread_id, const SystemCall& call) {
  if (!uses_file_position(call)) return call.arguments[3];
  return find_descriptor_position(thread_id, static_cast<int>(call.arguments[0]));
}

}  // namespace

bool uses_file_position(const SystemCall& call) {
  constexpr auto kNumbersWithoutOffset = std::to_array<long>({SYS_read, SYS_readv, SYS_write, SYS_writev});
  if (call.number == SYS_preadv2 || call.number == SYS_pwritev2) return call.arguments[3] == UINT64_MAX;
  return std::ranges::count(kNumbersWithoutOffset, call.number) != 0;
}

std::vector<CallSegment> list_call_segments(pid_t thread_id, const SystemCall& call,
                                            std::uint64_t range_offset, std::uint64_t range_length) {
  std::vector<CallSegment> segments;
  std::optional<std::uint64_t> offset = find_call_offset(thread_id, call);
  if (!offset) return segments;
  for (const CallerBuffer& buffer : list_caller_buffers(thread_id, call)) {
    const std::uint64_t begin = std::max(*offset, range_offset);
    const std::uint64_t end = std::min(*offset + buffer.length, range_offset + range_length);
    if (begin < end)
      segments.push_back({buffer.address + (begin - *offset), end - begin, begin - range_offset});
    *offset += buffer.length;
  }
  return segments;
}

}  // namespace shoal
