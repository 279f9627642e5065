// What shoal rm, du, cp and find share: options, connections to volumes, progress reports and signals.
#pragma once

#include <list>
#include <map>

#include "tools/cli/command_line.h"
#include "tools/cli/output.h"
#include "tools/cli/tree/operand.h"
#include "tools/tree/volume_location.h"

namespace shoal {

struct TreeOptions {
  std::filesystem::path config_path;
  bool prints_json = false;
  bool is_quiet = false;
};

void add_tree_options(CLI::App& command, TreeOptions& options);
// Adds one or more positional arguments.
void add_path_arguments(CLI::App& command, std::vector<std::string>& paths);

class TreeCommand {
 public:
  // Messages start with "shoal `name`:".
  TreeCommand(std::string name, const TreeOptions& options);
  ~TreeCommand();

  // Connects to the path's volume, unless this command already has.
  Task<Result<tree::VolumeLocation>> resolve_path(VolumePath path);

  // Reports progress while `task` runs. SIGINT and SIGTERM stop its walks, and a second signal the process.
  void run_task(Task<> task);
  // Returns "12 files, 3 directories, 1.5 MiB in 2s".
  [[nodiscard]] std::string format_progress() const;
  // Both add the fields that all of the commands have.
  [[nodiscard]] Json make_json_result(Json result) const;
  void print_json_result(Json result) const { print_json(make_json_result(std::move(result))); }
  [[nodiscard]] Status get_status() const { return progress.get_status(); }

  EpollEventLoop loop;
  tree::Progress progress;

 private:
  struct Connection;

  Task<Result<Connection*>> connect_volume(std::filesystem::path config_path);
  Task<> report_progress();
  void erase_progress_line();

  std::string name_;
  const TreeOptions& options_;
  MonotonicTime start_time_ = loop.now();
  bool has_progress_line_ = false;
  std::map<std::filesystem::path, std::unique_ptr<Connection>> connections_;
  std::list<Caller> callers_;
};

}  // namespace shoal
