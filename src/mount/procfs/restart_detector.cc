#include "mount/procfs/restart_detector.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>

#include "mount/procfs/caller_memory.h"
#include "mount/procfs/rename_call.h"
#include "mount/procfs/thread_status.h"

namespace shoal {

bool accepts_temporary_node(const SystemCall& call) {
  constexpr auto kNumbers = std::to_array<long>({
#ifdef SYS_open
      SYS_stat,       SYS_lstat,       SYS_readlink,    SYS_creat,      SYS_mknod,      SYS_chmod,
      SYS_chown,      SYS_lchown,
#endif
      SYS_newfstatat, SYS_statx,       SYS_statfs,      SYS_faccessat2, SYS_readlinkat, SYS_openat2,
      SYS_execve,     SYS_execveat,    SYS_mknodat,     SYS_fchmodat,   SYS_fchownat,   SYS_utimensat,
      SYS_truncate,   SYS_getxattr,    SYS_lgetxattr,   SYS_setxattr,   SYS_lsetxattr,  SYS_listxattr,
      SYS_llistxattr, SYS_removexattr, SYS_lremovexattr});
  return call.only_checks_permissions() ||
         (!call.is_io_uring_worker && std::ranges::count(kNumbers, call.number) != 0);
}

bool may_open_directory(const SystemCall& call) {
  constexpr std::uint64_t kFileFlags = O_WRONLY | O_RDWR | O_CREAT;
#ifdef SYS_open
  if (call.number == SYS_open) return (call.arguments[1] & kFileFlags) == 0;
#endif
  return call.number == SYS_openat2 || (call.number == SYS_openat && (call.arguments[2] & kFileFlags) == 0);
}

int resolve_chdir_path(pid_t thread_id, const SystemCall& call) {
  const std::optional<std::filesystem::path> path = read_caller_path(thread_id, call.arguments[0]);
  if (!path) return EFAULT;
  const std::string full_path =
      make_thread_file_path(thread_id, path->is_absolute() ? "root/" : "cwd/") + path->native();
  const FileDescriptor directory(::open_tree(AT_FDCWD, full_path.c_str(), OPEN_TREE_CLOEXEC));
  return directory ? 0 : errno;
}

bool RestartDetector::is_restarted(pid_t thread_id, const SystemCall& call) {
  const ThreadState* state = threads_.find(thread_id);
  return state != nullptr && state->is_restarted && state->call == call;
}

void RestartDetector::record_moving_reply(pid_t thread_id, const SystemCall& call, NodeId node_id,
                                          NodeId parent_id) {
  const ThreadState state{.call = call,
                          .moved_id = node_id,
                          .parent_id = parent_id,
                          .is_restarted = is_restarted(thread_id, call)};
  threads_[thread_id] = state;
}

Task<std::optional<RestartDetector::Restart>> RestartDetector::record_attribute_request(pid_t thread_id,
                                                                                        NodeId node_id) {
  if (threads_.find(thread_id) == nullptr) co_return std::nullopt;
  const ThreadState state = threads_[thread_id];
  threads_.erase(thread_id);
  const std::optional<SystemCall> call = co_await find_system_call(loop_, thread_id, kSystemCallTimeout);
  if (!call || call->uses_only_descriptor() || (!state.has_stale_reply && *call != state.call) ||
      (!accepts_temporary_node(*call) && !call->changes_working_directory()))
    co_return std::nullopt;
  const bool may_be_first_request =
      state.has_stale_reply || (state.moved_id != 0 && node_id != state.moved_id);
  if (may_be_first_request || state.is_restarted) threads_[thread_id] = {.call = *call, .is_restarted = true};
  if (!may_be_first_request) co_return std::nullopt;
  // A call that changes a name goes on to check its parents under their locks if the move succeeded, or if
  // the LOOKUP only revalidated another dentry, for which the kernel tries no move.
  const bool may_check_parent = !state.has_stale_reply && (node_id == state.parent_id || is_rename(*call));
  co_return Restart{*call, may_check_parent && call->may_hold_directory_lock(/*follows_lookup=*/true)};
}

}  // namespace shoal
