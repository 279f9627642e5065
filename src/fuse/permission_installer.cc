#include "fuse/permission_installer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <fstream>

#include "fuse/node_paths.h"
#include "fuse/thread_status.h"

namespace shoal {
namespace {

// A thread that stays runnable for this long after a reply is taken to have applied it.
constexpr Duration kResumeTimeout = 50ms;
// A thread takes at most this long from the kernel's check of the owner to its request.
constexpr Duration kCheckLifetime = 2s;
// statx reports this for an owner or group that the mount's user namespace does not map.
constexpr std::uint32_t kOverflowId = 65534;

bool is_mapped(const char* map_path, std::uint32_t id) {
  std::ifstream ranges(map_path);
  std::uint64_t first_id = 0;
  std::uint64_t outer_id = 0;
  std::uint64_t id_count = 0;
  while (ranges >> first_id >> outer_id >> id_count) {
    if (id >= first_id && id < first_id + id_count) return true;
  }
  return false;
}

// Returns 0 if the kernel's inode has `expected` afterwards, EAGAIN if it has others, and else an errno.
int refresh_permissions(const std::filesystem::path& mount_point, const std::vector<std::string>& names,
                        InodeId inode_id, PermissionBits expected) {
  const FileDescriptor node = open_names(mount_point, names);
  if (!node) return errno;
  struct statx status = {};
  for (const int sync_flag : {AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC}) {
    if (::statx(node.get(), "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &status) != 0) return errno;
  }
  if (status.stx_ino != inode_id) return EXDEV;
  if (status.stx_uid == kOverflowId && !is_mapped("/proc/self/uid_map", expected.uid))
    expected.uid = kOverflowId;
  if (status.stx_gid == kOverflowId && !is_mapped("/proc/self/gid_map", expected.gid))
    expected.gid = kOverflowId;
  return PermissionBits{status.stx_mode, status.stx_uid, status.stx_gid} == expected ? 0 : EAGAIN;
}

}  // namespace

bool PermissionInstaller::record_permissions(NodeId node_id, const Attributes& attributes) {
  NodeState* node = nodes_.find_state(node_id);
  if (node == nullptr) return true;
  const PermissionBits previous = std::exchange(node->sent_permissions, PermissionBits::extract(attributes));
  if (previous.mode != 0 && previous != node->sent_permissions) node->has_installed_permissions = false;
  if (previous.mode != 0 && previous.uid != attributes.uid)
    former_owners_[node_id] = {previous.uid, loop_.now()};
  nodes_.update_attributes(node_id, attributes);
  return node->has_installed_permissions;
}

void PermissionInstaller::record_applied_permissions(NodeId node_id, const Attributes& attributes,
                                                     pid_t thread_id) {
  NodeState* node = nodes_.find_state(node_id);
  if (node == nullptr) return;
  node->sent_permissions = PermissionBits::extract(attributes);
  nodes_.update_attributes(node_id, attributes);
  applied_replies_[node_id] = {thread_id, loop_.now()};
}

std::optional<std::uint32_t> PermissionInstaller::find_checked_uid(NodeId node_id, uid_t caller_uid) {
  const FormerOwner* former = former_owners_.find(node_id);
  if (former != nullptr && former->uid == caller_uid && loop_.now() - former->replaced_at < kCheckLifetime)
    return std::nullopt;
  const NodeState* node = nodes_.find_state(node_id);
  if (node == nullptr || !node->has_installed_permissions) return std::nullopt;
  return node->sent_permissions.uid;
}

bool PermissionInstaller::needs_installation(NodeId node_id) {
  const NodeState* node = nodes_.find_state(node_id);
  return node != nullptr && !node->has_installed_permissions;
}

Task<bool> PermissionInstaller::wait_for_installation(NodeId node_id, Duration timeout) {
  if (needs_installation(node_id) && !is_installing(node_id)) tasks_.spawn(install_permissions(node_id));
  if (!is_installing(node_id)) co_return true;
  const std::shared_ptr<Installation> installation = installations_.at(node_id);
  co_await installation->finished.wait_for(timeout);
  co_return installation->has_succeeded;
}

Task<> PermissionInstaller::delay_write(NodeId node_id) {
  co_await wait_for_installation(node_id,
                                 loop_.now() - installations_.at(node_id)->start_time + kResumeTimeout);
}

// Such a reply would overwrite the installed permissions.
Task<> PermissionInstaller::wait_for_applied_reply(NodeId node_id) {
  const AppliedReply* found = applied_replies_.find(node_id);
  if (found == nullptr) co_return;
  const AppliedReply reply = *found;
  while (loop_.now() < reply.sent_at + kResumeTimeout && is_runnable(reply.thread_id))
    co_await sleep_for(loop_, 200us);
}

Task<> PermissionInstaller::install_permissions(NodeId node_id) {
  const auto installation = std::make_shared<Installation>(loop_);
  installations_.emplace(node_id, installation);
  co_await wait_for_applied_reply(node_id);
  const MonotonicTime deadline = loop_.now() + 2 * kTimeout;
  while (needs_installation(node_id) && loop_.now() < deadline) {
    const NodeState node = *nodes_.find_state(node_id);
    const std::optional<std::vector<std::string>> names = S_ISDIR(node.sent_permissions.mode)
                                                              ? nodes_.find_path(node_id)
                                                              : std::vector{make_private_name(node_id)};
    int error_number = ENOENT;
    if (names) {
      const std::function<int()> refresh = [mount_point = kernel_.get_mount_point(), names = *names, node] {
        return refresh_permissions(mount_point, names, node.inode_id, node.sent_permissions);
      };
      error_number = co_await kernel_.call(refresh);
    }
    if (error_number == EAGAIN) continue;
    // Without a path to the node, the older replies get time to be applied before a new one is sent.
    if (error_number != 0) co_await sleep_for(loop_, kResumeTimeout);
    if (NodeState* current = nodes_.find_state(node_id))
      current->has_installed_permissions = current->sent_permissions == node.sent_permissions;
  }
  installations_.erase(node_id);
  installation->has_succeeded = !needs_installation(node_id);
  installation->finished.notify_all();
}

}  // namespace shoal
