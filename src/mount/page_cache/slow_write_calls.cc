#include "mount/page_cache/slow_write_calls.h"

#include "mount/procfs/system_call.h"

namespace shoal {
namespace {

// A faster WRITE does not pay for reading /proc.
constexpr Duration kMinRecordedDuration = 500ms;

}  // namespace

MonotonicTime SlowWriteCalls::take_start_time(pid_t thread_id, std::uint64_t offset, MonotonicTime now) {
  const auto entry = calls_.extract(thread_id);
  if (!entry) return now;
  const Call& call = entry.mapped();
  const bool is_same_call =
      call.next_offset == offset && read_write_call_count(thread_id) == call.write_call_count;
  return is_same_call ? call.start_time : now;
}

void SlowWriteCalls::record_write(pid_t thread_id, std::uint64_t end, MonotonicTime start_time,
                                  MonotonicTime now) {
  if (now - start_time < kMinRecordedDuration) return;
  // The count omits splice and asynchronous writes, so it would not show the end of such a call.
  const std::optional<SystemCall> call = parse_system_call(read_system_call_text(thread_id));
  if (!call || call->is_io_uring_worker || !(call->has_single_buffer() || call->is_vectored_write())) return;
  if (const std::optional<std::uint64_t> count = read_write_call_count(thread_id))
    calls_[thread_id] = {*count, end, start_time};
}

}  // namespace shoal
