// The subcommands of `shoal credentials` that contact the servers.
#pragma once

#include <CLI/CLI.hpp>

namespace shoal {

void add_revocation_commands(CLI::App& credentials_group);

}  // namespace shoal
