// The half of the ballast that is released only for a write that has found the disk full, and only as much as
// that write needs. A program that keeps filling the disk would take any space that is released in advance,
// and removals free space only after a log write and an index flush. Every call blocks and is thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/common/units.h"
#include "base/runtime/disk.h"

namespace shoal::storage {

constexpr const char* kEmergencyBallastPath = "emergency-ballast";
// Another program can take the space of one release before the write does, so releases are small. The file
// system also needs blocks for its metadata.
constexpr std::uint64_t kMinReleaseBytes = 16 * kKiB;

// Extends `ballast` to at least `size` bytes.
Status extend_ballast(File& ballast, std::uint64_t size);

// For a call that has found the disk full. Releases a part of `ballast` before each call of `retry`, until
// that returns true or the ballast is empty. The released space that is still free then returns to the
// ballast.
void retry_with_ballast(File& ballast, absl::FunctionRef<std::uint64_t()> measure_free_bytes,
                        absl::FunctionRef<bool()> retry);

// Runs `operation`, and after kNoSpace repeats it through retry_with_ballast. Only for the small files
// without which a server cannot start or continue: others would take the ballast from the removals.
Status run_with_emergency_space(Disk& disk, absl::FunctionRef<Status()> operation);

// Like write_and_sync. After kNoSpace, it shrinks the ballast by the size of the write, to no less than
// `min_size`, and repeats the write once.
Status write_with_emergency_space(Disk& disk, const SyncedWrite& write, std::uint64_t min_size);

}  // namespace shoal::storage
