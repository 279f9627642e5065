// The probes for security labels and capabilities get EOPNOTSUPP without a request to a server.
#include <linux/xattr.h>
#include <sys/syscall.h>

#include <algorithm>

#include "mount/file_system.h"
#include "mount/kernel/reply_queue.h"
#include "mount/operations/attribute_replies.h"
#include "mount/procfs/id_map.h"
#include "mount/procfs/system_call.h"
#include "mount/remount.h"
#include "mount/volume_attribute.h"
#include "posix/extended_attributes.h"

namespace shoal {
namespace {

// The kernel holds back writeback during a truncation's SETATTR, so two mounts that then recall each other's
// modified pages deadlock. The probe for capabilities precedes that SETATTR.
Task<> acquire_pages_if_truncating(EventLoop& loop, Client& client, InodeId inode_id, pid_t thread_id) {
  const std::shared_ptr<PageLease> lease = client.get_page_lease(inode_id);
  if (!lease->is_writable()) co_return;
  const std::optional<SystemCall> call =
      co_await find_system_call(loop, thread_id, client.get_router().get_request_timeout());
  if (!call || call->is_io_uring_worker || (call->number != SYS_ftruncate && call->number != SYS_truncate))
    co_return;
  // The truncation pins the pages again, and reports any failure.
  const Result<Attributes> attributes = co_await client.get_attributes(inode_id);
  if (!attributes) co_return;
  const PageRange pages = get_pages(std::min(call->arguments[1], attributes->size));
  static_cast<void>(co_await lease->pin_pages(pages, PageLease::Purpose::kAccess));
}

}  // namespace

Task<Status> FileSystem::get_extended_attribute(Request& request, NodeId node_id, std::string name,
                                                std::size_t max_size) {
  if (is_active_option_attribute(name, *options_.mount_options)) {
    reply_value(request, "", max_size);
    co_return {};
  }
  if (name == kVolumeIdAttributeName) {
    reply_value(request, std::to_string(client_.get_router().get_layout().get_volume_id()), max_size);
    co_return {};
  }
  if (const InodeId inode_id = nodes_.get_inode_id(node_id);
      name == XATTR_NAME_CAPS && files_.find_cache(inode_id)) {
    request.enable_abandonment();
    co_await acquire_pages_if_truncating(loop_, client_, inode_id, request.get_thread_id());
  }
  SHOAL_CO_TRY(posix::check_attribute_name(name));
  request.enable_abandonment();
  const InodeId inode_id = nodes_.get_inode_id(node_id);
  const bool is_access_acl = name == XATTR_NAME_POSIX_ACL_ACCESS;
  const bool is_acl = is_access_acl || name == XATTR_NAME_POSIX_ACL_DEFAULT;
  if (!is_acl && has_unmapped_group(nodes_.find_state(node_id)))
    SHOAL_CO_TRY(map_missing_inode(co_await check_node_access(request.get_caller(), node_id, R_OK)));
  const std::uint64_t grant_id = directory_attributes_.find_grant_id(node_id);
  Result<std::string> fetched =
      co_await posix::get_extended_attribute(client_, request.get_caller(), inode_id, std::move(name));
  const std::size_t stored_size = fetched ? fetched->size() : 0;
  if (const NodeState* node = nodes_.find_state(node_id); is_access_acl && fetched && node != nullptr)
    fetched = co_await remove_unmapped_entries(loop_, request, node->sent_permissions.gid, *fetched);
  // The kernel would cache the reply without a time limit, unless an invalidation overtakes it.
  const bool is_cacheable = grant_id != 0 && directory_attributes_.find_grant_id(node_id) == grant_id &&
                            (!fetched || fetched->size() == stored_size);
  if (is_acl && !is_cacheable) {
    // The kernel discards the attributes of an overtaken reply, so it must already have their permissions.
    if (!is_directory_node(node_id) || !allows_kernel_cache(node_id)) flush_queued_replies();
    kernel_.prevent_reply_caching(node_id);
  }
  // A permission check reads the ACL of a removed directory or FIFO.
  if (fetched.code() == ErrorCode::kNotFound && nodes_.find_last_attributes(node_id))
    co_return ErrorCode::kNoAttribute;
  SHOAL_CO_ASSIGN(const std::string value, map_missing_inode(fetched));
  reply_value(request, value, max_size);
  co_return {};
}

Task<Status> FileSystem::list_extended_attributes(Request& request, NodeId node_id, std::size_t max_size) {
  request.enable_abandonment();
  SHOAL_CO_ASSIGN(const std::string names, map_missing_inode(co_await posix::list_extended_attributes(
                                               client_, nodes_.get_inode_id(node_id))));
  reply_value(request, names, max_size);
  co_return {};
}

Task<Status> FileSystem::set_extended_attribute(Request& request, NodeId node_id, std::string name,
                                                std::optional<std::string> value, int flags) {
  if (is_own_request(request)) {
    // It comes from AppendTurn, whose thread now holds the inode's lock.
    if (const std::shared_ptr<OpenInode> file = files_.find_inode(node_id)) file->append_turn.end_turn();
    co_return ErrorCode::kNoAttribute;
  }
  SHOAL_CO_TRY(posix::check_attribute_name(name));
  posix::ChangedInode inode = make_changed_inode(request, node_id, /*is_open_for_writing=*/false);
  co_return map_missing_inode(co_await posix::set_extended_attribute(
      client_, request.get_caller(), std::move(inode), std::move(name), std::move(value), flags));
}

}  // namespace shoal
