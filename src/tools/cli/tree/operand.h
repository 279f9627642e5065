// The paths that shoal rm, du and cp take: "shoal:/PATH" from the root of a volume, or a path of the host,
// which may be on a ShoalFS mount. A symbolic link in the last component is never followed.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <set>
#include <variant>

#include "tools/tree/host_endpoints.h"

namespace shoal {

struct MountedPath {
  bool is_read_only = false;
  bool has_noatime = false;
  bool is_mount_point = false;
  std::string volume_id;
  InodeId directory_id = 0;  // The directory to which the kernel resolved the path.
};

struct VolumePath {
  std::filesystem::path config_path;
  std::string path;  // From the root; with `mount`, a name in its directory.
  std::optional<MountedPath> mount;
};

using Operand = std::variant<VolumePath, tree::HostLocation>;

// With an empty `config_path`, a path on a mount gets the client.toml of that mount.
Result<Operand> parse_operand(const std::string& text, const std::filesystem::path& config_path);
// Fails for a path that is not in a volume.
Result<VolumePath> parse_volume_operand(const std::string& text, const std::filesystem::path& config_path);

// Returns the devices of the host's ShoalFS mounts.
std::set<dev_t> list_mount_devices();

}  // namespace shoal
