#include "mount/snapshot/snapshot_file_system.h"

#include <fcntl.h>

#include <span>

#include "client/file_status.h"
#include "mount/file_system.h"
#include "posix/extended_attributes.h"
#include "posix/permissions.h"
#include "protocol/inode_number.h"

namespace shoal {
namespace {

constexpr double kCacheTimeoutSeconds = 24 * 3600;
// seekdir can go back by this many entries.
constexpr std::size_t kMaxKeptEntryCount = 262144;
// The kernel's flag for the open of an execve.
constexpr int kExecuteFlag = 0x20;

SnapshotFileSystem& get_file_system(fuse_req_t handle) {
  return *static_cast<SnapshotFileSystem*>(fuse_req_userdata(handle));
}

void configure_connection(void* /*file_system*/, fuse_conn_info* connection) {
  connection->want |= connection->capable & (FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_POSIX_ACL);
}

}  // namespace

SnapshotFileSystem::SnapshotFileSystem(Client& client, SnapshotReader reader, SnapshotInode root,
                                       bool squashes_root)
    : client_(client), reader_(reader), squashes_root_(squashes_root) {
  nodes_[FUSE_ROOT_ID] = std::make_shared<Node>(Node{std::move(root), reader_.get_root_id(), INT64_MAX});
}

template <typename Operation, typename... Arguments>
void SnapshotFileSystem::dispatch(fuse_req_t handle, Operation operation, NodeId node_id,
                                  Arguments... arguments) {
  SnapshotFileSystem& file_system = get_file_system(handle);
  file_system.operations_.spawn(
      file_system.run_operation(handle, operation, file_system.nodes_.at(node_id), std::move(arguments)...));
}

template <typename Operation, typename... Arguments>
Task<> SnapshotFileSystem::run_operation(fuse_req_t handle, Operation operation, NodePointer node,
                                         Arguments... arguments) {
  EventLoop& loop = reader_.get_router().get_loop();
  Request request(loop, handle, make_caller(*fuse_req_ctx(handle), {}, squashes_root_),
                  /*is_repeated=*/false);
  request.enable_abandonment();
  const Status status = co_await (this->*operation)(request, *node, std::move(arguments)...);
  if (status) co_return;
  if (!status.error().message.empty()) loop.get_logger().warn("{}", status.error().message);
  request.send_reply(fuse_reply_err, to_errno(status.code()));
}

fuse_lowlevel_ops SnapshotFileSystem::make_operation_table() {
  fuse_lowlevel_ops table = {};
  table.init = configure_connection;
  table.lookup = [](fuse_req_t handle, NodeId parent, const char* name) {
    dispatch(handle, &SnapshotFileSystem::look_up_name, parent, std::string(name));
  };
  table.forget = [](fuse_req_t handle, NodeId node_id, std::uint64_t lookup_count) {
    get_file_system(handle).forget_node(node_id, lookup_count);
    fuse_reply_none(handle);
  };
  table.getattr = [](fuse_req_t handle, NodeId node_id, fuse_file_info* /*file*/) {
    dispatch(handle, &SnapshotFileSystem::get_attributes, node_id);
  };
  table.readlink = [](fuse_req_t handle, NodeId node_id) {
    dispatch(handle, &SnapshotFileSystem::read_symlink, node_id);
  };
  table.getxattr = [](fuse_req_t handle, NodeId node_id, const char* name, std::size_t size) {
    dispatch(handle, &SnapshotFileSystem::read_extended_attribute, node_id, std::optional<std::string>(name),
             size);
  };
  table.listxattr = [](fuse_req_t handle, NodeId node_id, std::size_t size) {
    dispatch(handle, &SnapshotFileSystem::read_extended_attribute, node_id, std::optional<std::string>(),
             size);
  };
  table.open = table.opendir = [](fuse_req_t handle, NodeId node_id, fuse_file_info* file) {
    dispatch(handle, &SnapshotFileSystem::open_node, node_id, file->flags);
  };
  table.read = [](fuse_req_t handle, NodeId node_id, std::size_t size, off_t offset,
                  fuse_file_info* /*file*/) {
    dispatch(handle, &SnapshotFileSystem::read_file, node_id, static_cast<std::uint64_t>(offset), size);
  };
  table.lseek = [](fuse_req_t handle, NodeId node_id, off_t offset, int whence, fuse_file_info* /*file*/) {
    dispatch(handle, &SnapshotFileSystem::seek_file, node_id, static_cast<std::uint64_t>(offset), whence);
  };
  table.readdir = [](fuse_req_t handle, NodeId node_id, std::size_t size, off_t offset,
                     fuse_file_info* file) {
    dispatch(handle, &SnapshotFileSystem::read_directory, node_id, file->fh,
             static_cast<std::uint64_t>(offset), size);
  };
  table.releasedir = [](fuse_req_t handle, NodeId /*node_id*/, fuse_file_info* file) {
    get_file_system(handle).directory_handles_.erase(file->fh);
    fuse_reply_err(handle, 0);
  };
  table.statfs = [](fuse_req_t handle, NodeId /*node_id*/) {
    dispatch(handle, &SnapshotFileSystem::get_usage, FUSE_ROOT_ID);
  };
  return table;
}

void SnapshotFileSystem::forget_node(NodeId node_id, std::uint64_t lookup_count) {
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return;
  node->second->lookup_count -= lookup_count;
  if (node->second->lookup_count == 0) nodes_.erase(node);
}

Task<Status> SnapshotFileSystem::look_up_name(Request& request, const Node& parent, std::string name) {
  SHOAL_CO_TRY(check_access(request.get_caller(), parent.inode.attributes, X_OK));
  Result<SnapshotInode> inode = co_await reader_.look_up(parent.inode.attributes, std::move(name));
  // The kernel lets root search every directory, so a cached name would bypass root squash.
  fuse_entry_param entry = {.attr_timeout = kCacheTimeoutSeconds,
                            .entry_timeout = squashes_root_ ? 0 : kCacheTimeoutSeconds};
  if (inode.code() != ErrorCode::kNotFound) {
    SHOAL_CO_TRY(inode);
    entry.ino = inode->attributes.inode_id;
    entry.attr = to_stat(inode->attributes);
  }
  if (!request.send_reply(fuse_reply_entry, &entry) || !inode) co_return {};
  NodePointer& node = nodes_[entry.ino];
  if (!node) node = std::make_shared<Node>(Node{*std::move(inode), parent.inode.attributes.inode_id});
  ++node->lookup_count;
  co_return {};
}

Task<Status> SnapshotFileSystem::get_attributes(Request& request, const Node& node) {
  const struct stat status = to_stat(node.inode.attributes);
  request.send_reply(fuse_reply_attr, &status, kCacheTimeoutSeconds);
  co_return {};
}

Task<Status> SnapshotFileSystem::read_symlink(Request& request, const Node& node) {
  request.send_reply(fuse_reply_readlink, node.inode.symlink_target.c_str());
  co_return {};
}

Task<Status> SnapshotFileSystem::read_extended_attribute(Request& request, const Node& node,
                                                         std::optional<std::string> name,
                                                         std::size_t buffer_size) {
  const SnapshotInode& inode = node.inode;
  if (name) SHOAL_CO_TRY(posix::check_attribute_name(*name));
  SHOAL_CO_ASSIGN(const std::string value,
                  name ? posix::get_extended_attribute(request.get_caller(), inode.attributes,
                                                       inode.extended_attributes, *name)
                       : Result<std::string>(
                             posix::list_extended_attributes(inode.attributes, inode.extended_attributes)));
  if (buffer_size == 0) {
    request.send_reply(fuse_reply_xattr, value.size());
  } else if (value.size() > buffer_size) {
    request.send_reply(fuse_reply_err, ERANGE);
  } else {
    request.send_reply(fuse_reply_buf, value.data(), value.size());
  }
  co_return {};
}

Task<Status> SnapshotFileSystem::open_node(Request& request, const Node& node, int flags) {
  if ((flags & O_ACCMODE) != O_RDONLY) co_return ErrorCode::kReadOnly;
  SHOAL_CO_TRY(
      check_access(request.get_caller(), node.inode.attributes, (flags & kExecuteFlag) != 0 ? X_OK : R_OK));
  const bool is_directory = S_ISDIR(node.inode.attributes.mode);
  fuse_file_info file = {};
  file.keep_cache = 1;
  file.fh = ++last_handle_id_;
  if (request.send_reply(fuse_reply_open, &file) && is_directory)
    directory_handles_[file.fh] = std::make_shared<DirectoryHandle>(reader_.get_router().get_loop());
  co_return {};
}

Task<Status> SnapshotFileSystem::read_file(Request& request, const Node& node, std::uint64_t offset,
                                           std::size_t length) {
  SHOAL_CO_ASSIGN(const Bytes content, co_await reader_.read_content(node.inode, offset, length));
  const std::string_view data = content.view();
  request.send_reply(fuse_reply_buf, data.data(), data.size());
  co_return {};
}

// Block maps have no versions, so only whole chunks count as holes.
Task<Status> SnapshotFileSystem::seek_file(Request& request, const Node& node, std::uint64_t offset,
                                           int whence) {
  const Attributes& file = node.inode.attributes;
  const IntervalSet chunks =
      file.hole_size == 0 ? IntervalSet({0, UINT32_MAX}) : get_possible_chunks(node.inode);
  const Interval* next = offset < file.size ? chunks.find_next(get_chunk_index(offset)) : nullptr;
  if (offset >= file.size || (whence == SEEK_DATA && next == nullptr)) {
    request.send_reply(fuse_reply_err, ENXIO);
    co_return {};
  }
  if (whence == SEEK_DATA) {
    offset = std::max(offset, get_chunk_start(next->begin));
  } else if (chunks.contains(get_chunk_index(offset))) {
    offset = std::min(file.size, get_chunk_start(next->end));
  }
  request.send_reply(fuse_reply_lseek, static_cast<off_t>(offset));
  co_return {};
}

Task<Status> SnapshotFileSystem::fetch_entries(const Node& node, DirectoryHandle& handle,
                                               std::uint64_t offset) {
  if (!handle.stream || (offset == 0 && handle.first_offset != 0)) {
    handle.stream = reader_.open_directory(node.inode.attributes);
    handle.entries = {{".", node.inode.attributes.inode_id, S_IFDIR}, {"..", node.parent_id, S_IFDIR}};
    handle.first_offset = 0;
    handle.is_finished = false;
  }
  // A second listing can have another order.
  if (offset < handle.first_offset) {
    co_return make_error(ErrorCode::kInvalidArgument, "seekdir goes back by more than {} entries: offset={}",
                         kMaxKeptEntryCount, offset);
  }
  while (!handle.is_finished && offset >= handle.first_offset + handle.entries.size()) {
    for (; handle.entries.size() > kMaxKeptEntryCount; ++handle.first_offset) handle.entries.pop_front();
    SHOAL_CO_ASSIGN(std::vector<DirectoryEntry> page, co_await handle.stream->read_page());
    handle.is_finished = page.empty();
    std::ranges::move(page, std::back_inserter(handle.entries));
  }
  co_return {};
}

Task<Status> SnapshotFileSystem::read_directory(Request& request, const Node& node, std::uint64_t handle_id,
                                                std::uint64_t offset, std::size_t buffer_size) {
  const std::shared_ptr<DirectoryHandle> handle = directory_handles_.at(handle_id);
  // The read of a killed caller may still be running.
  const auto permit = co_await handle->readers.acquire_permit();
  SHOAL_CO_TRY(co_await fetch_entries(node, *handle, offset));
  std::string buffer(buffer_size, '\0');
  std::size_t length = 0;
  for (; offset < handle->first_offset + handle->entries.size(); ++offset) {
    const DirectoryEntry& entry = handle->entries[offset - handle->first_offset];
    struct stat status = {};
    status.st_ino = encode_inode_number(entry.inode_id);
    status.st_mode = entry.file_type;
    const std::size_t entry_size =
        fuse_add_direntry(nullptr, buffer.data() + length, buffer_size - length, entry.name.c_str(), &status,
                          static_cast<off_t>(offset + 1));
    if (entry_size > buffer_size - length) break;
    length += entry_size;
  }
  request.send_reply(fuse_reply_buf, buffer.data(), length);
  co_return {};
}

Task<Status> SnapshotFileSystem::get_usage(Request& request, const Node& /*node*/) {
  SHOAL_CO_ASSIGN(const pb::VolumeUsage usage, co_await client_.get_usage());
  const struct statvfs status = to_statvfs({.usage = usage});
  request.send_reply(fuse_reply_statfs, &status);
  co_return {};
}

}  // namespace shoal
