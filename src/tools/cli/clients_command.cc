// `shoal clients` and `shoal clients evict`. They work while the configuration store is down.
#include <charconv>

#include "base/common/escape.h"
#include "tools/admin/client_eviction.h"
#include "tools/admin/layout_discovery.h"
#include "tools/cli/activity_output.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"

namespace shoal {
namespace {

struct EvictionOptions {
  ClientId client_id = 0;
  bool is_forced = false;
};

Task<Status> list_clients(const AdminContext& context) {
  SHOAL_CO_ASSIGN(VolumeLayout layout, co_await discover_layout(context.client, context.settings.servers,
                                                                context.request_timeout));
  Router router(context.client.get_transport(), layout, {context.settings.servers, context.request_timeout});
  const VolumeActivity activity = co_await survey_activity(router, /*counts_leases_and_locks=*/true);
  SHOAL_CO_TRY(activity.check_any_report());
  absl::flat_hash_map<ClientId, LoadRates> loads;
  for (const auto& [client_id, client] : activity.clients) {
    if (client.is_active()) loads[client_id] = client.rates;
  }
  Json clients = co_await describe_clients(router, activity, rank_by_requests(loads));
  if (context.prints_json) {
    print_json({{"clients", std::move(clients)}, {"unavailable_sets", describe_unavailable_sets(activity)}});
  } else {
    print_load_table(clients,
                     {{"ID", "id"}, {"HOST", "host"}, {"VERSION", "version"}, {"CREDENTIAL", "credential"}},
                     {{"LEASES", "lease_count"},
                      {"LOCKS", "lock_count"},
                      {"PID", "process_id"},
                      {"PROGRAM", "program"},
                      {"MOUNT_POINT", "mount_point"}});
  }
  warn_of_unavailable_sets(activity);
  co_return {};
}

Task<Status> run_eviction(const AdminContext& context, EvictionOptions options) {
  SHOAL_CO_ASSIGN(VolumeLayout layout, co_await discover_layout(context.client, context.settings.servers,
                                                                context.request_timeout));
  Transport& transport = context.client.get_transport();
  const std::string id_text = format_client_id(options.client_id);
  if (!options.is_forced) {
    // A set that is down must not delay the eviction from the others for long.
    Router router(transport, layout,
                  {context.settings.servers, std::min(context.request_timeout, kActivityRequestTimeout)});
    const bool may_exist = co_await may_client_exist(router, options.client_id);
    if (!may_exist)
      co_return make_error(ErrorCode::kNotFound, "no active client has the id {}; --force evicts it anyway",
                           id_text);
  }
  Router router(transport, layout, {context.settings.servers, context.request_timeout});
  if (const Status status = co_await evict_client(router, options.client_id); !status) {
    co_return make_error(status.code(), "the eviction of client {} is incomplete, so repeat the command: {}",
                         id_text, status.error().to_string());
  }
  if (context.prints_json) {
    print_json({{"id", id_text}, {"evicted", true}});
  } else {
    fmt::print(
        "Evicted client {}. Its locks are free. A change of a large file that it had mapped or cached can "
        "still wait up to 30 s.\n",
        id_text);
  }
  co_return {};
}

ClientId parse_client_id(const std::string& text) {
  ClientId client_id = 0;
  std::from_chars(text.data(), text.data() + text.size(), client_id, 16);
  if (client_id != 0 && format_client_id(client_id) == text) return client_id;
  throw CLI::ValidationError(
      "ID", fmt::format("\"{}\" is not a client id; `shoal clients` prints them as 16 hexadecimal digits",
                        escape_name(text)));
}

// Makes `subcommand` run instead of its parent, with the options that precede its name.
void replace_parent_action(CLI::App& subcommand) {
  subcommand.preparse_callback([&subcommand](std::size_t /*argument_count*/) {
    CLI::App& parent = *subcommand.get_parent();
    parent.callback({});
    for (CLI::Option* option : parent.get_options()) {
      option->required(false);
      subcommand.get_option(option->get_name())->add_result(option->results());
    }
  });
}

}  // namespace

void add_clients_command(CLI::App& parent) {
  CLI::App& clients =
      add_admin_command(parent, "clients", "List the active clients with their load, leases and locks",
                        {"shoal clients --config admin.toml", "shoal clients --config admin.toml --json",
                         "shoal clients evict --config admin.toml 5f3a9c0e71b2d846"},
                        list_clients, kActivityRequestTimeout);
  const auto options = std::make_shared<EvictionOptions>();
  CLI::App& evict =
      add_admin_command(clients, "evict", "Refuse a client permanently, and free its locks and leases",
                        {"shoal clients evict --config admin.toml 5f3a9c0e71b2d846"},
                        [options](const AdminContext& context) { return run_eviction(context, *options); });
  evict
      .add_option_function<std::string>(
          "ID", [options](const std::string& text) { options->client_id = parse_client_id(text); },
          "The id that `shoal clients` prints. The client loses the writes that it has not synced")
      ->required();
  evict.add_flag("--force", options->is_forced, "Evict the id even if no server lists it");
  replace_parent_action(evict);
}

}  // namespace shoal
