#include "base/settings/client_settings.h"

#include "base/settings/settings_reader.h"
#include "base/settings/settings_writer.h"

namespace shoal {

Result<ClientSettings> load_client_settings(const std::filesystem::path& path) {
  SHOAL_ASSIGN(SettingsReader reader, SettingsReader::open(path));
  ClientSettings settings;
  reader.read_addresses("servers", settings.servers, Presence::kRequired);
  reader.read_path("credential", settings.credential, Presence::kRequired);
  reader.read_duration("request_timeout", settings.request_timeout);
  if (settings.request_timeout == 0s) reader.reject_value("request_timeout", "must be greater than 0");
  SHOAL_TRY(reader.finish());
  return settings;
}

Status save_client_settings(const std::filesystem::path& path, const ClientSettings& settings) {
  SettingsWriter writer(path);
  writer.write_strings("servers", settings.servers);
  writer.write_path("credential", settings.credential);
  writer.write_duration("request_timeout", settings.request_timeout);
  return writer.save();
}

}  // namespace shoal
