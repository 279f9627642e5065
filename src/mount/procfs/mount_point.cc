#include "mount/procfs/mount_point.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cerrno>
#include <fstream>
#include <sstream>

#include "protocol/inode_number.h"

namespace shoal {
namespace {

constexpr const char* kMountTablePath = "/proc/self/mountinfo";

FileDescriptor open_if_root(const std::filesystem::path& directory_path, const MountPoint& mount_point) {
  FileDescriptor directory(::open(directory_path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  // The kernel reports the inode number 0 until the root's first GETATTR.
  const auto [found_device, inode_number] = get_file_id(directory.get(), "");
  if (found_device != mount_point.device ||
      (inode_number > 1 && inode_number != mount_point.root_inode_number))
    return {};
  return directory;
}

// `fields` continues after the mount point. Both lists of options start with "ro" or "rw".
void parse_options_and_source(std::istream& fields, MountRecord& mount) {
  std::string mount_options;
  std::string field;
  std::string superblock_options;
  fields >> mount_options;
  while (fields >> field && field != "-") continue;
  if (fields >> mount.type >> field >> superblock_options) absl::CUnescape(field, &mount.source);
  mount.is_read_only = mount_options.starts_with("ro") || superblock_options.starts_with("ro");
  mount.has_noatime = mount_options.find(",noatime") != std::string::npos;
}

}  // namespace

FileId get_file_id(int directory_descriptor, const std::filesystem::path& file_path) {
  struct statx status = {};
  if (::statx(directory_descriptor, file_path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO,
              &status) != 0)
    return {};
  return {makedev(status.stx_dev_major, status.stx_dev_minor), decode_inode_number(status.stx_ino)};
}

struct statx read_cached_status(const std::filesystem::path& file_path) {
  struct statx status = {};
  ::statx(AT_FDCWD, file_path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID, &status);
  return status;
}

std::map<int, MountRecord> parse_mount_records(std::istream& text) {
  std::map<int, MountRecord> mounts;
  for (std::string line; std::getline(text, line);) {
    std::istringstream fields(line);
    int mount_id = 0;
    MountRecord mount;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char separator = 0;
    std::string root;
    std::string mount_point;
    if (fields >> mount_id >> mount.parent_id >> major_number >> separator >> minor_number >> root >>
            mount_point &&
        absl::CUnescape(root, &mount.root) && absl::CUnescape(mount_point, &mount.mount_point)) {
      mount.device = makedev(major_number, minor_number);
      parse_options_and_source(fields, mount);
      mounts.emplace(mount_id, std::move(mount));
    }
  }
  return mounts;
}

std::map<int, MountRecord> read_mount_table() {
  std::ifstream text(kMountTablePath);
  return parse_mount_records(text);
}

FileDescriptor open_mount_table() { return FileDescriptor(::open(kMountTablePath, O_RDONLY | O_CLOEXEC)); }

FileDescriptor open_mount_root(const MountPoint& mount_point) {
  if (FileDescriptor root = open_if_root(mount_point.initial_path, mount_point)) return root;
  for (const auto& [mount_id, mount] : read_mount_table()) {
    if (mount.device != mount_point.device || mount.root != "/") continue;
    if (FileDescriptor root = open_if_root(mount.mount_point, mount_point)) return root;
  }
  errno = ENODEV;
  return {};
}

int hold_mount_namespace() {
  static const int descriptor = ::open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC);
  return descriptor;
}

std::vector<MountRecord> MountTableMonitor::list_mounts_if_changed(dev_t device) {
  pollfd change = {.fd = mount_table_.get(), .events = POLLPRI};
  if (mount_table_ && ::poll(&change, 1, 0) == 0) return {};
  if (!mount_table_) mount_table_ = open_mount_table();
  std::vector<MountRecord> mounts;
  for (auto& [mount_id, mount] : read_mount_table()) {
    if (mount.device == device) mounts.push_back(std::move(mount));
  }
  return mounts;
}

}  // namespace shoal
