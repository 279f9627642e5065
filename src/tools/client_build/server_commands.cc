// The client build links these definitions instead of those in tools/cli, and so omits the servers and
// RocksDB.
#include "tools/cli/command_line.h"
#include "tools/cli/commands.h"

namespace shoal {
namespace {

void add_unavailable_command(CLI::App& parent, const std::string& name) {
  CLI::App& command = add_command(parent, name, "Not in the client build", {}, [] {
    return Status(
        Error{ErrorCode::kUnsupported,
              "this is the client build, which has no server commands; install the package shoalfs"});
  });
  command.prefix_command();
  command.set_help_flag();
}

}  // namespace

void add_cluster_command(CLI::App& parent) { add_unavailable_command(parent, "cluster"); }
void add_server_command(CLI::App& parent) { add_unavailable_command(parent, "server"); }
void add_config_server_command(CLI::App& parent) { add_unavailable_command(parent, "config-server"); }
void add_dump_log_command(CLI::App& parent) { add_unavailable_command(parent, "dump-log"); }

}  // namespace shoal
