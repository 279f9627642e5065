#include "tools/cli/commands.h"
#include "tools/cli/tree/tree_command.h"
#include "tools/tree/tree_removal.h"

namespace shoal {
namespace {

struct RemoveOptions : TreeOptions {
  std::vector<std::string> paths;
  bool is_recursive = false;
  bool ignores_missing_paths = false;
};

Task<Status> remove_path(TreeCommand& command, const RemoveOptions& options, const std::string& text) {
  SHOAL_CO_ASSIGN(VolumePath path, parse_volume_operand(text, options.config_path));
  if (path.mount && path.mount->is_mount_point)
    co_return Error{ErrorCode::kInvalidArgument, "cannot remove a mount point"};
  SHOAL_CO_ASSIGN(tree::VolumeLocation location, co_await command.resolve_path(std::move(path)));
  if (text.ends_with('/')) {
    const Result<DirectoryEntry> entry = co_await tree::look_up_entry(location);
    if (entry && !S_ISDIR(entry->file_type) && !S_ISLNK(entry->file_type)) co_return ErrorCode::kNotDirectory;
  }
  co_return co_await tree::remove_tree(command.loop, std::move(location), text, options.is_recursive,
                                       command.progress);
}

Task<> remove_paths(TreeCommand& command, const RemoveOptions& options) {
  for (const std::string& path : options.paths) {
    if (command.progress.is_stopping) break;
    const Status status = co_await remove_path(command, options, path);
    if (!status && (status.code() != ErrorCode::kNotFound || !options.ignores_missing_paths))
      command.progress.record_error(path, status.error());
  }
}

Status run_remove_command(const RemoveOptions& options) {
  TreeCommand command("rm", options);
  command.run_task(remove_paths(command, options));
  if (options.prints_json) {
    command.print_json_result(
        {{"file_count", command.progress.file_count}, {"directory_count", command.progress.directory_count}});
  } else if (!options.is_quiet) {
    fmt::print("Removed {}\n", command.format_progress());
  }
  return command.get_status();
}

}  // namespace

void add_remove_command(CLI::App& parent) {
  const auto options = std::make_shared<RemoveOptions>();
  CLI::App& command = add_command(
      parent, "rm", "Remove files and directory trees, in parallel",
      {"shoal rm -r /mnt/shoal/runs/42", "shoal rm -r --config client.toml shoal:/runs/42 shoal:/runs/43"},
      [options] { return run_remove_command(*options); });
  add_path_arguments(command, options->paths);
  command.add_flag("-r,-R,--recursive", options->is_recursive, "Remove directories with their content");
  command.add_flag("-f,--force", options->ignores_missing_paths, "Ignore a PATH that does not exist");
  add_tree_options(command, *options);
}

}  // namespace shoal
