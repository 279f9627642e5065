// A path that a tree command reads from a snapshot.
#pragma once

#include "tools/cli/tree/tree_command.h"
#include "tools/tree/snapshot_source.h"

namespace shoal {

struct SnapshotOperandOptions {
  [[nodiscard]] bool is_selected() const { return name || time; }

  std::optional<std::string> name;
  std::optional<std::string> time;
};

// For CLI::Option::check, which makes an invalid value a usage error.
std::string check_snapshot_name(const std::string& name);
std::string check_snapshot_time(const std::string& time);

// Adds --snapshot and --at, which apply to the argument `operand_name`.
void add_snapshot_options(CLI::App& command, const std::string& operand_name,
                          SnapshotOperandOptions& options);

// The path need not exist in the live tree, except for a directory that the kernel has to resolve.
Task<Result<tree::SnapshotLocation>> resolve_snapshot_operand(TreeCommand& command, std::string text,
                                                              std::filesystem::path config_path,
                                                              SnapshotOperandOptions options);

}  // namespace shoal
