// The memory that this process may use.
#pragma once

#include <cstdint>
#include <filesystem>

namespace shoal {

// Returns the least of the host's memory and the limits of the process's cgroup and its ancestors, in bytes.
std::uint64_t read_memory_limit(const std::filesystem::path& membership_path = "/proc/self/cgroup",
                                const std::filesystem::path& cgroup_root = "/sys/fs/cgroup");

}  // namespace shoal
