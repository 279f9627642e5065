// shoal snapshot diff.
#pragma once

#include <CLI/CLI.hpp>

namespace shoal {

void add_snapshot_diff_command(CLI::App& group);

}  // namespace shoal
