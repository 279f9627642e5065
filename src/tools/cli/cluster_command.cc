// `shoal cluster`: a whole cluster on this machine, one process for each node.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "control/config/configuration.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/local_cluster/address_allocation.h"
#include "tools/cli/local_cluster/cluster_startup.h"
#include "tools/cli/output.h"

namespace shoal {
namespace {

constexpr std::size_t kConfigServerCount = 3;
constexpr std::uint32_t kMaxServerCount = 4096;
constexpr Duration kStopTimeout = 30s;

struct ClusterOptions {
  std::filesystem::path path;
  std::uint32_t server_count = 12;
  std::uint32_t spare_count = 0;
  ClusterSettings settings;  // For a new cluster.
  Duration timeout = 3min;
  bool prints_json = false;
};

// Together the servers' caches may take a quarter of the machine's memory.
std::uint64_t get_default_memory(std::uint32_t server_count) {
  const auto machine_memory = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  return std::clamp(std::bit_floor(machine_memory / 4 / server_count), 2 * kMinNodeMemory, 512 * kMiB);
}

Status append_servers(ClusterSettings& settings, const ClusterOptions& options) {
  if (settings.servers.size() + options.server_count > kMaxServerCount) {
    return make_error(ErrorCode::kOutOfRange, "a local cluster has at most {} servers", kMaxServerCount);
  }
  if (options.spare_count > options.server_count) {
    return make_error(ErrorCode::kInvalidArgument, "--spares {} exceeds --servers {}", options.spare_count,
                      options.server_count);
  }
  const Address last_address = (settings.servers.empty() ? settings.config_servers : settings.servers).back();
  SHOAL_ASSIGN(const std::vector<Address> addresses, allocate_addresses(last_address, options.server_count));
  settings.servers.insert(settings.servers.end(), addresses.begin(), addresses.end());
  settings.pending_spare_count = options.spare_count;
  return {};
}

Result<ClusterSettings> plan_cluster(const ClusterOptions& options) {
  if (options.server_count < std::uint64_t{options.spare_count} + kReplicaCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--servers {} with --spares {} leaves fewer than the {} servers of one replica set",
                      options.server_count, options.spare_count, kReplicaCount);
  }
  ClusterSettings settings = options.settings;
  if (settings.memory == 0) settings.memory = get_default_memory(options.server_count);
  SHOAL_TRY(check_node_memory(settings.memory));
  SHOAL_ASSIGN(settings.config_servers, allocate_addresses({}, kConfigServerCount));
  SHOAL_TRY(append_servers(settings, options));
  return settings;
}

std::vector<LocalNode> list_all_nodes(const ClusterDirectory& directory, const ClusterSettings& settings) {
  std::vector<LocalNode> nodes = directory.list_nodes(settings, NodeKind::kConfigServer);
  std::ranges::move(directory.list_nodes(settings, NodeKind::kStorageServer), std::back_inserter(nodes));
  return nodes;
}

Status start_nodes(const ClusterDirectory& directory, ClusterSettings& settings, std::vector<LocalNode> nodes,
                   const ClusterOptions& options) {
  spdlog::set_level(spdlog::level::err);
  SHOAL_TRY(directory.write_missing_files(settings));
  SHOAL_ASSIGN(const std::size_t started_count,
               start_cluster_nodes(directory, settings, std::move(nodes), options.timeout));
  const std::string client_path = directory.get_client_settings_path();
  const std::string admin_path = directory.get_admin_settings_path();
  if (options.prints_json) {
    print_json({{"server_count", settings.servers.size()},
                {"started_count", started_count},
                {"client_config", client_path},
                {"admin_config", admin_path}});
  } else {
    fmt::print(
        "The cluster serves with {} storage servers; started {} processes.\n  Clients:        --config {}\n  "
        "Administration: --config {}\n",
        settings.servers.size(), started_count, client_path, admin_path);
  }
  return {};
}

Status start_cluster(const ClusterOptions& options, bool has_creation_options) {
  const ClusterDirectory directory(options.path);
  // Planning comes first, so that invalid options leave no directory behind.
  SHOAL_ASSIGN(const ClusterSettings planned_settings, plan_cluster(options));
  SHOAL_TRY(directory.create());
  SHOAL_TRY(directory.lock());
  if (!directory.has_cluster()) {
    SHOAL_TRY(directory.save_settings(planned_settings));
  } else if (has_creation_options) {
    fmt::print(stderr, "note: {} already holds a cluster, which keeps its servers and settings\n",
               directory.get_path().string());
  }
  SHOAL_ASSIGN(ClusterSettings settings, directory.load_settings());
  return start_nodes(directory, settings, list_all_nodes(directory, settings), options);
}

Status grow_cluster(const ClusterOptions& options) {
  const ClusterDirectory directory(options.path);
  SHOAL_TRY(directory.lock());
  SHOAL_ASSIGN(ClusterSettings settings, directory.load_settings());
  SHOAL_ASSIGN(const std::size_t running_count,
               count_running_nodes(directory.list_nodes(settings, NodeKind::kConfigServer)));
  if (running_count <= settings.config_servers.size() / 2) {
    return make_error(ErrorCode::kUnavailable,
                      "{} of {} configuration servers are running; run `shoal cluster up {}` first",
                      running_count, settings.config_servers.size(), directory.get_path().string());
  }
  SHOAL_TRY(append_servers(settings, options));
  SHOAL_TRY(directory.save_settings(settings));
  const Status status = start_nodes(
      directory, settings,
      directory.list_nodes(settings, NodeKind::kStorageServer, settings.added_server_count), options);
  if (status) return {};
  return make_error(status.code(),
                    "{}\n`shoal cluster up {}` starts the new servers again and finishes adding them",
                    status.error().to_string(), directory.get_path().string());
}

Status stop_cluster(const ClusterOptions& options) {
  const ClusterDirectory directory(options.path);
  SHOAL_TRY(directory.lock());
  SHOAL_ASSIGN(const ClusterSettings settings, directory.load_settings());
  SHOAL_ASSIGN(const std::size_t stopped_count,
               stop_nodes(list_all_nodes(directory, settings), kStopTimeout));
  if (options.prints_json) {
    print_json({{"stopped_count", stopped_count}});
  } else {
    fmt::print("Stopped {} processes. The data stays in {}.\n", stopped_count, directory.get_path().string());
  }
  return {};
}

CLI::App& add_creation_options(CLI::App& command, ClusterOptions& options) {
  CLI::App& group = *command.add_option_group("New clusters only");
  group.add_option("--servers", options.server_count, "Storage servers; every three form a replica set")
      ->check(CLI::Range(std::uint32_t{kReplicaCount}, kMaxServerCount));
  group.add_option("--spares", options.spare_count, "Keep at least this many of them as spares");
  add_volume_options(group, options.settings.volume_options);
  add_duration_option(group, "--replacement-delay", options.settings.replacement_delay,
                      "Time after which a spare replaces a dead server");
  add_size_option(group, "--capacity", options.settings.capacity,
                  "Disk space of each server; default: the whole file system");
  add_size_option(group, "--memory", options.settings.memory,
                  "Cache memory of each server; default: a share of the machine's");
  return group;
}

}  // namespace

