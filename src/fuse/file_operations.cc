#include <fcntl.h>

#include "client/lock_conversion.h"
#include "fuse/file_system.h"

namespace shoal {
namespace {

// The kernel's __FMODE_EXEC: the file is opened by execve.
constexpr int kOpenForExecution = 040;

// The reply has 32 bits for the number of copied bytes. This is the limit of read and write too.
constexpr std::uint64_t kMaxCopyLength = 0x7ffff000;

bool is_writable(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

int get_access_mask(int flags) {
  if ((flags & kOpenForExecution) != 0) return X_OK;
  return ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) | (is_writable(flags) ? W_OK : 0);
}

Task<Status> check_locks(const OpenInode& inode) {
  co_return inode.locks ? co_await inode.locks->check_locks() : Status();
}

Task<Result<Bytes>> read_content(const OpenDescription& handle, std::uint64_t offset, std::size_t length) {
  SHOAL_CO_ASSIGN(Bytes content, co_await handle.file->read(offset, length));
  SHOAL_CO_TRY(co_await check_locks(*handle.inode));
  co_return content;
}

}  // namespace

Task<Result<Attributes>> FileSystem::prepare_open(const Caller& caller, Attributes attributes, int flags) {
  SHOAL_CO_TRY(check_access(caller, attributes, get_access_mask(flags)));
  if ((flags & O_TRUNC) == 0) co_return attributes;
  const posix::ChangedInode inode{attributes.inode_id, is_writable(flags), attributes.uid, attributes};
  const AttributeChanges truncation{.size = 0};
  co_return co_await change_attributes(caller, inode, truncation);
}

// The kernel computes the offset of an append from a size that may be outdated, so it must not cache one.
fuse_file_info FileSystem::add_file_handle(const Attributes& permissions, int flags) {
  fuse_file_info info = {};
  info.fh = files_.add_handle(permissions, is_writable(flags));
  info.direct_io = !options_.uses_page_cache || (flags & O_APPEND) != 0;
  return info;
}

void FileSystem::reply_open(Request& request, const Attributes& permissions, int flags) {
  create_conflicts_.record_success(request.get_thread_id());
  const fuse_file_info info = add_file_handle(permissions, flags);
  if (!request.send_reply(fuse_reply_open, &info)) files_.remove_handle(info.fh);
}

// If another mount has replaced or removed the file since the lookup, the open takes effect at the lookup:
// servers keep an unlinked inode for a grace period, which the handle renews.
Task<Status> FileSystem::open_file(Request& request, NodeId node_id, int flags) {
  SHOAL_CO_ASSIGN(const bool is_opened, co_await open_created_file(request, node_id, flags));
  if (is_opened) co_return {};
  // The kernel has just read the permissions, and checked them.
  const PermissionBits checked = nodes_.find_state(node_id)->sent_permissions;
  Attributes permissions{
      .inode_id = nodes_.get_inode_id(node_id), .mode = checked.mode, .uid = checked.uid, .gid = checked.gid};
  if (options_.squashes_root) {
    SHOAL_CO_ASSIGN(permissions, map_missing_inode(co_await get_permissions(node_id)));
  }
  SHOAL_CO_ASSIGN(const Attributes attributes,
                  co_await prepare_open(request.get_caller(), permissions, flags));
  reply_open(request, attributes, flags);
  co_return {};
}

Task<Status> FileSystem::read_file(Request& request, std::uint64_t handle_id, std::uint64_t offset,
                                   std::size_t length) {
  request.enable_abandonment();
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  SHOAL_CO_ASSIGN(const Bytes content, map_missing_inode(co_await read_content(*handle, offset, length)));
  request.send_reply(fuse_reply_buf, content.data(), content.size());
  co_return {};
}

Task<Status> FileSystem::clear_privilege_bits(const Caller& caller, const OpenInode& inode) {
  Attributes attributes = inode.permissions;
  SHOAL_CO_TRY(co_await posix::clear_privilege_bits(client_, caller, attributes));
  files_.update_permissions(attributes);
  co_return {};
}

Task<Status> FileSystem::write_file(Request& request, fuse_file_info info, std::uint64_t offset,
                                    Bytes content) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(info.fh);
  const std::size_t length = content.size();
  // The writeback of a shared mapping has no caller and no open flags.
  const int flags = info.writepage ? 0 : info.flags;
  SHOAL_CO_TRY(co_await check_locks(*handle->inode));
  if (!info.writepage) SHOAL_CO_TRY(co_await clear_privilege_bits(request.get_caller(), *handle->inode));
  if ((flags & O_APPEND) != 0) {
    SHOAL_CO_TRY(map_missing_inode(co_await handle->file->append(std::move(content))));
  } else {
    SHOAL_CO_TRY(map_missing_inode(co_await handle->file->write(offset, std::move(content))));
  }
  if ((flags & O_DSYNC) != 0) SHOAL_CO_TRY(map_missing_inode(co_await handle->file->sync()));
  request.send_reply(fuse_reply_write, length);
  co_return {};
}

