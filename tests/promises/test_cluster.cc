#include "promises/test_cluster.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>

#include "mount/kernel_features.h"

namespace shoal::promises {
namespace {

std::string read_text(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

// Returns 0 unless the node runs. A stale pid file may name an unrelated process, which lacks the node's
// path.
pid_t find_pid(const Node& node) {
  pid_t pid = 0;
  std::ifstream(node / "pid") >> pid;
  return read_text(fmt::format("/proc/{}/cmdline", pid)).find(node.string() + "/") == std::string::npos ? 0
                                                                                                        : pid;
}

bool is_mounted(const std::filesystem::path& mount_point) {
  struct statfs status = {};
  return statfs(mount_point.c_str(), &status) == 0 && status.f_type == FUSE_SUPER_MAGIC;
}

}  // namespace

TestCluster::TestCluster(std::filesystem::path executable, std::filesystem::path directory,
                         RecordWriter& record)
    : executable_(std::move(executable)), directory_(std::move(directory)), record_(record) {}

TestCluster::~TestCluster() {
  for (const std::string& name : get_mount_names()) kill_mount(name);
  static_cast<void>(stop_nodes(get_all_nodes(), SIGKILL));
}

Result<std::string> TestCluster::run_command(std::vector<std::string> arguments) {
  const std::string stem = directory_ / fmt::format("command-{}", command_count_++);
  ChildProcess process(std::move(arguments), stem + ".out", stem + ".err");
  const Status status = process.wait_for_success(kCommandTimeout);
  std::string output = read_text(stem + ".out");
  const std::string error_output = read_text(stem + ".err");
  std::filesystem::remove(stem + ".out");
  std::filesystem::remove(stem + ".err");
  if (!status) return make_error(status.code(), "{}\n{}{}", status.error().message, output, error_output);
  return output;
}

std::vector<std::string> TestCluster::add_clock_offset(std::vector<std::string> arguments) const {
  if (clock_offset_ == Duration()) return arguments;
  arguments.insert(arguments.begin(), {"env", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
                                       "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0",
                                       "NO_FAKE_STAT=1", fmt::format("FAKETIME={:+}", clock_offset_ / 1s)});
  return arguments;
}

Result<std::string> TestCluster::run_cluster_command(const std::string& command,
                                                     std::vector<std::string> options) {
  options.insert(options.begin(), {executable_, "cluster", command, get_cluster_path()});
  return run_command(add_clock_offset(std::move(options)));
}

Result<std::string> TestCluster::run_client_command(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), executable_);
  arguments.insert(arguments.end(), {"--config", get_client_config()});
  return run_command(std::move(arguments));
}

Result<std::string> TestCluster::run_admin_command(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), executable_);
  arguments.insert(arguments.end(), {"--config", get_cluster_path() / "admin.toml"});
  return run_command(std::move(arguments));
}

Result<nlohmann::json> TestCluster::get_status() {
  const Duration start_time = get_record_time();
  SHOAL_ASSIGN(const std::string output, run_admin_command({"status", "--json"}));
  nlohmann::json status = nlohmann::json::parse(output);
  if (status.at("config_store").at("available")) {
    record_.write_call({.kind = CallKind::kCounterObservation,
                        .start_time = start_time,
                        .end_time = get_record_time(),
                        .client = "administrator",
                        .operation = "status",
                        .path = "config_version",
                        .version = status.at("config_version")});
  }
  return status;
}

Result<nlohmann::json> TestCluster::wait_until_healthy() {
  Result<nlohmann::json> status = ErrorCode::kTimeout;
  const Status wait_status = wait_until(kCommandTimeout, "a healthy cluster", [&] {
    status = get_status();
    return status && status->at("health") == "healthy";
  });
  if (wait_status) return status;
  return make_error(ErrorCode::kTimeout, "{}: {}", wait_status.error().message,
                    status ? status->dump() : status.error().message);
}

Nodes TestCluster::list_nodes(const std::string& subdirectory) const {
  std::error_code error;
  Nodes nodes(std::filesystem::directory_iterator(get_cluster_path() / subdirectory, error), {});
  std::ranges::sort(nodes);
  return nodes;
}

Nodes TestCluster::get_all_nodes() const {
  Nodes nodes = get_config_servers();
  std::ranges::copy(list_nodes("servers"), std::back_inserter(nodes));
  return nodes;
}

Result<std::filesystem::path> TestCluster::find_host_mark(const Node& node) {
  std::ifstream mappings(fmt::format("/proc/{}/maps", find_pid(node)));
  for (std::string field; mappings >> field;) {
    if (field.starts_with("/dev/shm/shoal-")) return std::filesystem::path(field);
  }
  return make_error(ErrorCode::kNotFound, "no host mark is mapped: node={}", node.string());
}

void TestCluster::signal_nodes(const Nodes& nodes, int signal_number) {
  for (const Node& node : nodes) {
    if (const pid_t pid = find_pid(node)) kill(pid, signal_number);
  }
}

Status TestCluster::stop_nodes(const Nodes& nodes, int signal_number) {
  signal_nodes(nodes, signal_number);
  return wait_until(kCommandTimeout, "servers to exit",
                    [&] { return std::ranges::none_of(nodes, find_pid); });
}

Status TestCluster::check_processes(const Nodes& stopped_nodes) const {
  for (const Node& node : get_all_nodes()) {
    if (find_pid(node) == 0 && std::ranges::count(stopped_nodes, node) == 0) {
      return make_error(ErrorCode::kIo, "a server exited unexpectedly: log={}", (node / "log").string());
    }
  }
  for (const auto& [name, process] : mounts_) {
    if (!process->is_running())
      return make_error(ErrorCode::kIo, "a mount exited unexpectedly: name={}", name);
  }
  return {};
}

Status TestCluster::restart_nodes(const Nodes& stopped_nodes) {
  SHOAL_TRY(check_processes(stopped_nodes));
  return to_status(run_cluster_command("up"));
}

Status TestCluster::start_mount(const std::string& name) {
  const std::filesystem::path mount_point = directory_ / name;
  const std::filesystem::path log_path = directory_ / (name + ".log");
  std::filesystem::create_directories(mount_point);
  std::vector<std::string> arguments = {executable_,         "mount",    "--foreground", "--config",
                                        get_client_config(), mount_point};
  if (geteuid() == 0) arguments.emplace_back("--allow-other");
  if (buffers_writes_) arguments.insert(arguments.end(), {"-o", "write_behind"});
  if (!mount_test::can_map_direct_io()) arguments.insert(arguments.end(), {"-o", "page_cache"});
  const auto& process = mounts_[name] =
      std::make_unique<ChildProcess>(add_clock_offset(std::move(arguments)), log_path, log_path);
  SHOAL_TRY(
      wait_until(kCommandTimeout, name, [&] { return is_mounted(mount_point) || !process->is_running(); }));
  if (process->is_running()) return {};
  mounts_.erase(name);
  const std::string log = read_text(log_path);
  const bool is_refused = log.find("Operation not permitted") != std::string::npos ||
                          log.find("Permission denied") != std::string::npos;
  return make_error(is_refused ? ErrorCode::kNotPermitted : ErrorCode::kIo, "shoal mount failed: {}", log);
}

void TestCluster::kill_mount(const std::string& name) {
  mounts_.erase(name);
  static_cast<void>(run_command({"fusermount3", "-u", "-z", directory_ / name}));
}

std::vector<std::string> TestCluster::get_mount_names() const {
  std::vector<std::string> names;
  names.reserve(mounts_.size());
  for (const auto& [name, process] : mounts_) names.push_back(name);
  return names;
}

}  // namespace shoal::promises
