#include <fcntl.h>

#include "client/file_status.h"
#include "fuse/file_system.h"
#include "fuse/system_call.h"

namespace shoal {
namespace {

// The reply has 32 bits for the number of copied bytes. This is the limit of read and write too.
constexpr std::uint64_t kMaxCopyLength = 0x7ffff000;
// The submitter of an asynchronous write may never go to sleep.
constexpr Duration kAppendDetectionTimeout = 20ms;

// For a READ or WRITE. The kernel names a lock owner only if it bypasses the page cache.
bool is_direct_io(const fuse_file_info& info) { return info.lock_owner != 0; }

Task<Status> check_locks(const OpenInode& inode) {
  co_return inode.locks ? co_await inode.locks->check_locks() : Status();
}

Task<Result<Bytes>> read_content(const OpenDescription& handle, std::uint64_t offset, std::size_t length) {
  SHOAL_CO_ASSIGN(Bytes content, co_await handle.file->read(offset, length));
  SHOAL_CO_TRY(co_await check_locks(*handle.inode));
  co_return content;
}

}  // namespace

Task<Status> FileSystem::validate_cache(Request& request, NodeId node_id, std::uint64_t handle_id) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  request.enable_abandonment();
  SHOAL_CO_TRY(co_await check_locks(*handle->inode));
  co_return co_await get_attributes(request, node_id);
}

Task<Status> FileSystem::read_file(Request& request, fuse_file_info info, std::uint64_t offset,
                                   std::size_t length) {
  request.enable_abandonment();
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(info.fh);
  CachedFile& cache = *handle->inode->cache;
  if (!is_direct_io(info)) {
    co_return map_missing_inode(
        co_await cache.fill_pages(request, *handle->file, handle->node_id, offset, length));
  }
  // Such a kernel does not write back modified pages before a direct read.
  const PageRanges pages(get_pages(offset, length));
  if (!can_map_direct_io_ && cache.allows_writable_mapping()) co_await cache.remove_pages(pages);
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

Task<bool> FileSystem::detect_append(const OpenDescription& handle, const KernelWrite& write) {
  CachedFile& cache = *handle.inode->cache;
  if (cache.is_unknown_offset(write.offset)) co_return true;
  if (!cache.may_be_end_of_file(write.offset) ||
      (handle.file->is_only_writer() && !handle.was_last_write_append))
    co_return false;
  const std::optional<SystemCall> call =
      co_await find_system_call(loop_, write.thread_id, kAppendDetectionTimeout);
  co_return call && call->is_appending_write();
}

Task<Status> FileSystem::write_content(const Caller& caller, OpenDescription& handle, KernelWrite write) {
  SHOAL_CO_TRY(co_await check_locks(*handle.inode));
  SHOAL_CO_TRY(co_await clear_privilege_bits(caller, *handle.inode));
  co_return co_await handle.inode->cache->write_content(*handle.file, std::move(write));
}

Task<Status> FileSystem::write_back(Request& request, std::uint64_t handle_id, std::uint64_t offset,
                                    Bytes content) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  SHOAL_CO_TRY(map_missing_inode(co_await handle->inode->cache->write_back(*handle->file, offset, content)));
  request.send_reply(fuse_reply_write, content.size());
  co_return {};
}

Task<Status> FileSystem::write_file(Request& request, fuse_file_info info, std::uint64_t offset,
                                    Bytes content) {
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(info.fh);
  const std::size_t length = content.size();
  KernelWrite write{.node_id = handle->node_id,
                    .thread_id = request.get_thread_id(),
                    .offset = offset,
                    .content = std::move(content),
                    .is_append = (info.flags & O_APPEND) != 0,
                    .is_in_page_cache = !is_direct_io(info)};
  if (!write.is_append) write.is_append = co_await detect_append(*handle, write);
  const bool is_append = handle->was_last_write_append = write.is_append;
  Task<Status> unordered = write_content(request.get_caller(), *handle, std::move(write));
  Task<Status> ordered =
      is_append ? handle->inode->appends.run_append(std::move(unordered)) : std::move(unordered);
  const Status status = map_missing_inode(co_await ordered);
  if (!status) handle->failed_writer_id = request.get_thread_id();
  SHOAL_CO_TRY(status);
  if ((info.flags & O_DSYNC) != 0) SHOAL_CO_TRY(map_missing_inode(co_await handle->file->sync()));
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
  const KernelWrite write{.node_id = output->node_id, .offset = destination.offset, .content = content};
  SHOAL_CO_TRY(co_await write_content(caller, *output, write));
  co_return content.size();
}

Task<Status> FileSystem::copy_range(Request& request, FilePosition source, FilePosition destination,
                                    std::uint64_t length) {
  length = std::min(length, kMaxCopyLength);
  // After the reply, the kernel discards the first and last page whole, even if a mapping has modified them.
  const std::shared_ptr<CachedFile> cache = files_.get_handle(destination.handle_id)->inode->cache;
  const CachedFile::ActivityGuard blocked_fills = cache->block_fills(destination.offset, length);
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

Task<Status> FileSystem::allocate_range(Request& request, std::uint64_t handle_id, int mode,
                                        std::uint64_t offset, std::uint64_t length) {
  SHOAL_CO_ASSIGN(const AllocationMode allocation_mode, parse_allocation_mode(mode));
  const std::shared_ptr<OpenDescription> handle = files_.get_handle(handle_id);
  SHOAL_CO_TRY(co_await clear_privilege_bits(request.get_caller(), *handle->inode));
  co_return map_missing_inode(
      co_await handle->inode->cache->allocate_range(*handle->file, offset, length, allocation_mode));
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

}  // namespace shoal
