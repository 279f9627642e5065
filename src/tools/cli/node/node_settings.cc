#include "tools/cli/node/node_settings.h"

#include <fmt/ranges.h>

#include <boost/asio/ip/host_name.hpp>
#include <set>

#include "base/settings/quantity.h"
#include "base/settings/settings_reader.h"
#include "rpc/address.h"
#include "tools/cli/command_line.h"

namespace shoal {
namespace {

// Rejects a number that lacks its unit.
constexpr std::uint64_t kMinSize = kMiB;
constexpr Duration kMinScrubInterval = 1s;

Status load_node_settings(const std::filesystem::path& path, NodeKind kind, NodeSettings& settings) {
  SHOAL_ASSIGN(SettingsReader reader, SettingsReader::open(path));
  reader.read_address("listen", settings.listen);
  reader.read_address("advertise", settings.advertise);
  reader.read_address("metrics_address", settings.metrics_address);
  reader.read_addresses("config_servers", settings.config_servers);
  reader.read_path("data_directory", settings.data_directory);
  reader.read_path("credential", settings.credential);
  reader.read_path("pid_file", settings.pid_file);
  reader.read_size("memory", settings.memory);
  reader.read_string("log_level", settings.log_level);
  reader.read_duration("spin_duration", settings.spin_duration);
  if (kind == NodeKind::kStorageServer) {
    reader.read_string("name", settings.name);
    reader.read_string("failure_domain", settings.failure_domain);
    reader.read_size("capacity", settings.capacity);
    reader.read_size("key_filter_memory", settings.key_filter_memory);
    reader.read_size("scrub_rate", settings.scrub_rate);
    reader.read_duration("scrub_interval", settings.scrub_interval);
  } else {
    reader.read_duration("replacement_delay", settings.replacement_delay);
  }
  return reader.finish();
}

Status check_required(std::string_view key, bool is_missing) {
  if (!is_missing) return {};
  std::string option(key);
  std::ranges::replace(option, '_', '-');
  return make_error(ErrorCode::kInvalidArgument, "{} is not set: pass --{} or set it in the --config file",
                    key, option);
}

Status check_minimum_size(std::string_view key, std::uint64_t size, std::uint64_t min_size) {
  if (size >= min_size) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}={} is below the minimum of {}", key, format_size(size),
                    format_size(min_size));
}

Result<HostAndPort> parse_address_setting(std::string_view key, const Address& address) {
  Result<HostAndPort> parsed = parse_address(address);
  if (parsed) return parsed;
  return make_error(parsed.code(), "{}: {}", key, parsed.error().to_string());
}

bool is_wildcard(const HostAndPort& address) { return address.host == "0.0.0.0" || address.host == "::"; }

// For an address that other processes connect to.
Status check_peer_address(std::string_view key, const Address& address) {
  SHOAL_ASSIGN(const HostAndPort parsed, parse_address_setting(key, address));
  if (parsed.port != 0 && !is_wildcard(parsed)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} must be an address that other hosts can connect to, not {}", key, address);
}

Status check_listening_addresses(const NodeSettings& settings) {
  SHOAL_ASSIGN(const HostAndPort listen, parse_address_setting("listen", settings.listen));
  if (settings.metrics_address.empty()) return {};
  SHOAL_ASSIGN(const HostAndPort metrics, parse_address_setting("metrics_address", settings.metrics_address));
  const bool shares_host = listen.host == metrics.host || is_wildcard(listen) || is_wildcard(metrics);
  if (!shares_host || listen.port != metrics.port) return {};
  return make_error(ErrorCode::kInvalidArgument, "metrics_address={} has the port of listen={}",
                    settings.metrics_address, settings.listen);
}

Status check_config_servers(NodeKind kind, const NodeSettings& settings) {
  for (const Address& address : settings.config_servers)
    SHOAL_TRY(check_peer_address("config_servers", address));
  const std::set<Address> addresses(settings.config_servers.begin(), settings.config_servers.end());
  if (addresses.size() != settings.config_servers.size()) {
    return make_error(ErrorCode::kInvalidArgument, "config_servers repeats an address: {}",
                      fmt::join(settings.config_servers, ","));
  }
  if (kind == NodeKind::kStorageServer || addresses.contains(settings.advertise)) return {};
  return make_error(ErrorCode::kInvalidArgument, "config_servers ({}) must include this server's address, {}",
                    fmt::join(addresses, ","), settings.advertise);
}

}  // namespace