void add_cluster_command(CLI::App& parent) {
  CLI::App& group = add_command_group(parent, "cluster", "Run a whole cluster on this machine",
                                      {"shoal cluster up /tmp/shoal", "shoal cluster down /tmp/shoal"});
  const auto options = std::make_shared<ClusterOptions>();
  const auto has_creation_options = std::make_shared<bool>();
  CLI::App& up = add_command(
      group, "up", "Create a cluster in DIR, or start those of its processes that are not running",
      {"shoal cluster up /var/tmp/cluster", "shoal cluster up /var/tmp/cluster --servers 40 --always-wide"},
      [options, has_creation_options] { return start_cluster(*options, *has_creation_options); });
  CLI::App& grow = add_command(group, "grow", "Start more storage servers and add them; a rebalance begins",
                               {"shoal cluster grow /var/tmp/cluster --servers 3"},
                               [options] { return grow_cluster(*options); });
  CLI::App& down =
      add_command(group, "down", "Stop the cluster and keep its data",
                  {"shoal cluster down /var/tmp/cluster"}, [options] { return stop_cluster(*options); });
  for (CLI::App* command : {&up, &grow, &down}) {
    command->add_option("DIR", options->path, "The cluster's directory")
        ->required()
        ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
    command->add_flag("--json", options->prints_json, "Print JSON");
  }
  for (CLI::App* command : {&up, &grow})
    add_duration_option(*command, "--timeout", options->timeout, "Time to wait until the volume serves");
  add_creation_options(up, *options).callback([has_creation_options] { *has_creation_options = true; });
  grow.add_option("--servers", options->server_count, "Number of new servers; every three form a replica set")
      ->required()
      ->default_str("")
      ->check(CLI::Range(1U, kMaxServerCount));
  grow.add_option("--spares", options->spare_count, "Keep at least this many of them as spares");
}

}  // namespace shoal
