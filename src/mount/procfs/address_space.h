// The address space of a caller. These functions wait for its lock, so they must not run on the event loop.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "mount/procfs/mount_point.h"

namespace shoal {

struct Mapping {
  std::uint64_t address = 0;
  std::uint64_t length = 0;
  std::uint64_t file_offset = 0;
  FileId file_id;
  bool is_writable = false;
  bool is_shared = false;
  std::string name;
};

// Returns none without permission to trace the thread.
std::vector<Mapping> list_mappings(pid_t thread_id);
// Much cheaper than list_mappings. False if any page of the range is absent or unknown.
bool is_anonymous_memory(pid_t thread_id, std::uint64_t address, std::uint64_t length);
// Opens /proc/ID/mem for reading and writing.
FileDescriptor open_address_space(pid_t thread_id);

}  // namespace shoal
