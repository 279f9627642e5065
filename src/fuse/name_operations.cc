#include <cstdio>

#include "fuse/file_system.h"

namespace shoal {

// The kernel looks up both names of a rename and reports success, without sending the rename, if they have
// one node. That is wrong when another mount made the same rename between the two lookups. So consecutive
// lookups of different names never return the same node, and the servers decide.
Task<Status> FileSystem::look_up_name(Request& request, NodeLocation location) {
  request.enable_abandonment();
  SHOAL_CO_TRY(co_await check_node_access(request.get_caller(), location.parent, X_OK));
  SHOAL_CO_TRY(validate_name(location.name));
  co_await creations_.wait_for_results(location.parent, location.name);
  const Result<Resolved> resolved = co_await client_.resolve(to_location(location));

  ThreadLookups& lookups = request.get_lookups();
  if (lookups.latest.location != location) lookups.previous = std::move(lookups.latest);
  lookups.latest = {.location = std::move(location), .finished_at = loop_.now()};
  if (resolved) {
    create_conflicts_.record_found_name(request.get_thread_id(), lookups.latest.location);
    lookups.latest.node_id = add_node(lookups.latest.location, resolved->attributes, lookups.previous);
    lookups.latest.attributes = resolved->attributes;
    reply_entry(request, lookups.latest.node_id, resolved->attributes);
  }
  lookup_history_.store_lookups(request.get_thread_id(), std::move(lookups));
  co_return to_status(resolved);
}

Task<Result<Attributes>> FileSystem::check_directory_change(const Caller& caller, NodeId directory) {
  SHOAL_CO_ASSIGN(const Attributes permissions, co_await get_permissions(directory));
  SHOAL_CO_TRY(check_access(caller, permissions, W_OK | X_OK));
  co_return permissions;
}

Task<Status> FileSystem::check_removal(const Caller& caller, NodeLocation location) {
  if (caller.is_root()) co_return {};
  SHOAL_CO_ASSIGN(const Attributes directory, co_await check_directory_change(caller, location.parent));
  if (!is_restricted_by_sticky_bit(caller, directory)) co_return {};
  const Result<Attributes> target = co_await client_.lookup(to_location(location));
  // The destination of a rename need not exist.
  if (target.code() == ErrorCode::kNotFound) co_return {};
  SHOAL_CO_TRY(target);
  co_return caller.is_owner_or_root(*target) ? Status() : Status(ErrorCode::kNotPermitted);
}

Task<Result<Attributes>> FileSystem::create_inode(const Caller& caller, NodeLocation location, NewFile file) {
  SHOAL_CO_ASSIGN(const Attributes directory, co_await check_directory_change(caller, location.parent));
  set_owner(caller, directory, file);
  co_return co_await client_.create(to_location(location), std::move(file));
}

Task<Status> FileSystem::create_node(Request& request, NodeLocation location, NewFile file) {
  if ((S_ISBLK(file.mode) || S_ISCHR(file.mode)) && !request.get_caller().is_root()) {
    co_return ErrorCode::kNotPermitted;
  }
  SHOAL_CO_ASSIGN(const Attributes attributes,
                  co_await create_inode(request.get_caller(), location, std::move(file)));
  reply_entry(request, add_node(location, attributes), attributes);
  co_return {};
}

// Without default_permissions the kernel's protected_hardlinks rule cannot see the file's permissions.
Task<Status> FileSystem::create_link(Request& request, NodeId node_id, NodeLocation location) {
  const Caller& caller = request.get_caller();
  if (!caller.is_root()) {
    SHOAL_CO_ASSIGN(const Attributes source, co_await get_permissions(node_id));
    SHOAL_CO_TRY(check_link_source(caller, source));
    SHOAL_CO_TRY(co_await check_directory_change(caller, location.parent));
  }
  SHOAL_CO_ASSIGN(const Attributes attributes,
                  co_await client_.link(nodes_.get_inode_id(node_id), to_location(location)));
  nodes_.count_lookup(node_id);
  reply_entry(request, node_id, attributes);
  co_return {};
}

Task<Status> FileSystem::remove_file(Request& request, NodeLocation location) {
  SHOAL_CO_TRY(co_await check_removal(request.get_caller(), location));
  co_return co_await client_.unlink(to_location(location));
}

Task<Status> FileSystem::remove_directory(Request& request, NodeLocation location) {
  SHOAL_CO_TRY(co_await check_removal(request.get_caller(), location));
  SHOAL_CO_TRY(co_await client_.remove_directory(to_location(location)));
  nodes_.remove_entry(location);
  co_return {};
}

Task<Status> FileSystem::rename_entry(Request& request, NodeLocation source, NodeLocation destination,
                                      unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) co_return ErrorCode::kInvalidArgument;
  const Caller& caller = request.get_caller();
  SHOAL_CO_TRY(co_await check_removal(caller, source));
  SHOAL_CO_TRY(co_await check_removal(caller, destination));
  Location from = to_location(source);
  Location to = to_location(destination);
  // A directory's ".." entry changes with its parent.
  const std::optional<NodeId> directory = nodes_.find_directory(source);
  if (directory && from.directory_id != to.directory_id) {
    SHOAL_CO_TRY(co_await check_node_access(caller, *directory, W_OK));
  }
  const RenameMode mode = flags == 0 ? RenameMode::kReplace : RenameMode::kNoReplace;
  SHOAL_CO_TRY(co_await client_.rename(std::move(from), std::move(to), mode));
  nodes_.move_entry(source, destination);
  co_return {};
}

}  // namespace shoal
