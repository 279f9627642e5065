// Fetches the attributes for a GETATTR, and verifies the location of a directory's dentry.
#include <algorithm>

#include "mount/file_system.h"
#include "mount/procfs/access_call.h"
#include "mount/procfs/native_call.h"
#include "mount/procfs/rename_call.h"

namespace shoal {
namespace {

// For a caller to go to sleep. Without its system call, a wide directory's times may cost commits.
constexpr Duration kWideCheckTimeout = 5ms;
constexpr Duration kNarrowCheckTimeout = 200us;
// An older LOOKUP may belong to an earlier call, such as open(O_PATH).
constexpr Duration kMaxWalkStepTime = 1ms;
// For a caller that may hold a lock that a move needs.
constexpr Duration kPathUpdateTimeout = 1s;

}  // namespace

// Servers keep no removed directory, but it can still be open, be a working directory, or be the result of
// the current system call's lookup. As on a local disk, it then has no links. The kernel sends no OPEN
// for a FIFO, socket or device, so servers also free those while they are in use.
Result<Attributes> FileSystem::map_missing_node(NodeId node_id, Result<Attributes> fetched) const {
  if (fetched.code() != ErrorCode::kNotFound) return fetched;
  std::optional<Attributes> attributes = nodes_.find_last_attributes(node_id);
  if (!attributes) return ErrorCode::kStaleHandle;
  attributes->link_count = 0;
  return *attributes;
}

// The installation for a non-directory needs the root's lock, which an unrelated call can hold for a LOOKUP
// and a change. Only a link into the root holds that lock during its own permission check.
Duration FileSystem::get_installation_timeout(const Request& request, NodeId node_id) {
  if (nodes_.find_attributes(node_id) || lookup_history_.has_missed_name(request.get_thread(), kRootNodeId))
    return PermissionInstaller::kTimeout;
  return PermissionInstaller::kTimeout + 2 * client_.get_router().get_request_timeout();
}

Task<std::optional<Attributes>> FileSystem::find_attributes_for_check(const Request& request,
                                                                      NodeId node_id) {
  std::optional<Attributes> last = nodes_.find_attributes(node_id);
  if (last && last->is_wide) name_prefetcher_.record_permission_check(node_id, request.get_thread_id());
  if (!last || !directory_checks_.count_request(node_id, last->is_wide, loop_.now()) ||
      client_.has_leased_attributes(last->inode_id)) {
    co_return std::nullopt;
  }
  const Duration timeout = last->is_wide ? kWideCheckTimeout : kNarrowCheckTimeout;
  const std::optional<SystemCall> call =
      co_await find_native_call(loop_, kernel_, request.get_thread_id(), timeout);
  if (!call) co_return std::nullopt;
  if (!call->only_checks_permissions()) {
    if (!last->is_wide || !parse_stat_call(*call)) co_return std::nullopt;
    const bool needs_times = co_await may_be_stat_target(request, last->inode_id);
    if (needs_times) co_return std::nullopt;
  }
  const Result<Attributes> current = co_await get_permissions(node_id);
  last = nodes_.find_attributes(node_id);
  if (!current || !last || PermissionBits::extract(*current) != PermissionBits::extract(*last) ||
      !mover_.confirm_parent(node_id, current->parent_id)) {
    co_return std::nullopt;
  }
  co_return last;
}

// That directory may have moved before its removal, and no server knows its last parent. If the request only
// begins the caller's next path, the kernel's second attempt succeeds.
Task<Status> FileSystem::check_walk_to_parent(const Request& request, NodeId node_id) {
  if (!lookup_history_.has_left_removed_directory(request.get_thread(), node_id)) co_return {};
  const std::optional<SystemCall> call =
      co_await find_native_call(loop_, kernel_, request.get_thread_id(), 1s);
  co_return call && call->uses_only_descriptor() ? Status() : ErrorCode::kStaleHandle;
}

// getcwd follows chdir without a request, and PermissionInstaller reaches a directory by its path.
Task<bool> FileSystem::update_directory_path(const Request& request, NodeId node_id,
                                             const Attributes& attributes) {
  const CallingThread thread = request.get_thread();
  const NodeState* node = nodes_.find_state(node_id);
  if (node == nullptr || node_id == kRootNodeId) co_return false;
  const bool is_moving = mover_.is_path_moving(node_id);
  const bool delays_installation =
      is_moving &&
      (!node->has_installed_permissions || node->sent_permissions != PermissionBits::extract(attributes));
  if (!is_moving && dentries_.is_path_leased(node_id)) co_return false;
  // The caller's walk has just verified the path.
  if (!is_moving && lookup_history_.has_found_node(thread, node_id) &&
      loop_.now() - node->name_confirmation_time < kMaxWalkStepTime)
    co_return false;
  const std::optional<SystemCall> call = co_await find_native_call(loop_, kernel_, thread.thread_id, 1s);
  if (call && call->changes_working_directory()) {
    co_await mover_.update_path(node_id, /*max_age=*/0s, client_.get_router().get_request_timeout());
    co_return true;
  }
  if ((call && !delays_installation) || lookup_history_.is_renaming(thread)) co_return false;
  // An unknown call on an open directory may be an fchdir.
  const bool may_be_fchdir = !call && std::ranges::any_of(directories_, [&](const auto& handle) {
    return handle.second->get_inode_id() == attributes.inode_id;
  });
  co_await mover_.update_path(node_id, may_be_fchdir ? Duration::zero() : DirectoryMover::kCheckPeriod,
                              kPathUpdateTimeout);
  co_return is_moving;
}

Task<Result<Attributes>> FileSystem::fetch_attributes(Request& request, NodeId node_id) {
  if (lookup_history_.must_restart_call(request.get_thread(), /*is_rename=*/false))
    co_return ErrorCode::kStaleHandle;
  SHOAL_CO_TRY(co_await check_walk_to_parent(request, node_id));
  if (lookup_history_.take_removed_destination(request.get_thread_id(), node_id)) {
    // See fail_rename.
    const std::optional<SystemCall> call = co_await find_native_call(loop_, kernel_, request.get_thread_id(),
                                                                     RestartDetector::kSystemCallTimeout);
    if (call && is_rename(*call)) {
      lookup_history_.forget_stale_rename(request.get_thread_id());
      co_return ErrorCode::kNotFound;
    }
  }
  const std::optional<Attributes> sufficient = co_await find_attributes_for_check(request, node_id);
  if (sufficient) co_return *sufficient;
  const auto fetch_current = [&]() -> Task<Result<Attributes>> {
    SHOAL_CO_ASSIGN(
        const Attributes attributes,
        map_missing_node(node_id, co_await fetch_required_attributes(request, nodes_.get_inode_id(node_id))));
    const std::optional<Attributes> last = nodes_.find_attributes(node_id);
    if (attributes.is_wide ? !attributes.has_exact_times
                           : last && last->change_time != attributes.change_time)
      directory_checks_.record_change(node_id, loop_.now());
    if (last && attributes.link_count == 0 && !nodes_.find_state(node_id)->is_retired) {
      const NodeId parent = nodes_.get_location(node_id).parent;
      lookup_history_.record_removed_directory(request.get_thread(), parent);
      directory_attributes_.record_removed_child(parent, node_id);
    }
    co_return attributes;
  };
  SHOAL_CO_ASSIGN(Attributes attributes, co_await fetch_current());
  if (!S_ISDIR(attributes.mode) || is_own_request(request)) co_return attributes;
  if (attributes.link_count == 0 || mover_.has_parent(node_id, attributes.parent_id)) {
    const bool has_waited = co_await update_directory_path(request, node_id, attributes);
    if (has_waited) {
      SHOAL_CO_ASSIGN(attributes, co_await fetch_current());
    }
  }
  if (attributes.link_count == 0 || mover_.confirm_parent(node_id, attributes.parent_id))
    co_return attributes;
  const CallingThread thread = request.get_thread();
  bool is_renaming = lookup_history_.is_renaming(thread);
  bool follows_lookup = lookup_history_.may_hold_lock(thread, node_id);
  const std::optional<SystemCall> call = co_await find_native_call(loop_, kernel_, thread.thread_id, 1s);
  // The kernel sends no LOOKUP for a cached directory that it renames or removes.
  if (call && dentries_.has_entries()) {
    is_renaming |=
        is_rename(*call) && dentries_.has_entry(node_id) && lookup_history_.may_follow_destination(thread);
    follows_lookup |= is_rename(*call) || call->removes_name();
  }
  // The move can need any directory's lock, so only a caller that is known to hold none waits longer.
  Duration timeout = DirectoryMover::kMoveTimeout;
  if (call && !call->may_hold_directory_lock(follows_lookup))
    timeout = client_.get_router().get_request_timeout();
  // No move can succeed under the rename mutex.
  if (is_renaming && (!call || may_be_rename(*call))) timeout = kLockedWaitTimeout;
  const bool may_skip_move = is_renaming && call && is_rename(*call);
  const bool is_moved = co_await mover_.follow_directory(node_id, attributes.parent_id, timeout);
  if (!is_moved && may_skip_move) {
    co_await dentries_.expire_all_entries();
    lookup_history_.record_skipped_move(thread);
  }
  if (is_moved || may_skip_move) co_return co_await fetch_current();
  // The kernel releases its locks and resolves the paths again.
  lookup_history_.finish_rename(request.get_thread());
  mover_.pause_until_moved(request.get_thread_id(), node_id);
  co_return ErrorCode::kStaleHandle;
}

}  // namespace shoal
