// The commands of the shoal executable. Each is defined in NAME_command.cc and registered in main.cc.
#pragma once

#include <CLI/CLI.hpp>

namespace shoal {

// Nodes and local clusters.

// Clients.
void add_mount_command(CLI::App& parent);

// Administration.

}  // namespace shoal
