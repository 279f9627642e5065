#include "tools/cli/projects/project_session.h"

#include "tools/admin/layout_discovery.h"

namespace shoal {
namespace {

constexpr Duration kSurveyTimeout = 5s;
constexpr Duration kDisconnectTimeout = 2s;

Task<Status> run_action(const AdminContext& context, ProjectAction action) {
  SHOAL_CO_ASSIGN(VolumeLayout layout, co_await discover_layout(context.client, context.settings.servers,
                                                                context.request_timeout));
  std::vector<Address> addresses;
  for (const SetId set_id : layout.list_current_sets()) {
    for (const pb::ServerEndpoint& server : layout.find_set(set_id)->servers())
      addresses.push_back(server.address());
  }
  Transport& transport = context.client.get_transport();
  Router router(transport, layout, {addresses, std::min(context.request_timeout, kSurveyTimeout)});
  Client client(transport, {addresses, context.request_timeout});
  SHOAL_CO_TRY(co_await client.connect(context.request_timeout));
  ProjectSession session{context, client, router};
  const Status status = co_await action(session);
  co_await client.disconnect(kDisconnectTimeout);
  co_return status;
}

std::string normalize_path(const std::string& text) {
  const std::filesystem::path relative_path = std::filesystem::path(text).relative_path();
  const std::filesystem::path path = ("/" / relative_path).lexically_normal();
  return path.has_filename() ? path : path.parent_path();
}

}  // namespace

CLI::App& add_project_action(CLI::App& parent, const std::string& name, const std::string& summary,
                             const std::vector<std::string>& examples, ProjectAction action) {
  return add_admin_command(
      parent, name, summary, examples,
      [action = std::move(action)](const AdminContext& context) { return run_action(context, action); });
}

CLI::Option* add_project_path(CLI::App& command, std::string& path) {
  return command
      .add_option_function<std::string>(
          "PATH", [&path](const std::string& text) { path = normalize_path(text); },
          "Starts with / at the root of the volume, without the mount point")
      ->check(check_volume_path);
}

}  // namespace shoal
