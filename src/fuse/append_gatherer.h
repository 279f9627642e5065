// Makes one append of a call that the kernel splits into several WRITEs.
//
// The first WRITE appends the call's whole content, which is read from the caller's memory. The others change
// nothing. The caller holds the inode's lock throughout, so no other call's WRITE comes between them.
#pragma once

#include <optional>

#include "fuse/cached_file.h"
#include "fuse/system_call.h"

namespace shoal {

class AppendGatherer {
 public:
  // Call it first, for every WRITE. True if an earlier WRITE of its call has appended its content.
  bool skip_appended_part(const KernelWrite& write);
  // For a WRITE that may append. Replaces its content by that of `call`, if it is known to be the first.
  Task<> gather_content(KernelCaller& kernel, std::optional<SystemCall> call, KernelWrite& write);
  // The kernel ends a call at a WRITE that fails.
  void record_failure() { continuation_.reset(); }

 private:
  // The WRITE that would continue the previous one's call.
  struct Continuation {
    pid_t thread_id = 0;
    std::uint64_t offset = 0;
    std::uint64_t appended_end = 0;  // In the kernel's offsets. 0 if the call was not gathered.
  };

  std::optional<Continuation> continuation_;
};

}  // namespace shoal
