// Reads the arguments of a caller's system call from its memory. These functions can wait for a page of this
// mount, so they must not run on its event loop.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

namespace shoal {

struct SystemCall;

struct CallerBuffer {
  std::uint64_t address = 0;
  std::uint64_t length = 0;
};

// Returns the number of copied bytes. The copy ends at the first unmapped page.
std::size_t read_caller_memory(pid_t thread_id, std::uint64_t address, std::span<std::byte> destination);
std::optional<std::filesystem::path> read_caller_path(pid_t thread_id, std::uint64_t address);
// Ignores trailing slashes.
std::filesystem::path get_last_name(const std::filesystem::path& path);
// For read, write and their positional and vectored variants.
std::vector<CallerBuffer> list_caller_buffers(pid_t thread_id, const SystemCall& call);

}  // namespace shoal
