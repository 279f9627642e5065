#include "cli/tree/operand.h"

#include <fcntl.h>

#include <cerrno>
#include <fstream>

#include "fuse/mount_point.h"
#include "tree/volume_location.h"

namespace shoal {
namespace {

constexpr std::string_view kVolumePrefix = "shoal:";
constexpr std::string_view kSyntaxHint = "a path from the root of the volume is written shoal:/PATH";
constexpr std::string_view kMountType = "fuse.shoal";

std::map<int, MountRecord> list_mounts() {
  std::ifstream text("/proc/self/mountinfo");
  std::map<int, MountRecord> mounts = parse_mount_records(text);
  std::erase_if(mounts, [](const auto& item) { return item.second.type != kMountType; });
  return mounts;
}

// A mount point is located as its own entry, and so belongs to the mounted file system.
Result<tree::HostLocation> locate_host_path(std::string text) {
  while (text.size() > 1 && text.ends_with('/')) text.pop_back();
  const std::filesystem::path path = std::filesystem::path(".") / text;
  struct statx status = {};
  const bool is_mount_point =
      ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) == 0 &&
      S_ISDIR(status.stx_mode) && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  const bool has_name =
      !is_mount_point && path.has_filename() && path.filename() != "." && path.filename() != "..";
  std::error_code error;
  std::filesystem::path directory_path =
      std::filesystem::canonical(has_name ? path.parent_path() : path, error);
  // It is no kNotFound, which --force ignores: the path may be one of a volume that lacks its prefix.
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve its directory on this host: {}; {}",
                      error.message(), kSyntaxHint);
  }
  return tree::HostLocation{std::move(directory_path),
                            has_name ? path.filename().string() : std::string(tree::kOwnName)};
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
  SHOAL_ASSIGN(tree::HostLocation location, locate_host_path(text));
  struct statx status = {};
  MountedPath mounted;
  if (::statx(AT_FDCWD, location.directory_path.c_str(), 0, STATX_MNT_ID, &status) != 0 ||
      ::stat(location.directory_path.c_str(), &mounted.directory_status) != 0) {
    return make_system_error(errno, "stat");
  }
  const std::map<int, MountRecord> mounts = list_mounts();
  const auto position = mounts.find(static_cast<int>(status.stx_mnt_id));
  if (position == mounts.end()) return Operand(std::move(location));
  const MountRecord& mount = position->second;
  mounted.is_read_only = mount.is_read_only;
  mounted.is_mount_point = location.name == tree::kOwnName && location.directory_path == mount.mount_point;
  return Operand(VolumePath{
      .config_path = config_path.empty() ? std::filesystem::path(mount.source) : config_path,
      .path = mount.root / location.directory_path.lexically_relative(mount.mount_point) / location.name,
      .mount = mounted});
}

Result<VolumePath> parse_volume_operand(const std::string& text, const std::filesystem::path& config_path) {
  SHOAL_ASSIGN(Operand operand, parse_operand(text, config_path));
  if (auto* path = std::get_if<VolumePath>(&operand)) return std::move(*path);
  return make_error(ErrorCode::kInvalidArgument, "is not on a ShoalFS mount; {}", kSyntaxHint);
}

std::set<dev_t> list_mount_devices() {
  std::set<dev_t> devices;
  for (const auto& [mount_id, mount] : list_mounts()) devices.insert(mount.device);
  return devices;
}

}  // namespace shoal
