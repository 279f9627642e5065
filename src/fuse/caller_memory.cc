#include "fuse/caller_memory.h"

#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <string_view>

namespace shoal {

std::size_t read_caller_memory(pid_t thread_id, std::uint64_t address, std::span<std::byte> destination) {
  const iovec local{destination.data(), destination.size()};
  const iovec remote{std::bit_cast<void*>(address), destination.size()};
  return std::max<ssize_t>(::process_vm_readv(thread_id, &local, 1, &remote, 1, 0), 0);
}

std::optional<std::filesystem::path> read_caller_path(pid_t thread_id, std::uint64_t address) {
  std::array<char, PATH_MAX> text{};
  const std::size_t size = read_caller_memory(thread_id, address, std::as_writable_bytes(std::span(text)));
  if (std::string_view(text.data(), size).find('\0') == std::string_view::npos) return std::nullopt;
  return text.data();
}

}  // namespace shoal
