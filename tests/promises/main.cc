// shoal_check_promises: see docs/promise-checker.md.
#include <CLI/CLI.hpp>

#include "promises/faults.h"
#include "promises/local_run.h"
#include "promises/report.h"

namespace shoal::promises {
namespace {

void add_load_options(CLI::App& command, LoadOptions& options) {
  command.add_option("--library-clients", options.library_client_count, "Number of library sessions");
  command.add_option("--widening-threshold", options.widening_threshold, "That of the volume")
      ->check(CLI::Range(1, 16384));
  command.add_option("--interval-scale", options.interval_scale, "Multiplies the pauses between calls")
      ->check(CLI::Range(1, 1000));
  command
      .add_option("--workloads", options.workload_prefixes, "Run only those whose names have these prefixes")
      ->delimiter(',')
      ->default_str("all");
  command.add_flag("--write-behind", options.buffers_writes,
                   "Mounts and library clients buffer writes, which are durable only after a sync");
  command.add_flag("--single-caller", options.has_single_caller,
                   "Make all calls on a mount from one thread, and omit the locks");
}

CLI::App* add_run_command(CLI::App& app, LocalRunOptions& options) {
  CLI::App* command = app.add_subcommand("run", "Record and check a new local cluster under faults");
  command->add_option("--shoal", options.executable, "The shoal executable")->check(CLI::ExistingFile);
  command->add_option("--directory", options.parent_directory, "Parent of the run's files")
      ->check(CLI::ExistingDirectory);
  command->add_option("--faults", options.fault_names, "The faults, in order")
      ->delimiter(',')
      ->check(CLI::IsMember(get_fault_names()))
      ->default_str("all");
  command->add_option("--sets", options.set_count, "Number of replica sets")->check(CLI::Range(2, 100));
  command->add_option("--mounts", options.mount_count, "Number of mounts");
  command->add_option("--capacity", options.capacity, "Disk space of each server; full-disk fills it");
  command->add_flag("--keep", options.keeps_files, "Keep the files of a successful run too");
  command->add_flag("--snapshots", options.takes_snapshots,
                    "Also take, read and remove snapshots all the time");
  add_load_options(*command, options.load);
  return command;
}

CLI::App* add_record_command(CLI::App& app, RecorderOptions& options) {
  CLI::App* command =
      app.add_subcommand("record", "Run the workloads on a volume until SIGTERM, and record the calls");
  command->add_option("--config", options.config_path, "The cluster's client.toml")->required();
  command->add_option("--output", options.record_path, "The record file")->required();
  command->add_option("--mount", options.mount_points, "A mount of the volume; repeatable");
  command->add_option("--name", options.name, "A new directory in the volume's root");
  command->add_option("--remote-name", options.remote_names, "Also observe the recorder with this --name");
  command->add_flag("--mappings", options.load.uses_mappings,
                    "Run the workloads on shared mappings instead of the others");
  add_load_options(*command, options.load);
  return command;
}

void add_check_command(CLI::App& app, CheckOptions& options) {
  CLI::App* command = app.add_subcommand("check", "Check records against the promises");
  command->add_option("RECORD", options.record_paths, "Records from one machine")->required();
  command->add_option("--remote", options.remote_record_paths, "A record from another machine; repeatable");
  command->add_option_function<unsigned>(
      "--clock-tolerance-ms", [&](unsigned value) { options.clock_tolerance = 1ms * value; },
      "Limit on the clock offset of a remote record; default: 100");
}

int run_main(int argument_count, char** arguments) {
  CLI::App app("Checks ShoalFS's promises from the outside, under load and faults");
  app.require_subcommand(1)->option_defaults()->always_capture_default();
  LocalRunOptions run_options{
      .executable = std::filesystem::read_symlink("/proc/self/exe").replace_filename("shoal"),
      .parent_directory = std::filesystem::temp_directory_path(),
      .fault_names = get_fault_names()};
  RecorderOptions recorder_options;
  CheckOptions check_options;
  const CLI::App* run_command = add_run_command(app, run_options);
  const CLI::App* record_command = add_record_command(app, recorder_options);
  add_check_command(app, check_options);
  CLI11_PARSE(app, argument_count, arguments);

  const Status status = run_command->parsed()      ? run_locally(run_options)
                        : record_command->parsed() ? run_recorder(recorder_options)
                                                   : check_records(check_options);
  fmt::print("{}\n", status ? (record_command->parsed() ? "The record is complete." : "PASS")
                            : "FAIL: " + status.error().to_string());
  return status ? 0 : 1;
}

}  // namespace
}  // namespace shoal::promises

int main(int argument_count, char** arguments) {
  return shoal::promises::run_main(argument_count, arguments);
}
