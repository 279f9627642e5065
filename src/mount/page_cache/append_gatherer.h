// Makes one append of a call that the kernel splits into several WRITEs.
//
// The first WRITE appends the call's whole content, which is read from the caller's memory. The others change
// nothing. An earlier asynchronous WRITE can arrive or fail between them, without the inode's lock.
#pragma once

#include <map>
#include <optional>

#include "mount/page_cache/cached_file.h"
#include "mount/procfs/system_call.h"

namespace shoal {

class AppendGatherer {
 public:
  // Call it first, for every WRITE. True if an earlier WRITE of its call has appended its content.
  bool skip_appended_part(const KernelWrite& write);
  // For a WRITE that may append. Replaces its content by that of `call`, if it is known to be the first.
  // Returns true if the content is then that of the whole call.
  Task<bool> gather_content(KernelCaller& kernel, std::optional<SystemCall> call, KernelWrite& write);
  // The kernel ends a call at a WRITE that fails.
  void record_failure(const WriteArrival& arrival);
  // Returns read_write_call_count, by thread id, for the appended calls that still have WRITEs.
  [[nodiscard]] std::multimap<pid_t, std::uint64_t> list_gathered_calls() const;

 private:
  struct Continuation {
    std::uint64_t previous_sequence = 0;  // Of the call's latest WRITE.
    std::uint64_t appended_end = 0;       // In the kernel's offsets. 0 if the call was not gathered.
    std::optional<std::uint64_t> write_call_count;
  };

  void expect_continuation(const KernelWrite& write, std::uint64_t appended_end);

  // The WRITEs that would continue a call, by thread id and offset.
  std::map<std::pair<pid_t, std::uint64_t>, Continuation> continuations_;
};

}  // namespace shoal
