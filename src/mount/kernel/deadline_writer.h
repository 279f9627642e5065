// Writes a reply that is valid only until a deadline (journal/kernel-limits.md).
//
// The process can be stopped between a check of the clock and its write. A timer's signal is handled before
// the thread continues, and the handler empties the write's vector.
// Thread safety: only the thread that has created the object may use it.
#pragma once

#include <sys/uio.h>

#include <ctime>
#include <optional>
#include <span>

#include "base/common/units.h"

namespace shoal {

class DeadlineWriter {
 public:
  using WriteFunction = ssize_t (*)(int descriptor, const iovec* parts, int part_count);

  explicit DeadlineWriter(WriteFunction write_function = ::writev);
  DeadlineWriter(const DeadlineWriter&) = delete;
  DeadlineWriter& operator=(const DeadlineWriter&) = delete;
  ~DeadlineWriter();

  // Returns as writev does. If the system call did not begin before `deadline`, it has written nothing and
  // there is no value. `parts` must hold at least one byte.
  std::optional<ssize_t> write_before(MonotonicTime deadline, int descriptor, std::span<const iovec> parts);

 private:
  WriteFunction write_function_;
  timer_t timer_ = {};
};

}  // namespace shoal
