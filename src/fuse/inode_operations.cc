#include "client/file_status.h"
#include "fuse/file_system.h"

namespace shoal {
namespace {

void reply_attributes(Request& request, const Attributes& attributes) {
  const struct stat status = to_stat(attributes);
  request.send_reply(fuse_reply_attr, &status, /*attr_timeout=*/0.0);
}

}  // namespace

// Servers keep no removed directory, but it can still be open, be a working directory, or be the result of
// the current system call's lookup. As on a local disk, it then has no links.
Result<Attributes> FileSystem::map_missing_node(NodeId node_id, Result<Attributes> fetched) const {
  if (fetched.code() != ErrorCode::kNotFound) return fetched;
  std::optional<Attributes> attributes = nodes_.find_attributes(node_id);
  if (!attributes) return ErrorCode::kStaleHandle;
  attributes->link_count = 0;
  return *attributes;
}

// The preceding lookup cannot replace the request: fstat after open(O_PATH) looks the same as one stat.
Task<Status> FileSystem::get_attributes(Request& request, NodeId node_id, bool is_cache_validation) {
  request.enable_abandonment();
  const InodeId inode_id = nodes_.get_inode_id(node_id);
  Result<Attributes> attributes = co_await client_.get_attributes(inode_id);
  if (co_await truncations_.wait_for_truncation(node_id, request.get_thread_id()))
    attributes = co_await client_.get_attributes(inode_id);
  attributes = map_missing_node(node_id, std::move(attributes));
  SHOAL_CO_TRY(attributes);
  nodes_.update_attributes(node_id, *attributes);
  files_.update_permissions(*attributes);
  // The kernel drops cached pages when the modification time changes, but a writer can restore that time.
  // No application sees this reply.
  if (is_cache_validation && options_.uses_page_cache)
    attributes->modification_time = attributes->change_time;
  reply_attributes(request, *attributes);
  co_return {};
}

Task<Result<Attributes>> FileSystem::change_attributes(const Caller& caller, Attributes permissions,
                                                       AttributeChanges changes, bool is_open_for_writing) {
  SHOAL_CO_ASSIGN(changes, authorize_changes(caller, permissions, changes, is_open_for_writing));
  SHOAL_CO_ASSIGN(const Attributes attributes,
                  map_missing_inode(co_await client_.set_attributes(permissions.inode_id, changes)));
  files_.update_permissions(attributes);
  co_return attributes;
}

Task<Status> FileSystem::set_attributes(Request& request, NodeId node_id, AttributeChanges changes,
                                        bool is_open_for_writing) {
  if (is_empty(changes)) co_return co_await get_attributes(request, node_id, /*is_cache_validation=*/false);
  if (changes.size) truncations_.record_request(node_id, request.get_thread_id());
  const Status status = co_await apply_attribute_changes(request, node_id, changes, is_open_for_writing);
  if (changes.size) truncations_.record_reply(node_id);
  co_return status;
}

Task<Status> FileSystem::apply_attribute_changes(Request& request, NodeId node_id, AttributeChanges changes,
                                                 bool is_open_for_writing) {
  const Caller& caller = request.get_caller();
  // For root, only the effect of chown on setuid and setgid depends on the inode.
  Attributes permissions{.inode_id = nodes_.get_inode_id(node_id)};
  if (!caller.is_root() || changes.uid || changes.gid) {
    SHOAL_CO_ASSIGN(permissions, map_missing_inode(co_await get_permissions(node_id)));
  }
  SHOAL_CO_ASSIGN(const Attributes attributes,
                  co_await change_attributes(caller, permissions, changes, is_open_for_writing));
  reply_attributes(request, attributes);
  co_return {};
}

Task<Status> FileSystem::test_access(Request& request, NodeId node_id, int access_mask) {
  if (access_mask == F_OK) co_return {};
  request.enable_abandonment();
  SHOAL_CO_ASSIGN(const Attributes permissions, map_missing_node(node_id, co_await get_permissions(node_id)));
  co_return check_access(request.get_caller(), permissions, access_mask);
}

Task<Status> FileSystem::read_symlink(Request& request, NodeId node_id) {
  request.enable_abandonment();
  SHOAL_CO_ASSIGN(const std::string target,
                  map_missing_inode(co_await client_.read_symlink(nodes_.get_inode_id(node_id))));
  request.send_reply(fuse_reply_readlink, target.c_str());
  co_return {};
}

Task<Status> FileSystem::get_usage(Request& request) {
  request.enable_abandonment();
  SHOAL_CO_ASSIGN(const pb::VolumeUsage usage, co_await client_.get_usage());
  const struct statvfs status = to_statvfs(usage);
  request.send_reply(fuse_reply_statfs, &status);
  co_return {};
}

}  // namespace shoal
