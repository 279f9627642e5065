#include "base/common/escape.h"
#include "tools/cli/commands.h"
#include "tools/cli/tree/tree_command.h"
#include "tools/tree/tree_usage.h"

namespace shoal {
namespace {

struct UsageOptions : TreeOptions {
  std::vector<std::string> paths;
  std::uint32_t max_depth = 0;
};

Task<Result<std::vector<tree::TreeUsage>>> measure_path(TreeCommand& command, const UsageOptions& options,
                                                        const std::string& text) {
  SHOAL_CO_ASSIGN(VolumePath path, parse_volume_operand(text, options.config_path));
  SHOAL_CO_ASSIGN(tree::VolumeLocation location, co_await command.resolve_path(std::move(path)));
  co_return co_await tree::measure_tree(command.loop, std::move(location), text, options.max_depth,
                                        command.progress);
}

Task<> measure_paths(TreeCommand& command, const UsageOptions& options,
                     std::vector<tree::TreeUsage>& usages) {
  for (const std::string& path : options.paths) {
    if (command.progress.is_stopping) break;
    const Result<std::vector<tree::TreeUsage>> measured = co_await measure_path(command, options, path);
    if (measured) {
      usages.insert(usages.end(), measured->begin(), measured->end());
    } else {
      command.progress.record_error(path, measured.error());
    }
  }
}

Status run_usage_command(const UsageOptions& options) {
  TreeCommand command("du", options);
  std::vector<tree::TreeUsage> usages;
  command.run_task(measure_paths(command, options, usages));
  if (options.prints_json) {
    Json paths = Json::array();
    for (const tree::TreeUsage& usage : usages) {
      paths.push_back({{"path", escape_name(usage.path)},
                       {"stored_bytes", usage.stored_bytes},
                       {"apparent_bytes", usage.apparent_bytes},
                       {"file_count", usage.file_count},
                       {"directory_count", usage.directory_count}});
    }
    command.print_json_result({{"paths", std::move(paths)}});
  } else if (!usages.empty()) {
    std::vector<TableRow> rows{{"STORED", "APPARENT", "FILES", "DIRECTORIES", "PATH"}};
    for (const tree::TreeUsage& usage : usages) {
      rows.push_back({format_rounded_size(usage.stored_bytes), format_rounded_size(usage.apparent_bytes),
                      std::to_string(usage.file_count), std::to_string(usage.directory_count),
                      escape_name(usage.path)});
    }
    print_table(rows);
  }
  return command.get_status();
}

}  // namespace

void add_usage_command(CLI::App& parent) {
  const auto options = std::make_shared<UsageOptions>();
  CLI::App& command =
      add_command(parent, "du", "Add up the sizes in directory trees, in parallel",
                  {"shoal du --max-depth 1 /mnt/shoal/runs", "shoal du --config client.toml --json shoal:/"},
                  [options] { return run_usage_command(*options); });
  add_path_arguments(command, options->paths);
  command.add_option("-d,--max-depth", options->max_depth,
                     "Also show the directories up to this many levels below");
  add_tree_options(command, *options);
}

}  // namespace shoal
