#include "mount/dentries/bind_mount_handles.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>

#include <cerrno>

namespace shoal {

void BindMountHandles::start_update(std::vector<std::filesystem::path> mount_paths) {
  if (mount_paths.empty()) return handles_.clear();
  if (tasks_.empty()) tasks_.spawn(update_handles(std::move(mount_paths)));
}

Task<> BindMountHandles::update_handles(std::vector<std::filesystem::path> mount_paths) {
  const auto inode_ids = std::make_shared<absl::flat_hash_set<InodeId>>();
  const std::function<int()> resolve_paths = [mount_paths, inode_ids,
                                              device = kernel_.get_mount_point().device] {
    int error_number = 0;
    for (const std::filesystem::path& mount_path : mount_paths) {
      const auto [found_device, inode_id] = get_file_id(AT_FDCWD, mount_path);
      if (found_device == device) {
        inode_ids->insert(inode_id);
      } else {
        error_number = ENOENT;
      }
    }
    return error_number;
  };
  const int error_number = co_await kernel_.call_as_application(resolve_paths);
  // A path fails if its process has exited, or if another mount covers it. The bind mount may still exist.
  absl::erase_if(handles_, [&](const auto& item) {
    return nodes_.find_state(item.first) == nullptr ||
           (error_number == 0 && !inode_ids->contains(item.first));
  });
  for (const InodeId inode_id : *inode_ids) {
    const NodeState* node = nodes_.find_state(inode_id);
    if (node != nullptr && S_ISREG(node->sent_permissions.mode) && !handles_.contains(inode_id))
      handles_.emplace(inode_id, client_.open_file(inode_id));
  }
}

}  // namespace shoal