void add_node_options(CLI::App& command, NodeKind kind, NodeSettings& settings) {
  // CLI11 applies options in the order of their declaration, so the later ones override the file.
  const auto load_file = [kind, &settings](const std::string& path) {
    const Status status = load_node_settings(path, kind, settings);
    if (!status) throw CLI::ValidationError("--config", status.error().to_string());
  };
  command
      .add_option_function<std::string>("--config", load_file,
                                        "TOML file with these options as keys, such as data_directory")
      ->type_name("FILE");
  command.add_option("--listen", settings.listen, "Address to listen on (required)")->type_name("HOST:PORT");
  command.add_option("--advertise", settings.advertise, "Address that others connect to; default: --listen")
      ->type_name("HOST:PORT");
  command
      .add_option("--config-servers", settings.config_servers,
                  "Addresses of all configuration servers (required)")
      ->delimiter(',')
      ->type_name("HOST:PORT")
      ->default_str("");
  command.add_option("--data-directory", settings.data_directory, "Created if it is missing (required)")
      ->type_name("DIR");
  command.add_option("--credential", settings.credential, "Credential with the server role (required)")
      ->type_name("FILE");
  command
      .add_option("--pid-file", settings.pid_file, "File that holds the pid, locked while the server runs")
      ->type_name("FILE");
  command.add_option("--metrics-address", settings.metrics_address, "Serve Prometheus metrics; default: off")
      ->type_name("HOST:PORT");
  add_size_option(command, "--memory", settings.memory, "Limit on all caches and write buffers together");
  command.add_option("--log-level", settings.log_level, "debug, info, warning or error");
  add_duration_option(command, "--spin-duration", settings.spin_duration,
                      "Longest busy wait for the next event under light load; 0s saves CPU and adds latency");
  if (kind == NodeKind::kStorageServer) {
    command.add_option("--name", settings.name, "Unique in the cluster; default: the advertised address");
    command.add_option("--failure-domain", settings.failure_domain,
                       "The members of a set are in different domains; default: the host name");
    add_size_option(command, "--capacity", settings.capacity,
                    "Disk space to use; default: the whole file system");
    add_size_option(command, "--key-filter-memory", settings.key_filter_memory,
                    "Limit on the filter of the index's keys, in addition to --memory");
    add_size_option(command, "--scrub-rate", settings.scrub_rate,
                    "Bytes that the background scrub reads per second");
    add_duration_option(command, "--scrub-interval", settings.scrub_interval,
                        "Mean pause between two passes of the background scrub");
  } else {
    add_duration_option(command, "--replacement-delay", settings.replacement_delay,
                        "Time after which a spare replaces a dead server");
  }
}

Status check_node_memory(std::uint64_t memory) {
  return check_minimum_size("memory", memory, kMinNodeMemory);
}

Result<NodeSettings> complete_node_settings(NodeKind kind, NodeSettings settings) {
  SHOAL_TRY(check_required("listen", settings.listen.empty()));
  SHOAL_TRY(check_required("config_servers", settings.config_servers.empty()));
  SHOAL_TRY(check_required("data_directory", settings.data_directory.empty()));
  SHOAL_TRY(check_required("credential", settings.credential.empty()));
  if (settings.advertise.empty()) settings.advertise = settings.listen;
  if (settings.name.empty()) settings.name = settings.advertise;
  if (settings.failure_domain.empty()) settings.failure_domain = boost::asio::ip::host_name();
  SHOAL_TRY(check_listening_addresses(settings));
  SHOAL_TRY(check_peer_address("advertise (by default, listen)", settings.advertise));
  SHOAL_TRY(check_config_servers(kind, settings));
  SHOAL_TRY(check_node_memory(settings.memory));
  if (settings.capacity != 0) SHOAL_TRY(check_minimum_size("capacity", settings.capacity, kMinSize));
  SHOAL_TRY(check_minimum_size("key_filter_memory", settings.key_filter_memory, kMinSize));
  SHOAL_TRY(check_minimum_size("scrub_rate", settings.scrub_rate, kMinSize));
  if (settings.scrub_interval < kMinScrubInterval) {
    return make_error(ErrorCode::kInvalidArgument, "scrub_interval={} is below the minimum of {}",
                      format_duration(settings.scrub_interval), format_duration(kMinScrubInterval));
  }
  if (!std::set<std::string>{"debug", "info", "warning", "error"}.contains(settings.log_level)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "log_level must be debug, info, warning or error, not \"{}\"", settings.log_level);
  }
  return settings;
}

}  // namespace shoal
