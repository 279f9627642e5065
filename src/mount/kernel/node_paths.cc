#include "mount/kernel/node_paths.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <cerrno>
#include <charconv>

#include "mount/procfs/process_scan.h"

namespace shoal {

using std::filesystem::path;

namespace {

// A loop device's minor number differs from its index if the module parameter max_part is set.
std::string find_block_device_path(dev_t device) {
  std::error_code error;
  const path link = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  return "/dev" / std::filesystem::read_symlink(link, error).filename();
}

}  // namespace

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

FileDescriptor open_private_name(const MountPoint& mount_point, NodeId node_id,
                                 std::optional<InodeId> inode_id,
                                 const std::function<bool(const FileDescriptor&)>& is_usable) {
  const std::string name = make_private_name(node_id);
  const auto is_accepted = [&](const FileDescriptor& node) { return !is_usable || is_usable(node); };
  if (FileDescriptor node = open_names(mount_point, {name});
      node ? is_accepted(node) : errno != ENODEV && errno != EACCES)
    return node;
  int error_number = ENODEV;
  for (const path& process_path : list_process_paths(mount_point.device)) {
    FileDescriptor file(::open(process_path.c_str(), O_PATH | O_CLOEXEC));
    const auto [device, found_inode_id] = get_file_id(file.get(), "");
    if (device != mount_point.device) continue;
    if (found_inode_id == inode_id && is_accepted(file)) return file;
    if (FileDescriptor node = open_name(file, name); node && is_accepted(node)) return node;
    if (errno == ESTALE) error_number = ESTALE;
  }
  errno = error_number;
  return {};
}

FileDescriptor open_held_directory(const MountPoint& mount_point) {
  FileDescriptor directory(::open(mount_point.held_directory_path.c_str(), O_PATH | O_CLOEXEC));
  // The thread that held it may have ended.
  if (get_file_id(directory.get(), "") != FileId(mount_point.device, kPrivateDirectoryId)) return {};
  return directory;
}

// The kernel finds the superblock by its connection or block device. Without further options it creates none.
FileDescriptor open_new_mount(int fuse_device, dev_t file_system_device) {
  const bool has_block_device = major(file_system_device) != 0;
  const std::string value =
      has_block_device ? find_block_device_path(file_system_device) : std::to_string(fuse_device);
  // A block device's second mount must be as writable as its first.
  for (const char* access_flag : {"rw", "ro"}) {
    const FileDescriptor context(::fsopen(has_block_device ? "fuseblk" : "fuse", FSOPEN_CLOEXEC));
    if (::fsconfig(context.get(), FSCONFIG_SET_STRING, has_block_device ? "source" : "fd", value.c_str(),
                   0) != 0 ||
        ::fsconfig(context.get(), FSCONFIG_SET_FLAG, access_flag, nullptr, 0) != 0 ||
        ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0)
      continue;
    FileDescriptor root(::fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
    if (get_file_id(root.get(), "").first == file_system_device) return root;
  }
  return {};
}

bool visit_process_descriptors(const MountPoint& mount_point, InodeId inode_id,
                               const std::function<bool(const FileDescriptor&)>& function) {
  return std::ranges::any_of(list_process_paths(mount_point.device), [&](const path& process_path) {
    const FileDescriptor file(::open(process_path.c_str(), O_PATH | O_CLOEXEC));
    return get_file_id(file.get(), "") == FileId(mount_point.device, inode_id) && function(file);
  });
}

}  // namespace shoal
