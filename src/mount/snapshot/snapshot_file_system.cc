#include "mount/snapshot/snapshot_file_system.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/xattr.h>
#include <sys/uio.h>

#include <span>

#include "base/runtime/async.h"
#include "client/file_status.h"
#include "mount/file_system.h"
#include "mount/operations/attribute_replies.h"
#include "mount/operations/squashed_call.h"
#include "mount/page_cache/kernel_file.h"
#include "mount/procfs/id_map.h"
#include "mount/remount.h"
#include "posix/permissions.h"
#include "protocol/inode_number.h"

namespace shoal {
namespace {

constexpr double kEntryTimeoutSeconds = 24 * 3600;
constexpr Duration kOpenFilePollPeriod = 250ms;
// seekdir can go back by this many entries.
constexpr std::size_t kMaxKeptEntryCount = 262144;
// The kernel's flag for the open of an execve.
constexpr int kExecuteFlag = 0x20;

SnapshotFileSystem& get_file_system(fuse_req_t handle) {
  return *static_cast<SnapshotFileSystem*>(fuse_req_userdata(handle));
}

void configure_connection(void* /*file_system*/, fuse_conn_info* connection) {
  // With FUSE_CAP_AUTO_INVAL_DATA, a read renews expired attributes.
  connection->want |=
      connection->capable & (FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_CACHE_SYMLINKS | FUSE_CAP_POSIX_ACL);
}

}  // namespace

SnapshotFileSystem::SnapshotFileSystem(Client& client, KernelCaller& kernel, Watchdog& watchdog,
                                       SnapshotReader reader, SnapshotInode root, bool squashes_root,
                                       MountOptions mount_options)
    : client_(client),
      kernel_(kernel),
      watchdog_(watchdog),
      reader_(reader),
      squashes_root_(squashes_root),
      mount_options_(std::move(mount_options)) {
  nodes_[FUSE_ROOT_ID] = make_node(std::move(root), reader_.get_root_id());
  nodes_[FUSE_ROOT_ID]->lookup_count = INT64_MAX;
  operations_.spawn(watch_open_files());
}

void SnapshotFileSystem::attach_session(fuse_session* session) {
  session_ = session;
  request_reader_.emplace(watchdog_.get_shared_requests(), fuse_session_fd(session));
  const fuse_custom_io io = {
      .writev =
          [](int descriptor, iovec* parts, int part_count, void* file_system) {
            static_cast<SnapshotFileSystem*>(file_system)
                ->request_reader_->record_reply(static_cast<const fuse_out_header*>(parts->iov_base)->unique);
            return ::writev(descriptor, parts, part_count);
          },
      .read =
          [](int /*descriptor*/, void* buffer, std::size_t size, void* file_system) {
            return static_cast<SnapshotFileSystem*>(file_system)
                ->request_reader_->read_request({static_cast<char*>(buffer), size});
          }};
  SHOAL_CHECK(fuse_session_custom_io(session, &io, fuse_session_fd(session)) == 0);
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
  Status status = co_await lease_.wait_until_valid();
  if (status) status = co_await (this->*operation)(request, *node, std::move(arguments)...);
  if (status) co_return;
  // The router has logged an eviction.
  if (!status.error().message.empty() && status.code() != ErrorCode::kEvicted)
    loop.get_logger().warn("{}", status.error().message);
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
  table.release = [](fuse_req_t handle, NodeId node_id, fuse_file_info* /*file*/) {
    get_file_system(handle).release_file(node_id);
    fuse_reply_err(handle, 0);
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

SnapshotFileSystem::NodePointer SnapshotFileSystem::make_node(SnapshotInode inode, InodeId parent_id) {
  const bool has_extended_attributes = !inode.extended_attributes.empty();
  if (has_extended_attributes)
    recent_extended_attributes_[inode.attributes.inode_id] = std::exchange(inode.extended_attributes, {});
  return std::make_shared<Node>(Node{std::move(inode), has_extended_attributes, parent_id});
}

bool SnapshotFileSystem::needs_call_checks(const Attributes& inode) const {
  // The kernel gives a member of an unmapped group the permissions of others.
  const bool may_exclude_group =
      !inode.access_acl.empty() || (inode.mode & ~(inode.mode >> 3) & S_IRWXO) != 0;
  return squashes_root_ || (may_exclude_group && !is_mapped_gid(inode.gid));
}

double SnapshotFileSystem::get_attribute_timeout(const Attributes& inode) const {
  return needs_call_checks(inode) ? 0 : std::chrono::duration<double>(lease_.get_remaining_time()).count();
}

Task<> SnapshotFileSystem::watch_open_files() {
  EventLoop& loop = reader_.get_router().get_loop();
  Status status;
  while (status.code() != ErrorCode::kEvicted) {
    co_await sleep_for(loop, kOpenFilePollPeriod);
    if (!open_nodes_.empty()) status = co_await lease_.wait_until_valid();
  }
}

void SnapshotFileSystem::extend_watchdog_entries() {
  for (const auto& [node_id, node] : open_nodes_) node.watchdog_entry->expiry_time = lease_.get_expiry_time();
}

void SnapshotFileSystem::add_file_handle(const Attributes& file) {
  OpenNode& node = open_nodes_[file.inode_id];
  if (node.handle_count++ != 0) return;
  node.watchdog_entry = watchdog_.add_entry(file.inode_id);
  node.watchdog_entry->cached_end = get_kernel_pages(0, file.size).upper();
  // The watchdog handles each expiry time of an entry once, and the entry may have had another node.
  node.watchdog_entry->expiry_time =
      std::max(lease_.get_expiry_time(), reader_.get_router().get_loop().now());
}

void SnapshotFileSystem::release_file(NodeId node_id) {
  if (--open_nodes_[node_id].handle_count == 0) open_nodes_.erase(node_id);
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
  // A cached name would bypass the check above.
  fuse_entry_param entry = {.entry_timeout =
                                needs_call_checks(parent.inode.attributes) ? 0 : kEntryTimeoutSeconds};
  if (inode.code() != ErrorCode::kNotFound) {
    SHOAL_CO_TRY(inode);
    entry.ino = inode->attributes.inode_id;
    entry.attr = to_stat(inode->attributes);
    entry.attr_timeout = get_attribute_timeout(inode->attributes);
  }
  if (!request.send_reply(fuse_reply_entry, &entry) || !inode) co_return {};
  NodePointer& node = nodes_[entry.ino];
  if (!node) node = make_node(*std::move(inode), parent.inode.attributes.inode_id);
  ++node->lookup_count;
  co_return {};
}

Task<Status> SnapshotFileSystem::get_attributes(Request& request, const Node& node) {
  const Attributes& inode = node.inode.attributes;
  if (needs_call_checks(inode)) {
    SHOAL_CO_TRY(co_await check_squashed_call(reader_.get_router().get_loop(), kernel_, request, inode,
                                              reader_.get_root_id()));
  }
  const struct stat status = to_stat(inode);
  request.send_reply(fuse_reply_attr, &status, get_attribute_timeout(inode));
  co_return {};
}

Task<Status> SnapshotFileSystem::read_symlink(Request& request, const Node& node) {
  request.send_reply(fuse_reply_readlink, node.inode.symlink_target.c_str());
  co_return {};
}

Task<Result<posix::AttributeList>> SnapshotFileSystem::fetch_extended_attributes(const Node& node) {
  if (!node.has_extended_attributes) co_return posix::AttributeList();
  const InodeId inode_id = node.inode.attributes.inode_id;
  if (const posix::AttributeList* recent = recent_extended_attributes_.find(inode_id)) co_return *recent;
  SHOAL_CO_ASSIGN(SnapshotInode inode, co_await reader_.get_inode(inode_id));
  co_return recent_extended_attributes_[inode_id] = std::move(inode.extended_attributes);
}

Task<Status> SnapshotFileSystem::read_extended_attribute(Request& request, const Node& node,
                                                         std::optional<std::string> name,
                                                         std::size_t buffer_size) {
  if (name && is_active_option_attribute(*name, mount_options_)) {
    reply_value(request, "", buffer_size);
    co_return {};
  }
  const Attributes& inode = node.inode.attributes;
  if (name) SHOAL_CO_TRY(posix::check_attribute_name(*name));
  posix::AttributeList attributes;
  if (!name || name->starts_with(XATTR_USER_PREFIX)) {
    SHOAL_CO_ASSIGN(attributes, co_await fetch_extended_attributes(node));
  }
  SHOAL_CO_ASSIGN(std::string value,
                  name ? posix::get_extended_attribute(request.get_caller(), inode, attributes, *name)
                       : Result<std::string>(posix::list_extended_attributes(inode, attributes)));
  if (name == XATTR_NAME_POSIX_ACL_ACCESS) {
    const std::size_t stored_size = value.size();
    value = co_await remove_unmapped_entries(reader_.get_router().get_loop(), request, inode.gid, value);
    // The kernel caches no reply that an invalidation has overtaken.
    const NodeId node_id = inode.inode_id == reader_.get_root_id() ? FUSE_ROOT_ID : inode.inode_id;
    if (value.size() != stored_size) fuse_lowlevel_notify_inval_inode(session_, node_id, -1, 0);
  }
  reply_value(request, value, buffer_size);
  co_return {};
}

Task<Status> SnapshotFileSystem::open_node(Request& request, const Node& node, int flags) {
  if ((flags & O_ACCMODE) != O_RDONLY) co_return ErrorCode::kReadOnly;
  SHOAL_CO_TRY(
      check_access(request.get_caller(), node.inode.attributes, (flags & kExecuteFlag) != 0 ? X_OK : R_OK));
  SHOAL_CO_TRY(co_await reader_.check_complete(node.inode));
  const bool is_directory = S_ISDIR(node.inode.attributes.mode);
  fuse_file_info file = {};
  file.keep_cache = 1;
  file.fh = ++last_handle_id_;
  // The process can be paused just after the reply.
  if (!is_directory) add_file_handle(node.inode.attributes);
  const bool is_opened = request.send_reply(fuse_reply_open, &file);
  if (is_opened && is_directory)
    directory_handles_[file.fh] = std::make_shared<DirectoryHandle>(reader_.get_router().get_loop());
  if (!is_opened && !is_directory) release_file(node.inode.attributes.inode_id);
  co_return {};
}

Task<Status> SnapshotFileSystem::read_file(Request& request, const Node& node, std::uint64_t offset,
                                           std::size_t length) {
  SHOAL_CO_ASSIGN(const Bytes content, co_await reader_.read_content(node.inode, offset, length));
  const std::string_view data = content.view();
  request.send_reply(fuse_reply_buf, data.data(), data.size());
  co_return {};
}

Task<Result<std::shared_ptr<const IntervalSet>>> SnapshotFileSystem::fetch_data_chunks(const Node& node) {
  const Attributes& file = node.inode.attributes;
  if (file.hole_size == 0) co_return std::make_shared<const IntervalSet>(Interval{0, UINT32_MAX});
  if (const auto* recent = recent_data_chunks_.find(file.inode_id)) co_return *recent;
  SHOAL_CO_ASSIGN(IntervalSet chunks, co_await reader_.list_data_chunks(node.inode));
  co_return recent_data_chunks_[file.inode_id] = std::make_shared<const IntervalSet>(std::move(chunks));
}

// Block maps have no versions, so only whole chunks count as holes.
Task<Status> SnapshotFileSystem::seek_file(Request& request, const Node& node, std::uint64_t offset,
                                           int whence) {
  const Attributes& file = node.inode.attributes;
  SHOAL_CO_ASSIGN(const std::shared_ptr<const IntervalSet> chunks, co_await fetch_data_chunks(node));
  const Interval* next = offset < file.size ? chunks->find_next(get_chunk_index(offset)) : nullptr;
  if (offset >= file.size || (whence == SEEK_DATA && next == nullptr)) {
    request.send_reply(fuse_reply_err, ENXIO);
    co_return {};
  }
  if (whence == SEEK_DATA) {
    offset = std::max(offset, get_chunk_start(next->begin));
  } else if (chunks->contains(get_chunk_index(offset))) {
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
