// Conversion to and from the structures of the system calls, for a mount and for the C library.
#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include "client/types.h"
#include "proto/set_service.pb.h"

namespace shoal {

struct stat to_stat(const Attributes& attributes);
struct statvfs to_statvfs(const Capacity& capacity);
// `flags` is the mode of fallocate. Fails with kUnsupported.
Result<AllocationMode> parse_allocation_mode(int flags);
// Clamps `time` to the years 1677 to 2262.
std::int64_t to_nanoseconds(const timespec& time);

}  // namespace shoal
