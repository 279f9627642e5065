#include "fuse/node_paths.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <charconv>

namespace shoal {

std::string make_private_name(NodeId node_id) { return fmt::format("{:0{}}", node_id, kMaxNameLength + 1); }

std::optional<NodeId> parse_private_name(std::string_view name) {
  NodeId node_id = 0;
  if (name.size() <= kMaxNameLength || std::from_chars(name.begin(), name.end(), node_id).ec != std::errc())
    return std::nullopt;
  return node_id;
}

FileDescriptor open_name(const FileDescriptor& directory, const std::string& name) {
  const open_how how{.flags = O_PATH | O_NOFOLLOW | O_CLOEXEC, .resolve = RESOLVE_NO_XDEV};
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_openat2, directory.get(), name.c_str(), &how, sizeof(how))));
}

FileDescriptor open_names(const MountPoint& mount_point, const std::vector<std::string>& names) {
  FileDescriptor descriptor = open_mount_root(mount_point);
  if (!descriptor) return descriptor;
  if (const int copy = ::open_tree(descriptor.get(), "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
      copy >= 0)
    descriptor = FileDescriptor(copy);
  for (const std::string& name : names) {
    if (descriptor) descriptor = open_name(descriptor, name);
  }
  return descriptor;
}

}  // namespace shoal
