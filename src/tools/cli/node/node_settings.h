// The settings of `shoal server` and `shoal config-server`, from a TOML file and the command line.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/runtime/spinner.h"
#include "control/config/controller_options.h"
#include "rpc/transport.h"
#include "storage/index/filtered_index.h"
#include "storage/storage_options.h"

namespace shoal {

enum class NodeKind : std::uint8_t { kStorageServer, kConfigServer };

constexpr std::uint64_t kMinNodeMemory = 16 * kMiB;

struct NodeSettings {
  Address listen;
  Address advertise;        // Empty: `listen`.
  Address metrics_address;  // Empty: no metrics.
  std::vector<Address> config_servers;
  std::filesystem::path data_directory;
  std::filesystem::path credential;
  std::filesystem::path pid_file;  // Optional.
  std::uint64_t memory = kGiB;
  std::string log_level = "info";
  Duration spin_duration = SpinOptions().max_duration;

  // Storage servers only.
  std::string name;            // Empty: `advertise`.
  std::string failure_domain;  // Empty: the host name.
  std::uint64_t capacity = 0;
  std::uint64_t key_filter_memory = storage::KeyFilterOptions().max_bytes;
  std::uint64_t scrub_rate = StorageOptions().scrub_bytes_per_second;
  Duration scrub_interval = StorageOptions().scrub_interval;

  // Configuration servers only.
  Duration replacement_delay = ControllerOptions().replacement_delay;
};

// Adds --config FILE and one option for each key of that file. An option overrides its key.
void add_node_options(CLI::App& command, NodeKind kind, NodeSettings& settings);

Status check_node_memory(std::uint64_t memory);

// Fills in the defaults that depend on other values, and validates the result.
Result<NodeSettings> complete_node_settings(NodeKind kind, NodeSettings settings);

}  // namespace shoal
