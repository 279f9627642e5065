#include "fuse/rename_call.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <filesystem>
#include <vector>

namespace shoal {
namespace {

// Returns no address unless `call` is a rename.
std::vector<std::uint64_t> get_path_addresses(const SystemCall& call) {
  if (call.is_io_uring_worker) return {};
#ifdef SYS_rename
  if (call.number == SYS_rename) return {call.arguments[0], call.arguments[1]};
#endif
  if (call.number == SYS_renameat || call.number == SYS_renameat2)
    return {call.arguments[1], call.arguments[3]};
  return {};
}

std::optional<std::filesystem::path> read_path(pid_t thread_id, std::uint64_t address) {
  std::array<char, PATH_MAX> text{};
  const iovec local{text.data(), text.size()};
  const iovec remote{std::bit_cast<void*>(address), text.size()};
  // The read ends at the first unmapped page.
  const ssize_t size = ::process_vm_readv(thread_id, &local, 1, &remote, 1, 0);
  if (std::ranges::find(text, '\0') - text.begin() >= size) return std::nullopt;
  return text.data();
}

}  // namespace

bool is_rename(const SystemCall& call) { return !get_path_addresses(call).empty(); }

bool is_rename_without_parent_component(pid_t thread_id, const SystemCall& call) {
  return is_rename(call) && std::ranges::all_of(get_path_addresses(call), [&](std::uint64_t address) {
           const std::optional<std::filesystem::path> path = read_path(thread_id, address);
           return path && std::find(path->begin(), path->end(), "..") == path->end();
         });
}

}  // namespace shoal
