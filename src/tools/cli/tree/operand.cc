#include "tools/cli/tree/operand.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include <array>
#include <cerrno>
#include <fstream>

#include "mount/procfs/mount_point.h"
#include "mount/volume_attribute.h"
#include "protocol/inode_number.h"
#include "tools/tree/host_files.h"
#include "tools/tree/volume_location.h"

namespace shoal {
namespace {

constexpr std::string_view kVolumePrefix = "shoal:";
constexpr std::string_view kSyntaxHint = "a path from the root of the volume is written shoal:/PATH";

bool is_shoal_mount(const MountRecord& mount) {
  return mount.type == "fuse.shoal" || mount.type == "fuseblk.shoal";
}

std::map<int, MountRecord> list_mounts() {
  std::ifstream text("/proc/self/mountinfo");
  return parse_mount_records(text);
}

Result<std::string> read_volume_id(const std::string& path) {
  std::array<char, 32> buffer{};
  const ssize_t size = ::getxattr(path.c_str(), kVolumeIdAttributeName, buffer.data(), buffer.size());
  SHOAL_TRY(tree::check_system_call(size, "read the volume id of its mount"));
  return std::string(buffer.data(), size);
}

// True if the nearest existing ancestor of `path` is on a mount of a volume.
bool has_ancestor_in_volume(std::filesystem::path path) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (const Result<std::string> volume_id = read_volume_id(path); volume_id.code() != ErrorCode::kNotFound)
      return static_cast<bool>(volume_id);
  }
  return false;
}

struct KernelPath {
  tree::HostLocation location;
  bool is_mount_point = false;
};

// The kernel resolves the directory: a canonical path can lead elsewhere, as from a covered working
// directory. A mounted directory is located as its own entry, and so belongs to the mounted file system.
Result<KernelPath> resolve_kernel_path(std::string text) {
  while (text.size() > 1 && text.ends_with('/')) text.pop_back();
  const std::filesystem::path path = std::filesystem::path(".") / text;
  struct statx status = {};
  const bool is_mount_point =
      ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
      (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  const bool has_name = !(is_mount_point && S_ISDIR(status.stx_mode)) && path.has_filename() &&
                        path.filename() != "." && path.filename() != "..";
  FileDescriptor directory(
      ::open((has_name ? path.parent_path() : path).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory) {
    const int error_number = errno;
    if (error_number == ENOENT && has_ancestor_in_volume(path)) return ErrorCode::kNotFound;
    // It is no kNotFound, which --force ignores: the path may be one of a volume that lacks its prefix.
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve its directory on this host: {}; {}",
                      std::generic_category().message(error_number), kSyntaxHint);
  }
  return KernelPath{{std::move(directory), has_name ? path.filename().string() : std::string(tree::kOwnName)},
                    is_mount_point};
}

}  // namespace

Result<Operand> parse_operand(const std::string& text, const std::filesystem::path& config_path) {
  if (text.empty()) return Error{ErrorCode::kInvalidArgument, "the path is empty"};
  if (text.starts_with(kVolumePrefix)) {
    std::string path = text.substr(kVolumePrefix.size());
    if (!path.starts_with('/')) return Error{ErrorCode::kInvalidArgument, "expected shoal:/PATH"};
    if (config_path.empty()) return Error{ErrorCode::kInvalidArgument, "shoal:/PATH requires --config"};
    return Operand(VolumePath{.config_path = config_path, .path = std::move(path)});
  }
  SHOAL_ASSIGN(KernelPath path, resolve_kernel_path(text));
  tree::HostLocation& location = path.location;
  struct statx status = {};
  SHOAL_TRY(tree::check_system_call(
      ::statx(location.directory.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_MNT_ID, &status), "stat"));
  const Result<std::string> volume_id = read_volume_id(tree::get_descriptor_path(location.directory));
  const std::map<int, MountRecord> mounts = list_mounts();
  const auto position = mounts.find(static_cast<int>(status.stx_mnt_id));
  if (position == mounts.end() && volume_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "is on a ShoalFS mount that /proc/self/mountinfo does not list; {}", kSyntaxHint);
  }
  if (position == mounts.end() || !is_shoal_mount(position->second)) return Operand(std::move(location));
  if (path.is_mount_point && location.name != tree::kOwnName)
    return Error{ErrorCode::kInvalidArgument, "is a mount point that covers a file of the volume"};
  SHOAL_TRY(volume_id);
  const MountRecord& mount = position->second;
  return Operand(
      VolumePath{.config_path = config_path.empty() ? std::filesystem::path(mount.source) : config_path,
                 .path = location.name,
                 .mount = MountedPath{.is_read_only = mount.is_read_only,
                                      .has_noatime = mount.has_noatime,
                                      .is_mount_point = path.is_mount_point,
                                      .volume_id = *volume_id,
                                      .directory_id = decode_inode_number(status.stx_ino)}});
}

Result<VolumePath> parse_volume_operand(const std::string& text, const std::filesystem::path& config_path) {
  SHOAL_ASSIGN(Operand operand, parse_operand(text, config_path));
  if (auto* path = std::get_if<VolumePath>(&operand)) return std::move(*path);
  return make_error(ErrorCode::kInvalidArgument, "is not on a ShoalFS mount; {}", kSyntaxHint);
}

std::set<dev_t> list_mount_devices() {
  std::set<dev_t> devices;
  for (const auto& [mount_id, mount] : list_mounts()) {
    if (is_shoal_mount(mount)) devices.insert(mount.device);
  }
  return devices;
}

}  // namespace shoal
