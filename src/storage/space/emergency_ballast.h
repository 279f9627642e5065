// The half of the ballast that is released only for a write that has found the disk full, and only as much as
// that write needs. A program that keeps filling the disk would take any space that is released in advance,
// and removals free space only after a log write and an index flush. Every call blocks and is thread-safe.
#pragma once

#include "base/runtime/disk.h"

namespace shoal::storage {

constexpr const char* kEmergencyBallastPath = "emergency-ballast";

// Shrinks `ballast` for a write of `byte_count`, to no less than `min_size`. Returns false if it could
// release nothing.
bool release_emergency_space(File& ballast, std::uint64_t byte_count, std::uint64_t min_size = 0);
// Extends `ballast` to at least `size` bytes.
Status extend_ballast(File& ballast, std::uint64_t size);

// Extends `ballast` again by as much of `max_byte_count` as fits.
void restore_emergency_space(File& ballast, std::uint64_t max_byte_count);

// Like write_and_sync. After kNoSpace, it calls release_emergency_space and repeats the write once.
Status write_with_emergency_space(Disk& disk, const SyncedWrite& write, std::uint64_t min_size);

}  // namespace shoal::storage
