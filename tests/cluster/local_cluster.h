// A cluster of real processes in a temporary directory, driven through the shoal executable.
// Nodes are named as in the directory: "server-1", "config-1".
#pragma once

#include <csignal>
#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "cluster/command_runner.h"
#include "support/temporary_directory.h"

namespace shoal {

class LocalCluster {
 public:
  LocalCluster() = default;
  // Stops the cluster. After a test failure, prints the end of each log.
  ~LocalCluster();

  CommandResult start(std::vector<std::string> options = {}) const;
  [[nodiscard]] CommandResult grow(int server_count) const;
  CommandResult stop() const;
  // Appends --config with the cluster's admin.toml.
  [[nodiscard]] CommandResult run_admin(std::vector<std::string> arguments) const;
  // Appends --json too. Fails the test and returns null if the command fails.
  [[nodiscard]] nlohmann::json query_admin(std::vector<std::string> arguments) const;
  [[nodiscard]] nlohmann::json get_status() const { return query_admin({"status"}); }
  // Returns false after a timeout that only a failing test reaches.
  [[nodiscard]] bool wait_for_status(const std::function<bool(const nlohmann::json&)>& condition) const;
  [[nodiscard]] bool wait_until_healthy() const;
  // Runs fsck with a scrub, on every replica.
  [[nodiscard]] CommandResult check_volume() const;

  [[nodiscard]] std::filesystem::path get_path() const { return directory_.get_path() / "cluster"; }
  [[nodiscard]] std::filesystem::path get_node_path(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> list_nodes() const;
  [[nodiscard]] pid_t get_pid(const std::string& name) const;
  [[nodiscard]] bool is_running(const std::string& name) const;
  // Requires that the nodes are running.
  void signal_nodes(const std::vector<std::string>& names, int signal_number) const;
  // Sends SIGKILL to all, then waits for their exit.
  void kill_nodes(const std::vector<std::string>& names, int signal_number = SIGKILL) const;
  void erase_data(const std::string& name) const;

 private:
  TemporaryDirectory directory_;
};

}  // namespace shoal
