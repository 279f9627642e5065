#include "tools/cli/tree/snapshot_operand.h"

#include <sys/stat.h>

#include "base/common/escape.h"
#include "mount/snapshot/snapshot_selection.h"

namespace shoal {
namespace {

// The kernel resolves the directories of a path on a mount. It would follow a symbolic link to its present
// target, which may not be that of the snapshot.
Status refuse_volume_symlinks(const std::filesystem::path& source) {
  const std::set<dev_t> mount_devices = list_mount_devices();
  std::filesystem::path prefix;
  for (const std::filesystem::path& name : source) {
    struct stat status = {};
    if (!name.empty() && ::lstat(prefix.c_str(), &status) == 0 && S_ISLNK(status.st_mode) &&
        mount_devices.contains(status.st_dev)) {
      return make_error(ErrorCode::kNotDirectory,
                        "leads through the symbolic link {}, which a path in a snapshot does not follow",
                        escape_name(prefix.string()));
    }
    prefix /= name;
  }
  return {};
}

}  // namespace

std::string check_snapshot_name(const std::string& name) {
  const Status status = validate_snapshot_name(name);
  return status ? "" : status.error().to_string();
}

std::string check_snapshot_time(const std::string& time) {
  const Result<SnapshotSelector> selector = parse_snapshot_selector(std::nullopt, time);
  return selector ? "" : selector.error().to_string();
}

void add_snapshot_options(CLI::App& command, const std::string& operand_name,
                          SnapshotOperandOptions& options) {
  command
      .add_option("--snapshot", options.name, "Read " + operand_name + " from this snapshot of its project")
      ->type_name("NAME")
      ->check(check_snapshot_name);
  command
      .add_option("--at", options.time,
                  "Read " + operand_name +
                      " as it was at this time of its project's undo window: 10:41:30, "
                      "\"2027-01-09 10:41\" or \"15m ago\"")
      ->type_name("TIME")
      ->check(check_snapshot_time);
}

Task<Result<tree::SnapshotLocation>> resolve_snapshot_operand(TreeCommand& command, std::string text,
                                                              std::filesystem::path config_path,
                                                              SnapshotOperandOptions options) {
  SHOAL_CO_ASSIGN(const SnapshotSelector selector, parse_snapshot_selector(options.name, options.time));
  SHOAL_CO_ASSIGN(VolumePath path, parse_volume_operand(text, config_path));
  const std::string relative_path = path.path;
  if (path.mount) {
    SHOAL_CO_TRY(refuse_volume_symlinks(text));
  } else {
    path.path = "/";
  }
  SHOAL_CO_ASSIGN(const tree::VolumeLocation start, co_await command.resolve_path(std::move(path)));
  co_return co_await tree::resolve_snapshot_path(start, relative_path, selector);
}

}  // namespace shoal
