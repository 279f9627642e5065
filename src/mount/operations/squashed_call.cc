#include "mount/operations/squashed_call.h"

#include <sys/stat.h>

#include "mount/procfs/access_call.h"
#include "mount/procfs/native_call.h"
#include "posix/permissions.h"

namespace shoal {
namespace {

constexpr Duration kCallDetectionTimeout = 1s;

// For a caller from whom an unmapped group withholds a right to `inode`. Fails unless `call` cannot use it.
Task<Status> check_unmapped_member(KernelCaller& kernel, const Request& request, Attributes inode,
                                   std::optional<SystemCall> call) {
  const int withheld_mask = get_access_withheld_by_unmapped_group(request.get_caller(), inode);
  if (withheld_mask == 0) co_return {};
  if (!call || uses_io_uring(*call) || (adds_watch(*call) && (withheld_mask & R_OK) != 0))
    co_return ErrorCode::kAccessDenied;
  if (!S_ISDIR(inode.mode) || (withheld_mask & X_OK) == 0) co_return {};
  // The kernel sends no LOOKUP for "." and "..".
  std::optional<AccessCall> arguments = parse_stat_call(*call);
  if (!arguments) arguments = parse_access_call(*call);
  if (!arguments) co_return ErrorCode::kAccessDenied;
  const std::function<int()> check_path = [thread_id = request.get_thread_id(), arguments = *arguments] {
    return has_lookup_after_each_search(thread_id, arguments) ? 0 : EACCES;
  };
  const int error_number = co_await kernel.call_as_application(check_path);
  co_return error_number == 0 ? Status() : ErrorCode::kAccessDenied;
}

}  // namespace

Task<Status> check_squashed_call(EventLoop& loop, KernelCaller& kernel, const Request& request,
                                 Attributes inode, InodeId root_id) {
  const Caller& caller = request.get_caller();
  const pid_t thread_id = request.get_thread_id();
  if (!caller.needs_check(inode) && check_access(caller, inode, static_cast<int>(inode.mode & S_IRWXO)))
    co_return {};
  const std::optional<SystemCall> call =
      co_await find_native_call(loop, kernel, thread_id, kCallDetectionTimeout);
  SHOAL_CO_TRY(co_await check_unmapped_member(kernel, request, inode, call));
  if (!call || uses_io_uring(*call)) {
    const bool is_root = request.get_thread().uid == 0;
    co_return check_access(caller, inode, is_root ? get_max_unrequested_access(inode.mode) : 0);
  }
  const std::optional<AccessCall> access = parse_access_call(*call);
  const Status status = check_access(
      caller, inode,
      access ? access->access_mask : get_required_access(*call, inode.mode, kernel.skips_empty_statx()));
  if (status || !access || !S_ISDIR(inode.mode)) co_return status;
  // The mask does not apply to a directory that the path only passes through.
  const auto target = std::make_shared<FileId>();
  const std::function<int()> resolve_target = [target, thread_id, access = *access] {
    *target = find_access_target(thread_id, access);
    return 0;
  };
  co_await kernel.call_as_application(resolve_target);
  co_return to_inode_id(kernel, *target, root_id) == inode.inode_id ? status : Status();
}

// The kernel reports the inode number 0 until the root's first GETATTR.
InodeId to_inode_id(const KernelCaller& kernel, const FileId& file_id, InodeId root_id) {
  if (file_id.first != kernel.get_mount_point().device) return 0;
  return file_id.second <= FUSE_ROOT_ID ? root_id : file_id.second;
}

}  // namespace shoal
