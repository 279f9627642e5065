#include "mount/procfs/changed_names.h"

#include <sys/syscall.h>

#include <algorithm>
#include <vector>

#include "mount/procfs/caller_memory.h"
#include "mount/procfs/rename_call.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

std::vector<std::uint64_t> list_changed_path_addresses(const SystemCall& call) {
  switch (call.number) {
#ifdef SYS_mkdir
    case SYS_open:
    case SYS_creat:
    case SYS_mkdir:
    case SYS_mknod:
      return {call.arguments[0]};
    case SYS_rename:
      return {call.arguments[0], call.arguments[1]};
#endif
    case SYS_renameat:
    case SYS_renameat2:
      return {call.arguments[1], call.arguments[3]};
    case SYS_symlinkat:
      return {call.arguments[2]};
    case SYS_linkat:
      return {call.arguments[3]};
    default:  // openat, mkdirat, mknodat, symlink and link.
      return {call.arguments[1]};
  }
}

}  // namespace

bool may_change_name(pid_t thread_id, const SystemCall& call, std::string_view name) {
  return std::ranges::any_of(list_changed_path_addresses(call), [&](std::uint64_t address) {
    const std::optional<std::filesystem::path> path = read_caller_path(thread_id, address);
    return !path || get_last_name(*path) == name;
  });
}

std::vector<std::filesystem::path> list_changed_paths(pid_t thread_id) {
  const std::optional<SystemCall> call = parse_system_call(read_system_call_text(thread_id));
  if (!call || (!is_rename(*call) && !call->creates_name() && !to_creating_call(call).open_flags)) return {};
  std::vector<std::filesystem::path> paths;
  for (const std::uint64_t address : list_changed_path_addresses(*call)) {
    if (std::optional<std::filesystem::path> path = read_caller_path(thread_id, address))
      paths.push_back(*std::move(path));
  }
  return paths;
}

}  // namespace shoal
