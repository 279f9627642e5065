// The files of a local cluster:
//
//   cluster.toml, client.toml, admin.toml, credentials/
//   servers/NAME/{pid,log,data/}, config-servers/NAME/{pid,log,data/}
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "proto/layout.pb.h"
#include "tools/cli/node/node_settings.h"

namespace shoal {

// cluster.toml.
struct ClusterSettings {
  std::vector<Address> config_servers;
  std::vector<Address> servers;
  std::uint32_t added_server_count = 0;   // The first so many servers have been added to the volume.
  std::uint32_t pending_spare_count = 0;  // At least so many of the others are to become spares.
  pb::VolumeOptions volume_options;
  std::uint64_t memory = 0;
  std::uint64_t capacity = 0;
  Duration replacement_delay = 30s;
};

struct LocalNode {
  std::string name;
  Address address;
  std::filesystem::path directory;
  std::vector<std::string> arguments;  // Of the shoal executable.

  [[nodiscard]] std::filesystem::path get_pid_path() const { return directory / "pid"; }
  [[nodiscard]] std::filesystem::path get_log_path() const { return directory / "log"; }
};

class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::filesystem::path& path)
      : path_(std::filesystem::weakly_canonical(std::filesystem::absolute(path))) {}

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::filesystem::path get_client_settings_path() const { return path_ / "client.toml"; }
  [[nodiscard]] std::filesystem::path get_admin_settings_path() const { return path_ / "admin.toml"; }
  [[nodiscard]] std::filesystem::path get_credential_path(Role role) const;

  [[nodiscard]] bool has_cluster() const;
  // Creates the directory. Fails if a new cluster would overwrite files in it.
  Status create() const;
  // Waits for other commands on this cluster, and excludes them until the process exits.
  Status lock() const;

  [[nodiscard]] Result<ClusterSettings> load_settings() const;
  Status save_settings(const ClusterSettings& settings) const;
  // Writes the credentials, client.toml and admin.toml, where they are missing.
  Status write_missing_files(const ClusterSettings& settings) const;

  [[nodiscard]] LocalNode get_node(const ClusterSettings& settings, NodeKind kind, std::size_t index) const;
  // The nodes of `kind` from `first_index` on.
  [[nodiscard]] std::vector<LocalNode> list_nodes(const ClusterSettings& settings, NodeKind kind,
                                                  std::size_t first_index = 0) const;

 private:
  [[nodiscard]] std::filesystem::path get_settings_path() const { return path_ / "cluster.toml"; }

  std::filesystem::path path_;
};

}  // namespace shoal
