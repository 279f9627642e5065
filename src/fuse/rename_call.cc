#include "fuse/rename_call.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <vector>

#include "fuse/caller_memory.h"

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

}  // namespace

bool is_rename(const SystemCall& call) { return !get_path_addresses(call).empty(); }

bool may_be_rename(const SystemCall& call) {
  // Those of x86 and Arm. No other 64-bit call with one of these numbers resolves a path.
  constexpr auto kCompatibilityNumbers = std::to_array<long>({38, 302, 353, 329, 382});
  return call.is_io_uring_worker || is_rename(call) ||
         std::ranges::find(kCompatibilityNumbers, call.number) != kCompatibilityNumbers.end();
}

bool may_be_removal(const SystemCall& call) {
#ifdef SYS_unlink
  if (call.number == SYS_unlink || call.number == SYS_rmdir) return true;
#endif
  return call.is_io_uring_worker || call.number == SYS_unlinkat;
}

bool is_rename_without_parent_component(pid_t thread_id, const SystemCall& call) {
  return is_rename(call) && std::ranges::all_of(get_path_addresses(call), [&](std::uint64_t address) {
           const std::optional<std::filesystem::path> path = read_caller_path(thread_id, address);
           return path && std::find(path->begin(), path->end(), "..") == path->end();
         });
}

}  // namespace shoal
