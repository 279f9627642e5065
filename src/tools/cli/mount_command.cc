#include <fmt/ranges.h>

#include "mount/mount.h"
#include "mount/remount.h"
#include "tools/cli/command_line.h"
#include "tools/cli/commands.h"
#include "tools/cli/tree/snapshot_operand.h"

namespace shoal {
namespace {

struct MountArguments {
  MountOptions options;
  std::vector<std::string> option_lists;
  bool checks_remount = false;
};

Status run_mount_command(MountArguments arguments) {
  if (arguments.checks_remount) {
    return check_remount_options(arguments.options.mount_point,
                                 fmt::to_string(fmt::join(arguments.option_lists, ",")));
  }
  for (const std::string& option_list : arguments.option_lists) {
    SHOAL_TRY(apply_option_list(option_list, arguments.options));
  }
  return run_mount(std::move(arguments.options));
}

}  // namespace

void add_mount_command(CLI::App& parent) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command =
      add_command(parent, "mount", "Mount the file system. Returns when it is mounted; umount ends it",
                  {"shoal mount --config cluster/client.toml /mnt/shoal",
                   "shoal mount --config cluster/client.toml --foreground --read-only /mnt/shoal",
                   "shoal mount --config cluster/client.toml --project /genomes /mnt/genomes",
                   "shoal mount -o config=/etc/shoal/client.toml,allow_other,noexec /mnt/shoal"},
                  [arguments] { return run_mount_command(*arguments); });
  MountOptions& options = arguments->options;
  command.add_option("MOUNTPOINT", options.mount_point, "An existing directory")->required()->default_str("");
  command.add_option("--config", options.config_path, "The cluster's client.toml")->default_str("");
  command
      .add_option(
          "--project", options.project_path,
          "Show only the project at this path from the root of the volume. It is no security boundary")
      ->type_name("PATH");
  command.add_option("--snapshot", options.snapshot_name, "Show this snapshot of the project, read-only")
      ->type_name("NAME")
      ->check(check_snapshot_name);
  command
      .add_option("--at", options.snapshot_time, "Show the project as it was at this time of its undo window")
      ->type_name("TIME")
      ->check(check_snapshot_time);
  command.add_flag("-f,--foreground", options.is_foreground, "Run until unmounted, and log to stderr");
  command.add_option("--log-file", options.log_path, "Append the log to this file instead of syslog")
      ->default_str("");
  command.add_option("--metrics-address", options.metrics_address, "Serve Prometheus metrics; default: off")
      ->type_name("HOST:PORT");
  command.add_flag("-r,--read-only", options.is_read_only, "Refuse changes with EROFS");
  command.add_flag("--allow-other", options.allows_other_users,
                   "Let all users of this host use the mount, subject to file permissions");
  add_duration_option(command, "--connect-timeout", options.connect_timeout,
                      "How long to wait for the first server's answer");
  command
      .add_option("-o,--options", arguments->option_lists,
                  "Comma-separated options, as in fstab; see mount.shoal(8)")
      ->allow_extra_args(false)
      ->default_str("");
  // For mount.shoal.
  command
      .add_flag("--check-remount", arguments->checks_remount,
                "Only check that the options of -o are in effect")
      ->group("");
}

}  // namespace shoal
