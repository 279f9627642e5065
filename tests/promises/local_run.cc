#include "promises/local_run.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <list>
#include <thread>

#include "promises/faults.h"
#include "promises/report.h"
#include "promises/request_count.h"
#include "promises/snapshot_check.h"

namespace shoal::promises {
namespace {

namespace fs = std::filesystem;

void print_progress(std::string_view message) {
  fmt::print("[{}] {}\n", get_record_time() / 1s, message);
  std::fflush(stdout);
}

Status start_mounts(TestCluster& cluster, std::size_t mount_count) {
  for (std::size_t index = 0; index < mount_count; ++index) {
    const Status status = access("/dev/fuse", R_OK | W_OK) == 0
                              ? cluster.start_mount(fmt::format("mount-{}", index))
                              : Status(ErrorCode::kNotPermitted);
    if (status.code() == ErrorCode::kNotPermitted) {
      print_progress("This system does not permit FUSE mounts: running through the library only.");
      break;
    }
    SHOAL_TRY(status);
  }
  return {};
}

// The recorder is a separate process. A child of this one would otherwise inherit descriptors of a paused
// mount, and block while it closes them.
std::vector<std::string> get_recorder_arguments(const RecorderOptions& options) {
  const LoadOptions& load = options.load;
  std::vector<std::string> arguments = {"/proc/self/exe",
                                        "record",
                                        "--config=" + options.config_path.string(),
                                        "--output=" + options.record_path.string(),
                                        "--name=" + options.name,
                                        fmt::format("--library-clients={}", load.library_client_count),
                                        fmt::format("--widening-threshold={}", load.widening_threshold),
                                        fmt::format("--interval-scale={}", load.interval_scale)};
  if (load.has_single_caller) arguments.emplace_back("--single-caller");
  if (load.buffers_writes) arguments.emplace_back("--write-behind");
  if (load.uses_mappings) arguments.emplace_back("--mappings");
  for (const std::string& prefix : load.workload_prefixes) arguments.push_back("--workloads=" + prefix);
  for (const std::string& name : options.remote_names) arguments.push_back("--remote-name=" + name);
  for (const fs::path& mount_point : options.mount_points)
    arguments.push_back("--mount=" + mount_point.string());
  return arguments;
}

// The mapping workloads have one recorder for the mounts and one for the library, which observe each other.
std::vector<RecorderOptions> plan_recorders(const LoadOptions& load, const fs::path& directory,
                                            const TestCluster& cluster) {
  RecorderOptions general{
      .config_path = cluster.get_client_config(), .record_path = directory / "calls.tsv", .load = load};
  for (const std::string& name : cluster.get_mount_names()) general.mount_points.push_back(directory / name);
  if (general.mount_points.empty() || load.has_single_caller || !load.workload_prefixes.empty())
    return {general};
  RecorderOptions mounts = general;
  mounts.name = "mappings";
  mounts.record_path = directory / "mappings.tsv";
  mounts.load.uses_mappings = true;
  if (load.library_client_count == 0) return {general, mounts};
  RecorderOptions library = mounts;
  library.name = "unmapped";
  library.record_path = directory / "unmapped.tsv";
  library.mount_points.clear();
  library.remote_names = {mounts.name};
  mounts.load.library_client_count = 0;
  mounts.remote_names = {library.name};
  return {general, mounts, library};
}

Status inject_faults(const std::vector<std::string>& names, TestCluster& cluster, RecordWriter& record) {
  for (const std::string& name : names) {
    std::this_thread::sleep_for(2s);
    print_progress(name);
    SHOAL_TRY(inject_fault(name, cluster, record));
    SHOAL_TRY(record.flush());
  }
  return {};
}

// Call it after the recorder has ended, since the counters include every client's requests.
Status record_request_counts(TestCluster& cluster, const fs::path& directory, RecordWriter& record) {
  SHOAL_ASSIGN(auto library_client, connect_library_client(cluster.get_client_config()));
  ClientList clients;
  clients.emplace_back("library", std::move(library_client), record);
  for (const std::string& name : cluster.get_mount_names())
    clients.emplace_back(name, open_mount(directory / name), record);
  for (const RecordingClient& client : clients) {
    SHOAL_TRY(record_request_count(cluster, client, get_large_directory(RecorderOptions().name)));
  }
  return {};
}

Status run_cluster(const LocalRunOptions& options, const fs::path& directory) {
  RecordWriter record(directory / "faults.tsv");
  // Destroyed after the mounts: a process with a pending FUSE request cannot exit.
  std::list<ChildProcess> recorders;
  TestCluster cluster(options.executable, directory, record);
  if (options.load.buffers_writes) cluster.enable_write_behind();
  SHOAL_TRY(cluster.run_cluster_command(
      "up", {fmt::format("--servers={}", 3 * options.set_count + 1), "--spares=1",
             "--capacity=" + options.capacity, fmt::format("--replacement-delay={}", kReplacementDelay),
             fmt::format("--widening-threshold={}", options.load.widening_threshold)}));
  SHOAL_TRY(start_mounts(cluster, options.mount_count));
  std::vector<fs::path> record_paths = {directory / "faults.tsv"};
  for (const RecorderOptions& recorder_options : plan_recorders(options.load, directory, cluster)) {
    const fs::path& path = record_paths.emplace_back(recorder_options.record_path);
    const ChildProcess& recorder = recorders.emplace_back(
        get_recorder_arguments(recorder_options), directory / "recorder.log", directory / "recorder.log");
    SHOAL_TRY(wait_until(kCommandTimeout, "the recorder",
                         [&] { return fs::exists(path.string() + ".ready") || !recorder.is_running(); }));
  }
  std::optional<SnapshotCheck> snapshots;
  if (options.takes_snapshots) snapshots.emplace(cluster, directory);
  Status fault_status = inject_faults(options.fault_names, cluster, record);
  if (fault_status && snapshots) fault_status = snapshots->finish_check();
  print_progress(fault_status ? "Verifying every file" : fault_status.error().to_string());
  for (const ChildProcess& recorder : recorders) recorder.send_signal(SIGTERM);
  for (ChildProcess& recorder : recorders) SHOAL_TRY(recorder.wait_for_success(kCommandTimeout));
  if (fault_status) SHOAL_TRY(record_request_counts(cluster, directory, record));
  SHOAL_TRY(record.flush());
  Status check_status = check_records({.record_paths = record_paths});
  SHOAL_TRY(fault_status);
  SHOAL_TRY(cluster.check_processes());
  SHOAL_ASSIGN(const std::string fsck_output,
               cluster.run_admin_command({"fsck", "--scrub", "--require-all-replicas"}));
  fmt::print("{}", fsck_output);
  return check_status;
}

}  // namespace

Status run_locally(const LocalRunOptions& options) {
  std::string directory = fs::canonical(options.parent_directory) / "shoal-promises-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return make_system_error(errno, directory);
  print_progress("Logs and records: " + directory);
  SHOAL_TRY(run_cluster(options, directory));
  if (!options.keeps_files) fs::remove_all(directory);
  return {};
}

}  // namespace shoal::promises
