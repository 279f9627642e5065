#include "fuse/file_system.h"

#include <cerrno>

#include "client/file_status.h"
#include "fuse/thread_status.h"

namespace shoal {
namespace {

// A thread's next request follows a lookup of the same system call within microseconds on an idle host.
constexpr Duration kPrecedingLookupTimeout = 10ms;

Caller make_caller(const fuse_ctx& context, bool squashes_root) {
  if (squashes_root && context.uid == 0) return {.uid = kAnonymousId, .gid = kAnonymousId};
  return {.uid = context.uid,
          .gid = squashes_root && context.gid == 0 ? kAnonymousId : context.gid,
          .has_supplementary_group = [thread_id = context.pid, squashes_root](std::uint32_t group_id) {
            return !(squashes_root && group_id == 0) && is_in_supplementary_group(thread_id, group_id);
          }};
}

}  // namespace

FileSystem::FileSystem(EventLoop& loop, Client& client, FileSystemOptions options)
    : loop_(loop),
      client_(client),
      options_(options),
      files_(client),
      creations_(loop),
      create_conflicts_(loop),
      truncations_(loop),
      operation_finished_(loop) {}

void FileSystem::forget_node(NodeId node_id, std::uint64_t lookup_count) {
  nodes_.forget_node(node_id, lookup_count);
  creations_.remove(node_id);
}

Task<> FileSystem::close_all_files() {
  is_closing_ = true;
  while (!tasks_.empty()) co_await operation_finished_.wait();
  for (const std::uint64_t handle_id : files_.list_handle_ids()) co_await close_file_handle(handle_id);
  directories_.clear();
}

Request FileSystem::make_request(fuse_req_t handle) {
  const fuse_ctx& context = *fuse_req_ctx(handle);
  return {loop_, handle, make_caller(context, options_.squashes_root),
          lookup_history_.take_lookups(context.pid)};
}

void FileSystem::finish_request(Request& request, const Status& status) {
  const int error_number = to_errno(status.code());
  if (error_number == EIO || error_number == ETIMEDOUT) {
    loop_.get_logger().error("request of thread {} failed: {}", request.get_thread_id(),
                             status.error().to_string());
  }
  request.send_reply(fuse_reply_err, error_number);
  operation_finished_.notify_all();
}

Location FileSystem::to_location(const NodeLocation& location) const {
  return {nodes_.get_inode_id(location.parent), location.name};
}

Task<Result<Attributes>> FileSystem::get_permissions(NodeId node_id) {
  return client_.get_permissions(nodes_.get_inode_id(node_id));
}

const LookupRecord* FileSystem::find_preceding_lookup(Request& request, NodeId node_id) const {
  const LookupRecord& lookup = request.get_lookups().latest;
  const bool is_recent = loop_.now() - lookup.finished_at < kPrecedingLookupTimeout;
  return lookup.node_id == node_id && is_recent ? &lookup : nullptr;
}

Task<Status> FileSystem::check_node_access(const Caller& caller, NodeId node_id, int access_mask) {
  if (caller.is_root()) co_return {};
  SHOAL_CO_ASSIGN(const Attributes permissions, co_await get_permissions(node_id));
  co_return check_access(caller, permissions, access_mask);
}

NodeId FileSystem::add_node(const NodeLocation& location, const Attributes& attributes,
                            const LookupRecord& excluded_lookup) {
  const bool is_excluded = excluded_lookup.attributes.inode_id == attributes.inode_id;
  if (S_ISDIR(attributes.mode)) return nodes_.add_directory(location, attributes, is_excluded);
  files_.update_permissions(attributes);
  return nodes_.add_file(attributes.inode_id, is_excluded ? excluded_lookup.node_id : 0);
}

fuse_entry_param FileSystem::make_entry(NodeId node_id, const Attributes& attributes) {
  return {.ino = node_id, .attr = to_stat(attributes), .attr_timeout = 0, .entry_timeout = 0};
}

void FileSystem::reply_entry(Request& request, NodeId node_id, const Attributes& attributes) {
  const fuse_entry_param entry = make_entry(node_id, attributes);
  if (!request.send_reply(fuse_reply_entry, &entry)) forget_node(node_id, 1);
}

}  // namespace shoal
