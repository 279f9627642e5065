// Zeroes the timeouts of a reply that is late, as when the process was stopped just before its write.
#pragma once

#include "fuse/deadline_writer.h"

namespace shoal {

class TimeoutReplyGuard {
 public:
  explicit TimeoutReplyGuard(DeadlineWriter::WriteFunction write_function = ::writev)
      : writer_(write_function) {}

  // For the next reply, which must be to a LOOKUP or GETATTR.
  void set_deadline(MonotonicTime deadline) { deadline_ = deadline; }
  // Returns as writev does. Without a value, the caller must write the reply, which then has no timeout.
  std::optional<ssize_t> try_write_reply(int descriptor, std::span<iovec> parts);

 private:
  DeadlineWriter writer_;
  std::optional<MonotonicTime> deadline_;
};

}  // namespace shoal
