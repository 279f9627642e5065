// A local cluster and its mounts, controlled only through the shoal command, its files and signals.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "promises/process.h"
#include "promises/record.h"

namespace shoal::promises {

// The directory of a storage or configuration server. It holds pid, log and data/.
using Node = std::filesystem::path;
using Nodes = std::vector<Node>;

// Generous, so that only a hang reaches it.
constexpr Duration kCommandTimeout = 4min;

class TestCluster {
 public:
  // The cluster, the mount points and the logs are in `directory`.
  TestCluster(std::filesystem::path executable, std::filesystem::path directory, RecordWriter& record);
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
  // Stops every process and keeps the files.
  ~TestCluster();

  // For the mounts that start from now on.
  void enable_write_behind() { buffers_writes_ = true; }

  // These return the standard output. Thread-safe.
  Result<std::string> run_cluster_command(const std::string& command, std::vector<std::string> options = {});
  Result<std::string> run_admin_command(std::vector<std::string> arguments);
  Result<std::string> run_client_command(std::vector<std::string> arguments);
  // Also records the configuration version.
  Result<nlohmann::json> get_status();
  Result<nlohmann::json> wait_until_healthy();

  [[nodiscard]] Node get_server(const std::string& name) const {
    return get_cluster_path() / "servers" / name;
  }
  [[nodiscard]] Nodes get_config_servers() const { return list_nodes("config-servers"); }
  [[nodiscard]] Nodes get_all_nodes() const;
  [[nodiscard]] std::filesystem::path get_client_config() const { return get_cluster_path() / "client.toml"; }
  [[nodiscard]] std::filesystem::path get_cluster_path() const { return directory_ / "cluster"; }

  // Shifts the wall clock of the nodes and mounts that start from now on. Needs libfaketime.
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }

  // The file in /dev/shm that the running node has mapped, and that a reboot would erase.
  static Result<std::filesystem::path> find_host_mark(const Node& node);
  static void signal_nodes(const Nodes& nodes, int signal_number);
  // Sends the signal and waits until the nodes have exited.
  static Status stop_nodes(const Nodes& nodes, int signal_number);
  // Fails if a node that is not in `stopped_nodes`, or a mount, has exited.
  Status check_processes(const Nodes& stopped_nodes = {}) const;
  // Checks the processes, and starts `stopped_nodes`.
  Status restart_nodes(const Nodes& stopped_nodes);

  Status start_mount(const std::string& name);
  void kill_mount(const std::string& name);
  void signal_mount(const std::string& name, int signal_number) {
    mounts_.at(name)->send_signal(signal_number);
  }
  [[nodiscard]] std::vector<std::string> get_mount_names() const;

 private:
  Result<std::string> run_command(std::vector<std::string> arguments);
  [[nodiscard]] std::vector<std::string> add_clock_offset(std::vector<std::string> arguments) const;
  [[nodiscard]] Nodes list_nodes(const std::string& subdirectory) const;

  std::filesystem::path executable_;
  std::filesystem::path directory_;
  RecordWriter& record_;
  Duration clock_offset_{};
  std::atomic<std::size_t> command_count_ = 0;
  std::map<std::string, std::unique_ptr<ChildProcess>> mounts_;
  bool buffers_writes_ = false;
};

}  // namespace shoal::promises
