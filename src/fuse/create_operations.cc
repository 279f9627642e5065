// open(O_CREAT). The kernel holds the directory's lock during CREATE, so one mount would commit one create at
// a time. Once CREATE has been refused, the kernel sends MKNOD under the lock and OPEN after it, and the
// mount commits in OPEN. mknod(2) sends the same MKNOD and no OPEN, so that needs the caller's system call.
#include <fcntl.h>

#include <cerrno>

#include "fuse/file_system.h"
#include "fuse/thread_status.h"

namespace shoal {

Task<Status> FileSystem::wait_for_removal(const FileCreation& creation) {
  const auto check_existence = [this, &creation]() -> Task<Status> {
    co_return to_status(co_await client_.resolve(to_location(creation.location)));
  };
  return create_conflicts_.wait_for_removal(creation.thread_id, creation.location, check_existence);
}

Task<Result<Attributes>> FileSystem::commit_creation(const FileCreation& creation) {
  const Result<Attributes> created =
      co_await create_inode(creation.caller, creation.location, {.mode = creation.mode});
  if (created) create_conflicts_.record_success(creation.thread_id);
  co_return created;
}

// The kernel found no such name, but another mount may have created it since.
Task<Result<Attributes>> FileSystem::create_or_find_file(const FileCreation& creation) {
  while (true) {
    const Result<Attributes> created = co_await commit_creation(creation);
    if (created.code() != ErrorCode::kExists || (creation.open_flags & O_EXCL) != 0) co_return created;
    const Result<Attributes> existing = co_await client_.lookup(to_location(creation.location));
    if (existing.code() == ErrorCode::kNotFound) continue;
    SHOAL_CO_TRY(existing);
    if (S_ISREG(existing->mode))
      co_return co_await prepare_open(creation.caller, *existing, creation.open_flags);
    if (S_ISDIR(existing->mode)) co_return ErrorCode::kIsDirectory;
    SHOAL_CO_TRY(co_await wait_for_removal(creation));
  }
}

Task<Status> FileSystem::create_file(Request& request, NodeLocation location, std::uint32_t mode, int flags) {
  if (options_.commits_create_in_open && find_creating_call(request.get_thread_id()).open_flags) {
    has_refused_create_ = true;
    request.send_reply(fuse_reply_err, ENOSYS);
    co_return {};
  }
  const FileCreation creation{.thread_id = request.get_thread_id(),
                              .caller = request.get_caller(),
                              .location = location,
                              .mode = mode,
                              .open_flags = flags};
  SHOAL_CO_ASSIGN(const Attributes attributes, co_await create_or_find_file(creation));
  const fuse_entry_param entry = make_entry(add_node(location, attributes), attributes);
  const fuse_file_info info = add_file_handle(attributes, flags);
  if (!request.send_reply(fuse_reply_create, &entry, &info)) files_.remove_handle(info.fh);
  co_return {};
}

Task<Status> FileSystem::create_regular_node(Request& request, NodeLocation location, std::uint32_t mode) {
  const Caller& caller = request.get_caller();
  CreatingCall call =
      has_refused_create_ ? find_creating_call(request.get_thread_id()) : CreatingCall{.is_mknod = true};
  if (call.is_mknod) co_return co_await create_node(request, std::move(location), {.mode = mode});
  FileCreation creation{
      .thread_id = request.get_thread_id(), .caller = caller, .location = location, .mode = mode};
  if (call.open_flags) SHOAL_CO_TRY(co_await check_directory_change(caller, location.parent));
  while (!call.open_flags) {
    const Result<Attributes> created = co_await commit_creation(creation);
    if (created.code() != ErrorCode::kExists) {
      SHOAL_CO_TRY(created);
      creation.is_started = true;
      creation.result = created;
      break;
    }
    // The caller may have been running before.
    call = find_creating_call(request.get_thread_id());
    if (call.is_mknod) co_return ErrorCode::kExists;
    if (!call.open_flags) SHOAL_CO_TRY(co_await wait_for_removal(creation));
  }
  creation.open_flags = call.open_flags.value_or(0);
  const NodeId node_id = nodes_.add_created_file();
  const Attributes attributes =
      creation.result ? **creation.result
                      : Attributes{.mode = mode, .uid = caller.uid, .gid = caller.gid, .link_count = 1};
  creations_.add(node_id, std::move(creation));
  reply_entry(request, node_id, attributes);
  co_return {};
}

Task<Result<bool>> FileSystem::open_created_file(Request& request, NodeId node_id, int flags) {
  const std::shared_ptr<FileCreation> creation = creations_.find(node_id);
  if (!creation) co_return false;
  if (!std::exchange(creation->is_started, true)) {
    creations_.set_result(*creation, co_await create_or_find_file(*creation));
  }
  // A fanotify listener opens the file first, while the creator waits.
  const bool is_creator = request.get_thread_id() == creation->thread_id;
  if (is_creator) creations_.remove(node_id);
  SHOAL_CO_ASSIGN(const Attributes attributes, creation->result.value_or(ErrorCode::kStaleHandle));
  nodes_.bind_created_file(node_id, attributes.inode_id);
  if (is_creator) reply_open(request, attributes, flags);
  co_return is_creator;
}

}  // namespace shoal
