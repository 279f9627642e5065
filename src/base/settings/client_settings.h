// client.toml: what a mount, the library and the benchmark need to reach a cluster.
#pragma once

#include <filesystem>
#include <vector>

#include "base/common/result.h"
#include "base/common/units.h"
#include "rpc/transport.h"

namespace shoal {

struct ClientSettings {
  std::vector<Address> servers;  // Storage servers. Any one that answers is enough.
  std::filesystem::path credential;
  Duration request_timeout = 5min;  // How long an operation is retried before the application sees an error.

  bool operator==(const ClientSettings&) const = default;
};

Result<ClientSettings> load_client_settings(const std::filesystem::path& path);
Status save_client_settings(const std::filesystem::path& path, const ClientSettings& settings);

}  // namespace shoal
