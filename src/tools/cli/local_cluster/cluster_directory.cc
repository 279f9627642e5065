#include "tools/cli/local_cluster/cluster_directory.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>

#include "base/settings/admin_settings.h"
#include "base/settings/client_settings.h"
#include "base/settings/quantity.h"
#include "base/settings/settings_reader.h"
#include "base/settings/settings_writer.h"
#include "rpc/credentials.h"

namespace shoal {
namespace {

constexpr std::uint32_t kClusterFormatVersion = 1;
constexpr std::size_t kMaxSeedCount = 24;

Status create_directory_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error)
    return make_system_error(error.value(), fmt::format("cannot create directory {}", path.string()));
  return {};
}

}  // namespace

std::filesystem::path ClusterDirectory::get_credential_path(Role role) const {
  return path_ / "credentials" / fmt::format("{}.pem", get_role_name(role));
}

bool ClusterDirectory::has_cluster() const { return std::filesystem::exists(get_settings_path()); }

Status ClusterDirectory::create() const {
  SHOAL_TRY(create_directory_tree(path_));
  for (const char* name : {"client.toml", "admin.toml", "credentials", "servers", "config-servers"}) {
    if (std::filesystem::exists(path_ / name) && !has_cluster()) {
      return make_error(ErrorCode::kExists, "{} contains {} but no cluster.toml; use another directory",
                        path_.string(), name);
    }
  }
  return {};
}

Status ClusterDirectory::lock() const {
  const int descriptor = ::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor >= 0 && ::flock(descriptor, LOCK_EX) == 0) return {};
  return make_system_error(errno, fmt::format("cannot lock cluster directory {}", path_.string()));
}

Result<ClusterSettings> ClusterDirectory::load_settings() const {
  if (!has_cluster())
    return make_error(ErrorCode::kNotFound, "{} is not a local cluster: it has no cluster.toml",
                      path_.string());
  SHOAL_ASSIGN(SettingsReader reader, SettingsReader::open(get_settings_path()));
  ClusterSettings settings;
  std::uint32_t format_version = kClusterFormatVersion;
  std::uint32_t widening_threshold = 0;
  reader.read_integer("format_version", format_version, Presence::kRequired);
  if (format_version != kClusterFormatVersion)
    reader.reject_value("format_version", "is not supported by this release");
  reader.read_size("memory", settings.memory, Presence::kRequired);
  reader.read_size("capacity", settings.capacity);
  reader.read_duration("replacement_delay", settings.replacement_delay);
  reader.read_integer("widening_threshold", widening_threshold, Presence::kRequired);
  reader.read_integer("added_server_count", settings.added_server_count, Presence::kRequired);
  reader.read_integer("pending_spare_count", settings.pending_spare_count);
  reader.read_addresses("config_servers", settings.config_servers, Presence::kRequired);
  reader.read_addresses("servers", settings.servers, Presence::kRequired);
  SHOAL_TRY(reader.finish());
  settings.volume_options.set_widening_threshold(widening_threshold);
  return settings;
}

Status ClusterDirectory::save_settings(const ClusterSettings& settings) const {
  SettingsWriter writer(get_settings_path());
  writer.write_integer("format_version", kClusterFormatVersion);
  writer.write_size("memory", settings.memory);
  writer.write_size("capacity", settings.capacity);
  writer.write_duration("replacement_delay", settings.replacement_delay);
  writer.write_integer("widening_threshold", settings.volume_options.widening_threshold());
  writer.write_integer("added_server_count", settings.added_server_count);
  writer.write_integer("pending_spare_count", settings.pending_spare_count);
  writer.write_strings("config_servers", settings.config_servers);
  writer.write_strings("servers", settings.servers);
  return writer.save();
}

Status ClusterDirectory::write_missing_files(const ClusterSettings& settings) const {
  const std::filesystem::path authority_path = path_ / "credentials" / "authority.pem";
  SHOAL_TRY(create_directory_tree(authority_path.parent_path()));
  // A second authority would not be trusted by the holders of the first one's credentials.
  if (!std::filesystem::exists(authority_path) &&
      !std::filesystem::exists(get_credential_path(Role::kServer))) {
    SHOAL_TRY(create_authority_file(authority_path));
  }
  for (const Role role : {Role::kServer, Role::kAdministrator, Role::kClient}) {
    if (std::filesystem::exists(get_credential_path(role))) continue;
    SHOAL_TRY(issue_credential_file(authority_path, role, get_credential_path(role)));
  }
  std::vector<Address> seeds = settings.servers;
  seeds.resize(std::min(seeds.size(), kMaxSeedCount));
  if (!std::filesystem::exists(get_client_settings_path())) {
    SHOAL_TRY(save_client_settings(get_client_settings_path(),
                                   {.servers = seeds, .credential = get_credential_path(Role::kClient)}));
  }
  if (std::filesystem::exists(get_admin_settings_path())) return {};
  return save_admin_settings(get_admin_settings_path(),
                             {settings.config_servers, seeds, get_credential_path(Role::kAdministrator)});
}

LocalNode ClusterDirectory::get_node(const ClusterSettings& settings, NodeKind kind,
                                     std::size_t index) const {
  const bool is_storage = kind == NodeKind::kStorageServer;
  LocalNode node{.name = fmt::format("{}-{}", is_storage ? "server" : "config", index + 1),
                 .address = (is_storage ? settings.servers : settings.config_servers)[index]};
  node.directory = path_ / (is_storage ? "servers" : "config-servers") / node.name;
  node.arguments = {is_storage ? "server" : "config-server",
                    "--data-directory=" + (node.directory / "data").string(),
                    "--listen=" + node.address,
                    fmt::format("--config-servers={}", fmt::join(settings.config_servers, ",")),
                    "--credential=" + get_credential_path(Role::kServer).string(),
                    "--pid-file=" + node.get_pid_path().string(),
                    "--memory=" + format_size(settings.memory)};
  if (is_storage) {
    node.arguments.insert(node.arguments.end(), {"--name=" + node.name, "--failure-domain=" + node.name,
                                                 "--capacity=" + format_size(settings.capacity)});
  } else {
    node.arguments.push_back("--replacement-delay=" + format_duration(settings.replacement_delay));
  }
  return node;
}

std::vector<LocalNode> ClusterDirectory::list_nodes(const ClusterSettings& settings, NodeKind kind,
                                                    std::size_t first_index) const {
  const std::size_t count =
      (kind == NodeKind::kStorageServer ? settings.servers : settings.config_servers).size();
  std::vector<LocalNode> nodes;
  for (std::size_t index = first_index; index < count; ++index)
    nodes.push_back(get_node(settings, kind, index));
  return nodes;
}

}  // namespace shoal
