// The commands that change the members of the configuration store.
#include <fmt/ranges.h>

#include "tools/admin/config_server_change.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace shoal {
namespace {

Task<Status> run_change(const AdminContext& context, ConfigServerChange change) {
  SHOAL_CO_ASSIGN(const std::vector<Address> addresses,
                  co_await change_config_servers(context.client, change));
  if (context.prints_json) {
    print_json({{"dry_run", change.is_dry_run}, {"config_servers", addresses}});
    co_return {};
  }
  fmt::print("Configuration servers: {}\n", fmt::join(addresses, ", "));
  if (change.is_dry_run) {
    fmt::print("Dry run: nothing was changed.\n");
  } else if (change.removed_address) {
    fmt::print("Applied. {} is no longer a member, and can be stopped.\n", *change.removed_address);
  } else {
    fmt::print("Applied.\n");
  }
  co_return {};
}

// An empty argument name omits that argument.
void add_store_change_command(CLI::App& parent, const std::string& name, const std::string& summary,
                              const std::string& removed_argument_name,
                              const std::string& added_argument_name, std::string_view example_arguments) {
  const auto change = std::make_shared<ConfigServerChange>();
  CLI::App& command = add_admin_command(
      parent, name, summary, {fmt::format("shoal {} --config admin.toml {}", name, example_arguments)},
      [change](const AdminContext& context) { return run_change(context, *change); });
  if (!removed_argument_name.empty())
    command
        .add_option(removed_argument_name, change->removed_address.emplace(),
                    "Address of a member, running or not")
        ->required();
  if (!added_argument_name.empty())
    command
        .add_option(added_argument_name, change->added_address.emplace(),
                    "Address of a running configuration server with an empty data directory")
        ->required();
  command.add_flag("--dry-run", change->is_dry_run, "Run the checks and change nothing");
  add_duration_option(command, "--timeout", change->timeout, "Time to wait until the change is complete");
}

}  // namespace

void add_config_membership_commands(CLI::App& parent) {
  add_store_change_command(parent, "add-config-server", "Add a member to the configuration store", "",
                           "ADDRESS", "cfg4:7000");
  add_store_change_command(parent, "remove-config-server", "Remove a member from the configuration store",
                           "ADDRESS", "", "cfg1:7000");
  add_store_change_command(parent, "move-config-server",
                           "Replace a member of the configuration store with a server at another address",
                           "OLD", "NEW", "cfg1:7000 cfg4:7000");
}

}  // namespace shoal
