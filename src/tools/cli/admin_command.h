// What the commands that take admin.toml share: options, the connection and the output of a change.
#pragma once

#include "base/runtime/epoll_event_loop.h"
#include "base/settings/admin_settings.h"
#include "tools/admin/admin_client.h"
#include "tools/cli/command_line.h"

namespace shoal {

struct AdminContext {
  AdminClient& client;
  const AdminSettings& settings;
  Duration request_timeout;
  bool prints_json;
  EpollEventLoop& loop;
};

using AdminAction = std::function<Task<Status>(const AdminContext&)>;

constexpr Duration kDefaultRequestTimeout = 30s;

// Like add_command, with the options --config, --json and --request-timeout.
CLI::App& add_admin_command(CLI::App& parent, const std::string& name, const std::string& summary,
                            const std::vector<std::string>& examples, AdminAction action,
                            Duration request_timeout = kDefaultRequestTimeout);

// Adds a command that sends `request`, to whose fields the caller binds options, and prints the plan.
// It also has the options --dry-run and --expected-version.
CLI::App& add_change_command(CLI::App& parent, const std::string& name, const std::string& summary,
                             const std::vector<std::string>& examples,
                             const std::shared_ptr<pb::ConfigRequest>& request);

// --always-wide and --widening-threshold.
void add_volume_options(CLI::App& command, pb::VolumeOptions& options);

}  // namespace shoal
