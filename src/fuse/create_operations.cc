// open(O_CREAT). The kernel holds the directory's lock during CREATE, so one mount would commit one create at
// a time. Once CREATE has been refused, the kernel sends MKNOD under the lock and OPEN after it, and the
// mount can commit in OPEN. mknod(2) sends the same MKNOD and no OPEN, so that needs the caller's system
// call. Watchers are then told of a create that may still fail. So it is done only for concurrent creators.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <cerrno>

#include "fuse/file_system.h"
#include "fuse/node_paths.h"
#include "fuse/system_call.h"
#include "fuse/thread_status.h"

namespace shoal {
namespace {

// A commit under the directory's lock takes about as long.
constexpr Duration kCallDetectionTimeout = 500us;

}  // namespace

Task<Status> FileSystem::wait_for_removal(const FileCreation& creation) {
  const auto check_existence = [this, &creation]() -> Task<Status> {
    co_return to_status(co_await client_.resolve(to_location(creation.location)));
  };
  return create_conflicts_.wait_for_removal(creation.thread_id, creation.location, check_existence);
}

Task<Result<FileCreation>> FileSystem::prepare_creation(Request& request, NodeLocation location,
                                                        std::uint32_t mode) {
  SHOAL_CO_ASSIGN(const posix::Name name, co_await make_name(location));
  FileCreation creation{
      .thread_id = request.get_thread_id(), .location = std::move(location), .file = {.mode = mode}};
  SHOAL_CO_ASSIGN(creation.file,
                  co_await posix::authorize_creation(client_, request.get_caller(), name, creation.file));
  co_return creation;
}

Task<Result<Attributes>> FileSystem::commit_creation(const FileCreation& creation) {
  const Result<Attributes> created = co_await client_.create(to_location(creation.location), creation.file);
  if (created) create_conflicts_.record_success(creation.thread_id);
  co_return created;
}

// The kernel found no such name, but another mount may have created it since.
Task<Result<Attributes>> FileSystem::commit_until_decided(const FileCreation& creation) {
  while (true) {
    const Result<Attributes> created = co_await commit_creation(creation);
    if (created.code() != ErrorCode::kExists || (creation.open_flags & O_EXCL) != 0) co_return created;
    SHOAL_CO_TRY(co_await wait_for_removal(creation));
  }
}

Task<> FileSystem::retract_creation(NodeLocation location, bool may_exist) {
  creations_.begin_retraction(location);
  const absl::Cleanup end_retraction = [&] { creations_.end_retraction(location); };
  while (may_exist && nodes_.find_state(location.parent) != nullptr) {
    const Result<Resolved> found = co_await client_.resolve(to_location(location));
    if (found) co_return;
    may_exist = found.code() == ErrorCode::kTimeout;
  }
  const std::optional<std::vector<std::string>> names = nodes_.find_path(location.parent);
  if (!names || is_closing_) co_return;
  const std::function<int()> remove = [mount_point = kernel_.get_mount_point(), names = *names,
                                       name = location.name] {
    return ::unlinkat(open_names(mount_point, names).get(), name.c_str(), 0);
  };
  co_await kernel_.call(remove);
}

void FileSystem::abandon_creation(FileCreation& creation) {
  creation.is_started = true;
  creations_.set_result(creation, ErrorCode::kStaleHandle);
  retraction_tasks_.spawn(retract_creation(creation.location, /*may_exist=*/true));
}

Task<> FileSystem::poll_overdue_creations() {
  while (!creations_.empty()) {
    co_await sleep_for(loop_, FileCreations::kStartTimeout);
    for (const std::shared_ptr<FileCreation>& creation : creations_.list_overdue_creations()) {
      // A running thread shows no system call, and can go to sleep between two of these reads.
      const auto is_opening = [&] { return find_creating_call(creation->thread_id).open_flags.has_value(); };
      if (!is_opening() && !is_runnable(creation->thread_id) && !is_opening()) abandon_creation(*creation);
    }
  }
}

Task<Status> FileSystem::create_file(Request& request, NodeLocation location, std::uint32_t mode, int flags) {
  if (find_creating_call(request.get_thread_id()).open_flags) {
    has_refused_create_ = true;
    request.send_reply(fuse_reply_err, ENOSYS);
    co_return {};
  }
  SHOAL_CO_ASSIGN(FileCreation creation, co_await prepare_creation(request, location, mode));
  creation.open_flags = flags;
  SHOAL_CO_ASSIGN(const Attributes attributes, co_await commit_until_decided(creation));
  if ((flags & O_ACCMODE) == O_RDWR) co_await sync_barrier_.try_arm(kLockedWaitTimeout);
  const fuse_entry_param entry = make_entry(add_new_node(location, attributes), attributes);
  files_.record_creation(attributes.inode_id);
  SHOAL_CO_ASSIGN(const fuse_file_info info,
                  co_await add_file_handle(request, entry.ino, attributes, flags & ~O_TRUNC));
  if (!request.send_reply(fuse_reply_create, &entry, &info)) files_.remove_handle(info.fh);
  co_return {};
}

Task<Status> FileSystem::create_regular_node(Request& request, NodeLocation location, std::uint32_t mode) {
  const auto is_open = [this](NodeId node_id) {
    return files_.find_cache(nodes_.get_inode_id(node_id)) != nullptr;
  };
  const bool defers_commit = has_refused_create_ && creations_.detect_concurrent_creators(
                                                        location.parent, request.get_thread_id(), is_open);
  CreatingCall call{.is_mknod = !has_refused_create_};
  if (defers_commit)
    call = to_creating_call(co_await find_system_call(loop_, request.get_thread_id(), kCallDetectionTimeout));
  if (call.is_mknod) co_return co_await create_node(request, std::move(location), {.mode = mode});
  SHOAL_CO_ASSIGN(FileCreation creation, co_await prepare_creation(request, std::move(location), mode));
  while (!call.open_flags) {
    const Result<Attributes> created = co_await commit_creation(creation);
    // The caller has gone to sleep by now.
    call = find_creating_call(request.get_thread_id());
    if (created.code() != ErrorCode::kExists) {
      SHOAL_CO_TRY(created);
      if (call.is_mknod) {
        reply_entry(request, add_new_node(creation.location, *created), *created);
        co_return {};
      }
      creation.is_started = true;
      creation.result = created;
      break;
    }
    if (call.is_mknod) co_return ErrorCode::kExists;
    if (!call.open_flags) SHOAL_CO_TRY(co_await wait_for_removal(creation));
  }
  creation.open_flags = call.open_flags.value_or(0);
  creation.expects_open = call.open_flags.has_value();
  if (!creation.is_started && !defers_commit) {
    SHOAL_CO_ASSIGN(creation.result, co_await commit_until_decided(creation));
    creation.is_started = true;
  }
  const NodeId node_id = nodes_.add_created_file();
  const Attributes attributes = creation.get_attributes();
  permissions_.record_permissions(node_id, attributes);
  creations_.cancel_retraction(creation.location);
  creations_.add(node_id, std::move(creation));
  if (defers_commit && creation_poller_.empty()) creation_poller_.spawn(poll_overdue_creations());
  // This saves the GETATTR of the creator's permission check. No lookup returns the node until it is bound.
  fuse_entry_param entry = make_entry(node_id, attributes);
  entry.attr_timeout = std::chrono::duration<double>(FileCreations::kStartTimeout).count();
  if (!request.send_reply(fuse_reply_entry, &entry)) forget_node(node_id, 1);
  co_return {};
}

Task<Result<bool>> FileSystem::open_created_file(Request& request, NodeId node_id, int flags) {
  const std::shared_ptr<FileCreation> creation = creations_.find(node_id);
  if (!creation) co_return false;
  kernel_.invalidate_attributes(node_id);
  creations_.record_open(*creation);
  if (!std::exchange(creation->is_started, true)) {
    const Result<Attributes> created = co_await commit_until_decided(*creation);
    creations_.set_result(*creation, created);
    const bool name_exists =
        created || created.code() == ErrorCode::kExists || created.code() == ErrorCode::kStaleHandle;
    if (created.code() == ErrorCode::kTimeout) {
      retraction_tasks_.spawn(retract_creation(creation->location, /*may_exist=*/true));
    } else if (!name_exists) {
      co_await retract_creation(creation->location, /*may_exist=*/false);
    }
  }
  // A fanotify listener opens the file first, while the creator waits.
  const bool is_creator = request.get_thread_id() == creation->thread_id;
  if (is_creator) creations_.remove(node_id);
  SHOAL_CO_ASSIGN(const Attributes attributes, creation->result.value_or(ErrorCode::kStaleHandle));
  nodes_.bind_created_file(node_id, attributes.inode_id);
  files_.record_creation(attributes.inode_id);
  if (is_creator) SHOAL_CO_TRY(co_await reply_open(request, node_id, attributes, flags & ~O_TRUNC));
  co_return is_creator;
}

}  // namespace shoal
