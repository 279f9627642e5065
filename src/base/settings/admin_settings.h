// admin.toml: what the administration commands need to reach a cluster.
#pragma once

#include <filesystem>
#include <vector>

#include "base/common/result.h"
#include "rpc/transport.h"

namespace shoal {

struct AdminSettings {
  std::vector<Address> config_servers;
  std::vector<Address> servers;  // Optional. Storage servers to ask if the store is down or has moved.
  std::filesystem::path credential;

  bool operator==(const AdminSettings&) const = default;
};

Result<AdminSettings> load_admin_settings(const std::filesystem::path& path);
Status save_admin_settings(const std::filesystem::path& path, const AdminSettings& settings);

}  // namespace shoal
