// A GETATTR can be the only sign of a system call; see access_call.h.
#include <sys/stat.h>

#include "mount/file_system.h"
#include "mount/procfs/access_call.h"
#include "mount/procfs/id_map.h"

namespace shoal {
namespace {

constexpr Duration kCallDetectionTimeout = 1s;

}  // namespace

Task<Status> FileSystem::check_squashed_call(const Request& request, NodeId node_id) {
  const Caller& caller = request.get_caller();
  const pid_t thread_id = request.get_thread_id();
  SHOAL_CO_ASSIGN(const Attributes inode, map_missing_node(node_id, co_await get_permissions(node_id)));
  if (!caller.needs_check(inode) && check_access(caller, inode, static_cast<int>(inode.mode & S_IRWXO)))
    co_return {};
  const std::optional<SystemCall> call = co_await find_system_call(loop_, thread_id, kCallDetectionTimeout);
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

Task<Status> FileSystem::check_and_get_attributes(Request& request, NodeId node_id) {
  if ((options_.squashes_root || has_unmapped_group(nodes_.find_state(node_id))) &&
      !is_own_request(request) && !is_creator(request, node_id)) {
    request.enable_abandonment();
    SHOAL_CO_TRY(co_await check_squashed_call(request, node_id));
  }
  co_return co_await get_attributes(request, node_id);
}

}  // namespace shoal
