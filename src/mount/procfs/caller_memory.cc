#include "mount/procfs/caller_memory.h"

#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <string_view>

#include "mount/procfs/system_call.h"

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

std::filesystem::path get_last_name(const std::filesystem::path& path) {
  return (path.has_filename() ? path : path.parent_path()).filename();
}

std::vector<CallerBuffer> list_caller_buffers(pid_t thread_id, const SystemCall& call) {
  if (call.has_single_buffer()) return {{call.arguments[1], call.arguments[2]}};
  std::vector<iovec> parts(std::min<std::uint64_t>(call.arguments[2], IOV_MAX));
  parts.resize(read_caller_memory(thread_id, call.arguments[1], std::as_writable_bytes(std::span(parts))) /
               sizeof(iovec));
  std::vector<CallerBuffer> buffers;
  buffers.reserve(parts.size());
  for (const iovec& part : parts)
    buffers.push_back({std::bit_cast<std::uint64_t>(part.iov_base), part.iov_len});
  return buffers;
}

}  // namespace shoal
