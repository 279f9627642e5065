// Remembers when a write call began once one of its WRITEs has been slow, so that the wait for space does not
// restart for its next WRITE.
#pragma once

#include <map>

#include "base/runtime/event_loop.h"
#include "mount/procfs/write_call_count.h"

namespace shoal {

class SlowWriteCalls {
 public:
  // For a WRITE that arrives at `now`.
  MonotonicTime take_start_time(pid_t thread_id, std::uint64_t offset, MonotonicTime now);
  // Call it before the reply to a WRITE that ends at `end`.
  void record_write(pid_t thread_id, std::uint64_t end, MonotonicTime start_time, MonotonicTime now);

 private:
  struct Call {
    std::uint64_t write_call_count = 0;
    std::uint64_t next_offset = 0;
    MonotonicTime start_time;
  };

  std::map<pid_t, Call> calls_;
};

}  // namespace shoal
