#include "cluster/local_cluster.h"

#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <iostream>
#include <thread>

#include "base/common/units.h"
#include "base/runtime/file_descriptor.h"

namespace shoal {
namespace {

bool poll_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 3min;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(50ms);
  }
  return true;
}

void print_log_tail(const std::filesystem::path& path) {
  std::deque<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > 15) lines.pop_front();
  }
  std::cerr << "--- " << path.string() << "\n";
  for (const std::string& line : lines) std::cerr << line << "\n";
}

}  // namespace

LocalCluster::~LocalCluster() {
  if (!std::filesystem::exists(get_path() / "cluster.toml")) return;
  if (testing::Test::HasFailure()) {
    for (const std::string& name : list_nodes()) print_log_tail(get_node_path(name) / "log");
  }
  EXPECT_THAT(stop(), Succeeds());
}

CommandResult LocalCluster::start(std::vector<std::string> options) const {
  options.insert(options.begin(), {"cluster", "up", get_path()});
  return run_shoal(options);
}

CommandResult LocalCluster::grow(int server_count) const {
  return run_shoal({"cluster", "grow", get_path(), "--servers", std::to_string(server_count)});
}

CommandResult LocalCluster::stop() const { return run_shoal({"cluster", "down", get_path()}); }

CommandResult LocalCluster::run_admin(std::vector<std::string> arguments) const {
  arguments.insert(arguments.end(), {"--config", get_path() / "admin.toml"});
  return run_shoal(arguments);
}

nlohmann::json LocalCluster::query_admin(std::vector<std::string> arguments) const {
  arguments.emplace_back("--json");
  const CommandResult result = run_admin(std::move(arguments));
  EXPECT_THAT(result, Succeeds());
  return result.exit_code == 0 ? nlohmann::json::parse(result.output) : nlohmann::json();
}

bool LocalCluster::wait_for_status(const std::function<bool(const nlohmann::json&)>& condition) const {
  if (poll_until([&] { return condition(get_status()); })) return true;
  std::cerr << run_admin({"status", "--sets", "--servers"});
  return false;
}

bool LocalCluster::wait_until_healthy() const {
  return wait_for_status([](const nlohmann::json& status) { return status.at("health") == "healthy"; });
}

CommandResult LocalCluster::check_volume() const {
  return run_admin({"fsck", "--scrub", "--require-all-replicas"});
}

std::filesystem::path LocalCluster::get_node_path(const std::string& name) const {
  return get_path() / (name.starts_with("config") ? "config-servers" : "servers") / name;
}

std::vector<std::string> LocalCluster::list_nodes() const {
  std::vector<std::string> names;
  for (const char* parent : {"config-servers", "servers"}) {
    std::error_code missing_directory;
    for (const auto& entry : std::filesystem::directory_iterator(get_path() / parent, missing_directory)) {
      names.push_back(entry.path().filename());
    }
  }
  std::ranges::sort(names);
  return names;
}

pid_t LocalCluster::get_pid(const std::string& name) const {
  pid_t pid = 0;
  std::ifstream(get_node_path(name) / "pid") >> pid;
  return pid;
}

// Independent of the pid file's lock. A zombie has no command line.
bool LocalCluster::is_running(const std::string& name) const {
  std::string command_line;
  std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", get_pid(name))), command_line);
  return command_line.find(std::filesystem::weakly_canonical(get_node_path(name) / "pid").string()) !=
         std::string::npos;
}

void LocalCluster::signal_nodes(const std::vector<std::string>& names, int signal_number) const {
  for (const std::string& name : names) {
    ASSERT_TRUE(is_running(name)) << name;
    ASSERT_EQ(::kill(get_pid(name), signal_number), 0) << name;
  }
}

void LocalCluster::kill_nodes(const std::vector<std::string>& names, int signal_number) const {
  std::vector<FileDescriptor> processes;
  processes.reserve(names.size());
  for (const std::string& name : names) processes.emplace_back(::syscall(SYS_pidfd_open, get_pid(name), 0));
  signal_nodes(names, signal_number);
  // A process loses its command line, which is_running reads, well before it releases its locks and ports.
  for (const FileDescriptor& process : processes) {
    pollfd exit_event{.fd = process.get(), .events = POLLIN};
    ASSERT_TRUE(process && poll_until([&] { return ::poll(&exit_event, 1, 0) == 1; }));
  }
}

void LocalCluster::erase_data(const std::string& name) const {
  std::filesystem::remove_all(get_node_path(name) / "data");
}

}  // namespace shoal
