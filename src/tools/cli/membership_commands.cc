// The commands that create the volume and change which servers hold it.
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"

namespace shoal {
namespace {

void add_server_selection_options(CLI::App& command, pb::AddServers& servers) {
  const auto set_names = [&servers](const std::vector<std::string>& names) {
    servers.mutable_server_names()->Assign(names.begin(), names.end());
  };
  command.add_option_function<std::vector<std::string>>(
      "SERVER", set_names, "Server names; default: every running server that was never added");
  command.add_option_function<std::uint32_t>(
      "--spares", [&servers](std::uint32_t count) { servers.set_min_spare_count(count); },
      "Keep at least this many of them as spares");
  command.add_flag_callback(
      "--allow-shared-failure-domains", [&servers] { servers.set_allow_shared_failure_domains(true); },
      "Also form sets that one failure can make unavailable");
}

template <typename Change>
void add_set_option(CLI::App& command, Change& change) {
  const auto store_set_id = [&change](SetId set_id) { change.set_set_id(set_id); };
  command.add_option_function<SetId>("SET", store_set_id, "Replica set id")->required();
}

void add_create_volume_command(CLI::App& parent) {
  const auto request = std::make_shared<pb::ConfigRequest>();
  CLI::App& command =
      add_change_command(parent, "create-volume", "Create the volume on the running storage servers",
                         {"shoal create-volume --config admin.toml --dry-run",
                          "shoal create-volume --config admin.toml --spares 3"},
                         request);
  add_server_selection_options(command, *request->mutable_create_volume()->mutable_servers());
  pb::VolumeOptions& options = *request->mutable_create_volume()->mutable_options();
  add_volume_options(command, options);
  const auto set_root_owner = [&options](const std::pair<std::uint32_t, std::uint32_t>& owner) {
    options.set_root_uid(owner.first);
    options.set_root_gid(owner.second);
  };
  command
      .add_option_function<std::pair<std::uint32_t, std::uint32_t>>(
          "--root-owner", set_root_owner, "Owner of the root directory; default: 0:0")
      ->delimiter(':')
      ->type_name("UID:GID");
}

void add_add_servers_command(CLI::App& parent) {
  const auto request = std::make_shared<pb::ConfigRequest>();
  CLI::App& command = add_change_command(parent, "add-servers",
                                         "Form new replica sets from running servers and start a rebalance",
                                         {"shoal add-servers --config admin.toml --dry-run",
                                          "shoal add-servers --config admin.toml host13 host14 host15"},
                                         request);
  add_server_selection_options(command, *request->mutable_add_servers());
}

void add_replace_server_command(CLI::App& parent) {
  const auto request = std::make_shared<pb::ConfigRequest>();
  CLI::App& command = add_change_command(parent, "replace-server", "Move a server's replica to a spare",
                                         {"shoal replace-server --config admin.toml host7",
                                          "shoal replace-server --config admin.toml host7 --spare host40"},
                                         request);
  pb::ReplaceServer& replace = *request->mutable_replace_server();
  command.add_option("SERVER", *replace.mutable_server_name(), "The server to replace; it becomes a spare")
      ->required();
  command.add_option("--spare", *replace.mutable_spare_name(),
                     "The replacement; default: the most suitable spare");
}

void add_remove_server_command(CLI::App& parent) {
  const auto request = std::make_shared<pb::ConfigRequest>();
  CLI::App& command = add_change_command(parent, "remove-server",
                                         "Withdraw a server from the volume; a spare takes over its replica",
                                         {"shoal remove-server --config admin.toml host7"}, request);
  command.add_option("SERVER", *request->mutable_remove_server()->mutable_server_name(), "Server name")
      ->required();
}

void add_drain_set_command(CLI::App& parent) {
  const auto request = std::make_shared<pb::ConfigRequest>();
  CLI::App& command = add_change_command(
      parent, "drain-set", "Move a replica set's data to the others and turn its servers into spares",
      {"shoal drain-set --config admin.toml 4 && shoal rebalance wait --config admin.toml",
       "shoal drain-set --config admin.toml 4 --cancel"},
      request);
  pb::DrainSet& drain = *request->mutable_drain_set();
  add_set_option(command, drain);
  command.add_flag_callback(
      "--cancel", [&drain] { drain.set_cancel(true); }, "Stop draining the set and give it back its share");
  command.add_flag_callback(
      "--allow-unmeasured", [&drain] { drain.set_allows_unmeasured(true); },
      "Start although the set does not answer, so that a directory may fit on no other set");
}

void add_revive_set_command(CLI::App& parent) {
  const auto request = std::make_shared<pb::ConfigRequest>();
  CLI::App& command = add_change_command(
      parent, "revive-set",
      "Continue a replica set from its last disk, or from none; confirmed changes may be lost",
      {"shoal revive-set --config admin.toml 4 --dry-run",
       "shoal revive-set --config admin.toml 4 --lost host7 --lost host8 --accept-data-loss"},
      request);
  pb::ReviveSet& revive = *request->mutable_revive_set();
  add_set_option(command, revive);
  const auto set_names = [&revive](const std::vector<std::string>& names) {
    revive.mutable_lost_server_names()->Assign(names.begin(), names.end());
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--lost", set_names, "A silent member that is off and whose disk will never return. Name each")
      ->allow_extra_args(false)
      ->type_name("SERVER");
  command.add_flag_callback(
      "--accept-data-loss", [&revive] { revive.set_accepts_data_loss(true); },
      "Give up every change that the surviving disk lacks");
}

}  // namespace

void add_membership_commands(CLI::App& parent) {
  add_create_volume_command(parent);
  add_add_servers_command(parent);
  add_replace_server_command(parent);
  add_remove_server_command(parent);
  add_drain_set_command(parent);
  add_revive_set_command(parent);
}

}  // namespace shoal
