// The commands of the shoal executable. main.cc registers them in the order of --help.
#pragma once

#include <CLI/CLI.hpp>

namespace shoal {

// Nodes and local clusters.
void add_cluster_command(CLI::App& parent);
void add_server_command(CLI::App& parent);
void add_config_server_command(CLI::App& parent);

// Clients.
void add_mount_command(CLI::App& parent);
void add_copy_command(CLI::App& parent);
void add_remove_command(CLI::App& parent);
void add_usage_command(CLI::App& parent);
void add_find_command(CLI::App& parent);
void add_bench_command(CLI::App& parent);

// Administration.
void add_status_commands(CLI::App& parent);
void add_dump_log_command(CLI::App& parent);
void add_clients_command(CLI::App& parent);
void add_top_command(CLI::App& parent);
void add_fsck_command(CLI::App& parent);
void add_rebalance_command(CLI::App& parent);
void add_locate_command(CLI::App& parent);
void add_project_commands(CLI::App& parent);
void add_snapshot_commands(CLI::App& parent);
void add_membership_commands(CLI::App& parent);
void add_config_membership_commands(CLI::App& parent);
void add_safe_to_stop_command(CLI::App& parent);
void add_backup_commands(CLI::App& parent);
void add_credentials_command(CLI::App& parent);

// Installation.
void add_manual_command(CLI::App& application);

}  // namespace shoal
