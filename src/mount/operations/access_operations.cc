// A GETATTR can be the only sign of a system call; see access_call.h.
#include <sys/stat.h>

#include "mount/file_system.h"
#include "mount/procfs/access_call.h"
#include "mount/procfs/id_map.h"
#include "mount/procfs/native_call.h"
#include "mount/procfs/process_scan.h"

namespace shoal {
namespace {

constexpr Duration kCallDetectionTimeout = 1s;

}  // namespace

Task<Status> FileSystem::check_unmapped_member(const Request& request, Attributes inode,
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
  const int error_number = co_await kernel_.call_as_application(check_path);
  co_return error_number == 0 ? Status() : ErrorCode::kAccessDenied;
}

Task<Status> FileSystem::check_squashed_call(const Request& request, NodeId node_id) {
  const Caller& caller = request.get_caller();
  const pid_t thread_id = request.get_thread_id();
  SHOAL_CO_ASSIGN(const Attributes inode, map_missing_node(node_id, co_await get_permissions(node_id)));
  if (!caller.needs_check(inode) && check_access(caller, inode, static_cast<int>(inode.mode & S_IRWXO)))
    co_return {};
  const std::optional<SystemCall> call =
      co_await find_native_call(loop_, kernel_, thread_id, kCallDetectionTimeout);
  SHOAL_CO_TRY(co_await check_unmapped_member(request, inode, call));
  if (!call || uses_io_uring(*call)) {
    const bool is_root = request.get_thread().uid == 0;
    co_return check_access(caller, inode, is_root ? get_max_unrequested_access(inode.mode) : 0);
  }
  const std::optional<AccessCall> access = parse_access_call(*call);
  const Status status =
      check_access(caller, inode, access ? access->access_mask : get_required_access(*call, inode.mode));
  if (status || !access || !S_ISDIR(inode.mode)) co_return status;
  // The mask does not apply to a directory that the path only passes through.
  const auto target = std::make_shared<FileId>();
  const std::function<int()> resolve_target = [target, thread_id, access = *access] {
    *target = find_access_target(thread_id, access);
    return 0;
  };
  co_await kernel_.call_as_application(resolve_target);
  co_return to_inode_id(*target) == inode.inode_id ? status : Status();
}

Task<> FileSystem::prepare_walk(const Request& request, NodeId directory) {
  const CallingThread thread = request.get_thread();
  mover_.record_file_use();
  if (NodeState* node = nodes_.find_state(directory);
      node != nullptr && !has_visible_mounts(thread.thread_id, thread.uid))
    node->has_invisible_caller = true;
  if (lookup_history_.has_found_node(thread, directory) && !lookup_history_.is_renaming(thread) &&
      allows_kernel_cache(directory)) {
    std::vector<NodeId> node_ids = dentries_.count_walk(directory, thread.thread_id);
    if (!node_ids.empty()) co_await dentries_.fill_entries(std::move(node_ids));
  }
  co_await dentries_.verify_entries(directory, thread.thread_id);
}

Task<Status> FileSystem::check_and_get_attributes(Request& request, NodeId node_id) {
  if ((options_.squashes_root || has_unmapped_group(nodes_.find_state(node_id))) &&
      !is_own_request(request) && !is_creator(request, node_id)) {
    request.enable_abandonment();
    SHOAL_CO_TRY(co_await check_squashed_call(request, node_id));
  }
  if (is_directory_node(node_id) && !is_own_request(request)) co_await prepare_walk(request, node_id);
  co_return co_await get_attributes(request, node_id, /*has_handle=*/false, /*allows_timeout=*/true);
}

}  // namespace shoal
