#include "tools/cli/tree/snapshot_operand.h"

#include "mount/snapshot/snapshot_selection.h"

namespace shoal {

void add_snapshot_options(CLI::App& command, const std::string& operand_name,
                          SnapshotOperandOptions& options) {
  command
      .add_option("--snapshot", options.name, "Read " + operand_name + " from this snapshot of its project")
      ->type_name("NAME");
  command
      .add_option("--at", options.time,
                  "Read " + operand_name +
                      " as it was at this time of its project's undo window: 10:41:30, "
                      "\"2027-01-09 10:41\" or \"15m ago\"")
      ->type_name("TIME");
}

Task<Result<tree::SnapshotLocation>> resolve_snapshot_operand(TreeCommand& command, std::string text,
                                                              std::filesystem::path config_path,
                                                              SnapshotOperandOptions options) {
  SHOAL_CO_ASSIGN(const SnapshotSelector selector, parse_snapshot_selector(options.name, options.time));
  SHOAL_CO_ASSIGN(VolumePath path, parse_volume_operand(text, config_path));
  const std::string relative_path = path.path;
  if (!path.mount) path.path = "/";
  SHOAL_CO_ASSIGN(const tree::VolumeLocation start, co_await command.resolve_path(std::move(path)));
  co_return co_await tree::resolve_snapshot_path(start, relative_path, selector);
}

}  // namespace shoal
