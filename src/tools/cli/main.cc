#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>

#include "base/common/version.h"
#include "mount/syncfs/sentinel/sentinel_writer.h"
#include "mount/watchdog/watchdog.h"
#include "tools/cli/command_line.h"
#include "tools/cli/commands.h"

namespace shoal {
namespace {

void add_commands(CLI::App& application) {
  application.set_version_flag("--version", fmt::format("shoal {}", get_release_version()));
  set_examples(application, {"shoal cluster up /tmp/shoal", "shoal status --config /tmp/shoal/admin.toml",
                             "shoal mount --help"});
  // Nodes and local clusters.
  add_cluster_command(application);
  add_server_command(application);
  add_config_server_command(application);

  // Clients.
  add_mount_command(application);
  add_copy_command(application);
  add_remove_command(application);
  add_usage_command(application);
  add_find_command(application);
  add_bench_command(application);

  // Administration.
  add_status_commands(application);
  add_dump_log_command(application);
  add_clients_command(application);
  add_top_command(application);
  add_fsck_command(application);
  add_rebalance_command(application);
  add_locate_command(application);
  add_project_commands(application);
  add_snapshot_commands(application);
  add_membership_commands(application);
  add_config_membership_commands(application);
  add_safe_to_stop_command(application);
  add_backup_commands(application);
  add_credentials_command(application);

  // Installation.
  add_manual_command(application);
}

// CLI11 would drop "++" as the terminator of a subcommand.
void reject_subcommand_terminator(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument == "++") throw CLI::ValidationError("++", "write a path of this name as ./++");
  }
}

// At a "--" after its last positional argument, CLI11 ends a subcommand and gives `unparsed_arguments` to the
// parent, which would take them as its own options.
void reject_unparsed_arguments(CLI::App& parent, const std::vector<std::string>& unparsed_arguments) {
  for (const char* name : {"cp", "rm", "du", "find"}) {
    parent.get_subcommand(name)->parse_complete_callback([&unparsed_arguments] {
      if (unparsed_arguments.empty()) return;
      throw CLI::ValidationError(unparsed_arguments.back(),
                                 "unexpected argument; -- must precede the first path");
    });
  }
}

void parse_arguments(CLI::App& application, std::span<char*> arguments) {
  reject_subcommand_terminator(arguments);
  // CLI11 consumes this vector from its end.
  std::vector<std::string> unparsed_arguments(arguments.rbegin(), arguments.rend());
  if (std::ranges::count(unparsed_arguments, "--") != 0)
    reject_unparsed_arguments(application, unparsed_arguments);
  application.parse(unparsed_arguments);
}

// Otherwise a later file would get the number of a closed standard stream. Reads and writes still fail.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0)
      ::open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

int run_application(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("shoal"));
  CLI::App application("ShoalFS, a scale-out file system", "shoal");
  application.option_defaults()->always_capture_default();
  application.require_subcommand(1);
  application.get_formatter()->column_width(34);
  add_commands(application);
  normalize_integer_options(application);
  try {
    parse_arguments(application, std::span(arguments, argument_count).subspan(1));
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::RequiredError& error) {
    // A misspelled name is the likely cause of a missing one.
    const std::vector<std::string> unknown_arguments = application.remaining(true);
    if (unknown_arguments.empty()) {
      application.exit(error);
    } else {
      application.exit(CLI::ExtrasError(unknown_arguments));
    }
    return kUsageExitCode;
  } catch (const CLI::ParseError& error) {
    return application.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return 0;
  fmt::print(stderr, "shoal: cannot write to standard output\n");
  return kFailureExitCode;
}

}  // namespace
}  // namespace shoal

int main(int argument_count, char** arguments) {
  try {
    if (argument_count == 1 && arguments[0] == shoal::Watchdog::kProcessName)
      return shoal::Watchdog::run_process();
    if (argument_count == 1 && arguments[0] == shoal::SentinelWriter::kProcessName)
      return shoal::SentinelWriter::run_process();
    return shoal::run_application(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "shoal: %s\n", error.what());
    return shoal::kFailureExitCode;
  }
}
