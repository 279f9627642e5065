#include "base/settings/admin_settings.h"

#include "base/settings/settings_reader.h"
#include "base/settings/settings_writer.h"

namespace shoal {

Result<AdminSettings> load_admin_settings(const std::filesystem::path& path) {
  SHOAL_ASSIGN(SettingsReader reader, SettingsReader::open(path));
  AdminSettings settings;
  reader.read_addresses("config_servers", settings.config_servers, Presence::kRequired);
  reader.read_addresses("servers", settings.servers);
  reader.read_path("credential", settings.credential, Presence::kRequired);
  SHOAL_TRY(reader.finish());
  return settings;
}

Status save_admin_settings(const std::filesystem::path& path, const AdminSettings& settings) {
  SettingsWriter writer(path);
  writer.write_strings("config_servers", settings.config_servers);
  if (!settings.servers.empty()) writer.write_strings("servers", settings.servers);
  writer.write_path("credential", settings.credential);
  return writer.save();
}

}  // namespace shoal
