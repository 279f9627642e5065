#include "mount/procfs/rename_call.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

namespace shoal {

bool is_rename(const SystemCall& call) {
  if (call.is_io_uring_worker) return false;
#ifdef SYS_rename
  if (call.number == SYS_rename) return true;
#endif
  return call.number == SYS_renameat || call.number == SYS_renameat2;
}

bool may_be_rename(const SystemCall& call) {
  // Those of x86 and Arm. No other 64-bit call with one of these numbers resolves a path.
  constexpr auto kCompatibilityNumbers = std::to_array<long>({38, 302, 353, 329, 382});
  return call.is_io_uring_worker || is_rename(call) ||
         std::ranges::find(kCompatibilityNumbers, call.number) != kCompatibilityNumbers.end();
}

}  // namespace shoal
