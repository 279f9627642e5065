// open(O_CREAT). The file is committed before the reply, under the kernel's lock of the directory. So the
// kernel reports no creation that fails, and the file's node id is its inode id.
//
// A concurrent lookup can unhash the negative dentry during CREATE, and /proc then shows the file as deleted.
// Once CREATE has been refused, the kernel sends MKNOD, which rehashes the dentry, and then OPEN. MKNOD has
// no O_EXCL, so the mount refuses CREATE only if it can read its caller's system call.
#include <fcntl.h>

#include <cerrno>

#include "mount/file_system.h"
#include "mount/procfs/system_call.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// The mount can read a request before its caller has gone to sleep, and /proc shows no call until then.
Task<CreatingCall> find_creating_call(EventLoop& loop, Client& client, const Request& request) {
  co_return to_creating_call(
      co_await find_system_call(loop, request.get_thread_id(), client.get_router().get_request_timeout()));
}

}  // namespace

// The kernel found no such name, but another mount may have created it since.
Task<Result<Attributes>> FileSystem::commit_creation(const Request& request, NodeLocation location,
                                                     std::uint32_t mode, std::optional<int> flags) {
  name_prefetcher_.start_prefetch(location.parent, request.get_thread_id());
  SHOAL_CO_ASSIGN(const posix::Name name, co_await make_name(location));
  const CreateConflicts::ExistenceCheck check_existence = [&]() -> Task<Status> {
    co_return to_status(co_await client_.resolve(name.get_location()));
  };
  const NewFile file{.mode = mode};
  while (true) {
    const Result<Attributes> created =
        co_await posix::create_inode(client_, request.get_caller(), name, file);
    if (created) create_conflicts_.record_success(request.get_thread_id());
    if (created.code() != ErrorCode::kExists) co_return created;
    CreatingCall call{.open_flags = flags};
    if (!flags) call = co_await find_creating_call(loop_, client_, request);
    if (call.is_mknod || (call.open_flags.value_or(0) & O_EXCL) != 0) co_return created;
    SHOAL_CO_TRY(
        co_await create_conflicts_.wait_for_removal(request.get_thread_id(), location, check_existence));
  }
}

Task<Status> FileSystem::create_file(Request& request, NodeLocation location, std::uint32_t mode, int flags) {
  const CreatingCall call = co_await find_creating_call(loop_, client_, request);
  if (call.open_flags) {
    has_refused_create_ = true;
    request.send_reply(fuse_reply_err, ENOSYS);
    co_return {};
  }
  SHOAL_CO_ASSIGN(const Attributes attributes, co_await commit_creation(request, location, mode, flags));
  if ((flags & O_ACCMODE) == O_RDWR) co_await sync_barrier_.try_arm(kLockedWaitTimeout);
  const fuse_entry_param entry = make_entry(add_new_node(location, attributes), attributes);
  SHOAL_CO_ASSIGN(const fuse_file_info info,
                  co_await add_file_handle(request, entry.ino, attributes, flags & ~O_TRUNC));
  files_.find_cache(attributes.inode_id)->get_write_path().record_creation();
  if (!request.send_reply(fuse_reply_create, &entry, &info)) files_.remove_handle(info.fh);
  co_return {};
}

Task<Status> FileSystem::create_regular_node(Request& request, NodeLocation location, std::uint32_t mode) {
  if (!has_refused_create_) co_return co_await create_node(request, std::move(location), {.mode = mode});
  SHOAL_CO_ASSIGN(const Attributes attributes,
                  co_await commit_creation(request, location, mode, std::nullopt));
  CreatingCall call;
  if (options_.squashes_root) call = co_await find_creating_call(loop_, client_, request);
  const NodeId node_id = add_new_node(location, attributes);
  nodes_.find_state(node_id)->creating_thread_id = request.get_thread_id();
  if (options_.squashes_root && !call.is_mknod)
    nodes_.find_state(node_id)->creator_key = request.get_thread().get_key();
  reply_entry(request, node_id, attributes);
  co_return {};
}

bool FileSystem::is_creator(const Request& request, NodeId node_id) {
  const NodeState* node = nodes_.find_state(node_id);
  return node != nullptr && node->creator_key == request.get_thread().get_key();
}

Task<Result<bool>> FileSystem::open_created_file(Request& request, NodeId node_id, int flags) {
  if (!is_creator(request, node_id)) co_return false;
  nodes_.find_state(node_id)->creator_key.reset();
  SHOAL_CO_ASSIGN(const Attributes permissions, map_missing_inode(co_await get_permissions(node_id)));
  SHOAL_CO_TRY(co_await reply_open(request, node_id, permissions, flags));
  co_return true;
}

}  // namespace shoal