Task<Result<std::size_t>> FileSystem::copy_chunk(const Caller& caller, FilePosition source,
                                                 FilePosition destination, std::uint64_t max_length) {
  const std::shared_ptr<OpenDescription> input = files_.get_handle(source.handle_id);
  const std::shared_ptr<OpenDescription> output = files_.get_handle(destination.handle_id);
  const auto length = std::min<std::uint64_t>(max_length, kChunkSize - destination.offset % kChunkSize);
  SHOAL_CO_ASSIGN(const Bytes content, co_await read_content(*input, source.offset, length));
  if (content.empty()) co_return 0;
  SHOAL_CO_TRY(co_await check_locks(*output->inode));
  SHOAL_CO_TRY(co_await clear_privilege_bits(caller, *output->inode));
  SHOAL_CO_TRY(co_await output->file->write(destination.offset, content));
  co_return content.size();
}

// Without this operation, the kernel copies from its page cache, which may be outdated.
Task<Status> FileSystem::copy_range(Request& request, FilePosition source, FilePosition destination,
                                    std::uint64_t length) {
  length = std::min(length, kMaxCopyLength);
  std::uint64_t total_size = 0;
  while (total_size < length) {
    const Result<std::size_t> size = map_missing_inode(
        co_await copy_chunk(request.get_caller(), source, destination, length - total_size));
    if (!size && total_size == 0) co_return size.error();
    if (!size || *size == 0) break;
    source.offset += *size;
    destination.offset += *size;
    total_size += *size;
    if (is_closing_ || request.is_interrupted()) break;
  }
  // The request shows neither O_SYNC nor the mount option sync.
  SHOAL_CO_TRY(co_await sync_file(request, destination.handle_id));
  request.send_reply(fuse_reply_write, total_size);
  co_return {};
}

// Space cannot be reserved, so only hole punching is supported.
Task<Status> FileSystem::allocate_range(Request& request, std::uint64_t handle_id, int mode,
                                        std::uint64_t offset, std::uint64_t length) {
  if (mode != (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE)) co_return ErrorCode::kUnsupported;
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  SHOAL_CO_TRY(co_await clear_privilege_bits(request.get_caller(), *handle->inode));
  co_return map_missing_inode(co_await handle->file->punch_hole(offset, length));
}

Task<Status> FileSystem::seek_file(Request& request, std::uint64_t handle_id, std::uint64_t offset,
                                   SeekTarget target) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  SHOAL_CO_TRY(map_missing_inode(co_await handle->file->sync()));
  SHOAL_CO_ASSIGN(const std::uint64_t position, map_missing_inode(co_await client_.seek_file(
                                                    handle->inode->permissions.inode_id, offset, target)));
  request.send_reply(fuse_reply_lseek, static_cast<off_t>(position));
  co_return {};
}

Task<Status> FileSystem::sync_file(Request& /*request*/, std::uint64_t handle_id) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  SHOAL_CO_TRY(map_missing_inode(co_await handle->file->sync()));
  co_return co_await check_locks(*handle->inode);
}

// Sent by every close, which releases the process's fcntl locks on the file, whichever handle set them.
Task<Status> FileSystem::flush_file(Request& /*request*/, fuse_file_info info) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(info.fh);
  handle->lock_owners.erase(std::pair(info.lock_owner, false));
  const Status synced = handle->is_writable ? map_missing_inode(co_await handle->file->sync()) : Status();
  if (handle->inode->locks) {
    SHOAL_CO_TRY(
        co_await handle->inode->locks->unlock(make_whole_file_lock(info.lock_owner, /*is_flock=*/false)));
    // If this is the last close, it returns before release_file has unlocked.
    const auto lock_owners = handle->lock_owners;
    for (const auto& [owner_id, is_flock] : lock_owners)
      co_await handle->inode->locks->announce_release(make_whole_file_lock(owner_id, is_flock));
  }
  co_return synced;
}

// Sent in the background, once the last descriptor and mapping of the handle are gone.
Task<Status> FileSystem::release_file(Request& request, fuse_file_info info) {
  // The kernel ignores the result, and limits the number of background requests.
  request.send_reply(fuse_reply_err, 0);
  co_await close_file_handle(info.fh);
  co_return {};
}

// A shared mapping may have been written back after the last close.
Task<> FileSystem::close_file_handle(std::uint64_t handle_id) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  if (handle->is_writable) {
    if (const Status status = co_await handle->file->sync(); !status) {
      loop_.get_logger().error("writes to closed inode {} were not saved: {}",
                               handle->inode->permissions.inode_id, status.error().to_string());
    }
  }
  // These are the locks of flock and F_OFD_SETLK. A failure means that they have expired, or will.
  for (const auto& [owner_id, is_flock] : handle->lock_owners) {
    static_cast<void>(co_await handle->inode->locks->unlock(make_whole_file_lock(owner_id, is_flock)));
  }
  files_.remove_handle(handle_id);
}

}  // namespace shoal
