// `shoal status`, `counters` and `confirm-disks`. They work while the configuration store is down.
#include <absl/strings/ascii.h>

#include <cstring>
#include <map>

#include "protocol/dropped_entry_warnings.h"
#include "tools/admin/disk_confirmation.h"
#include "tools/admin/silent_set_check.h"
#include "tools/admin/status_survey.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/confirmation_output.h"
#include "tools/cli/member_problems.h"
#include "tools/cli/snapshots/history_warning.h"
#include "tools/cli/status_output.h"

namespace shoal {
namespace {

// Several configuration elections fit in it.
constexpr Duration kStatusTimeout = 3s;
// A store whose disks were just confirmed also waits for the reports of the servers.
constexpr Duration kConfirmationTimeout = 8s;

struct StatusOptions {
  bool lists_sets = false;
  bool lists_servers = false;
  bool requires_health = false;
};

constexpr const char* kStoreName = "store";

struct ConfirmationArguments {
  bool is_dry_run = false;
  bool accepts_data_loss = false;
  std::vector<std::string> group_names;  // Set ids, or kStoreName. Empty for all groups.

  [[nodiscard]] bool selects_group(const std::string& name) const {
    return group_names.empty() || std::ranges::count(group_names, name) != 0;
  }
};

// Puts "server-9" before "server-10".
void sort_servers(pb::ClusterStatus& status) {
  std::sort(status.mutable_servers()->pointer_begin(), status.mutable_servers()->pointer_end(),
            [](const pb::ServerStatus* left, const pb::ServerStatus* right) {
              return ::strverscmp(left->server().name().c_str(), right->server().name().c_str()) < 0;
            });
}

Task<Result<pb::ClusterStatus>> fetch_status(const AdminContext& context) {
  Result<pb::ClusterStatus> status = co_await context.client.get_status();
  if (status) {
    sort_servers(*status);
    co_await check_silent_sets(context.client.get_transport(), *status);
  }
  if (status.code() != ErrorCode::kTimeout || context.settings.servers.empty()) co_return status;
  auto survey = co_await survey_servers(context.client.get_transport(), context.settings.servers,
                                        context.request_timeout);
  if (survey) co_return survey;
  co_return make_error(status.code(), "no storage server answered, and {}", status.error().to_string());
}

Task<Result<pb::ClusterStatus>> fetch_status_with_config_members(const AdminContext& context) {
  Result<pb::ClusterStatus> status = co_await fetch_status(context);
  if (status ? is_store_healthy(*status) : status.code() != ErrorCode::kTimeout) co_return status;
  const auto members =
      co_await survey_config_servers(context.client.get_transport(), context.client.get_config_addresses());
  pb::ClusterStatus store_status;
  store_status.mutable_config_members()->Add(members.begin(), members.end());
  if (status) {
    status->MergeFrom(store_status);
    co_return status;
  }
  Error error = status.error();
  for (const TableRow& row : describe_member_problems(store_status))
    error.message += fmt::format("\n{} {}", row.front(), row.back());
  co_return error;
}

// The configuration leader receives no heartbeats from the other configuration servers.
Task<> add_config_diagnostics(Transport& transport, pb::ClusterStatus& status) {
  constexpr Duration kProbeTimeout = 1s;
  std::vector<Address> addresses;
  for (const pb::MemberStatus& member : status.config_replica().members()) {
    if (member.is_alive()) addresses.push_back(member.member().address());
  }
  const auto nodes = co_await fetch_node_statuses(transport, addresses, kProbeTimeout);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index]) add_dropped_entry_warnings(addresses[index], nodes[index]->replica(), status);
    if (nodes[index] && nodes[index]->replica().has_diagnostics())
      (*status.mutable_config_diagnostics())[addresses[index]] = nodes[index]->replica().diagnostics();
  }
  for (const std::string& message : describe_stalled_store_members(status)) status.add_warnings(message);
}

Task<Status> show_status(const AdminContext& context, StatusOptions options) {
  SHOAL_CO_ASSIGN(pb::ClusterStatus status, co_await fetch_status_with_config_members(context));
  co_await add_config_diagnostics(context.client.get_transport(), status);
  co_await add_history_warning(context, status);
  if (context.prints_json) {
    print_json(to_json(status));
  } else {
    if (options.lists_sets) print_set_table(status);
    if (options.lists_servers) print_server_table(status);
    if (!options.lists_sets && !options.lists_servers) print_status_summary(status);
  }
  const std::string health = get_health_name(status);
  if (!options.requires_health || health == "healthy") co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the cluster is not healthy: health={}", health);
}

Json get_counters_json(const std::string& name, const Result<pb::NodeStatus>& node) {
  if (!node) return {{"name", name}, {"error", node.error().to_string()}};
  Json request_counts = Json::object();
  for (const auto& request : node->request_counts()) request_counts[request.operation()] = request.count();
  return {{"name", name},
          {"set_id", node->replica().group_id()},
          {"leader", node->replica().role() == pb::ReplicaStatus::LEADER},
          {"layout_version", node->layout_version()},
          {"request_counts", request_counts},
          {"stale_layout_count", node->stale_layout_count()},
          {"election_count", node->replica().election_count()},
          {"sync_count", node->replica().sync_count()},
          {"exported_bytes", node->exported_bytes()}};
}

TableRow get_counters_row(const std::string& name, const Result<pb::NodeStatus>& node) {
  if (!node) return {name, "no answer"};
  std::uint64_t request_count = 0;
  for (const auto& request : node->request_counts()) request_count += request.count();
  return {name,
          std::to_string(node->replica().group_id()),
          std::to_string(request_count),
          std::to_string(node->stale_layout_count()),
          std::to_string(node->replica().election_count()),
          std::to_string(node->replica().sync_count()),
          format_rounded_size(node->exported_bytes())};
}

std::vector<Address> list_server_addresses(const pb::ClusterStatus& status) {
  std::vector<Address> addresses;
  for (const pb::ServerStatus& server : status.servers()) addresses.push_back(server.server().address());
  return addresses;
}

Task<Status> show_counters(const AdminContext& context) {
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await fetch_status(context));
  const auto nodes = co_await fetch_node_statuses(context.client.get_transport(),
                                                  list_server_addresses(status), context.request_timeout);
  Json servers = Json::array();
  std::vector<TableRow> rows{{"SERVER", "SET", "REQUESTS", "STALE_LAYOUT", "ELECTIONS", "SYNCS", "EXPORTED"}};
  std::map<std::string, std::uint64_t> totals;
  for (int index = 0; index < status.servers_size(); ++index) {
    const std::string& name = status.servers(index).server().name();
    servers.push_back(get_counters_json(name, nodes[index]));
    rows.push_back(get_counters_row(name, nodes[index]));
    if (!nodes[index]) continue;
    for (const auto& request : nodes[index]->request_counts()) totals[request.operation()] += request.count();
  }
  if (context.prints_json) {
    print_json({{"request_counts", totals}, {"servers", servers}});
    co_return {};
  }
  std::vector<TableRow> total_rows{{"OPERATION", "REQUESTS"}};
  for (const auto& [operation, count] : totals) total_rows.push_back({operation, std::to_string(count)});
  print_table(rows);
  fmt::print("\n");
  print_table(total_rows);
  co_return {};
}

Task<> confirm_groups(const AdminContext& context, const ConfirmationArguments& arguments,
                      std::vector<Address> addresses, bool is_store, Json& results,
                      ConfirmationOptions options) {
  const auto is_selected = [&](std::uint64_t group_id) {
    return arguments.selects_group(is_store ? kStoreName : std::to_string(group_id));
  };
  options.accepts_data_loss = [&](std::uint64_t group_id) {
    return arguments.accepts_data_loss && !arguments.is_dry_run && is_selected(group_id);
  };
  auto groups = co_await confirm_waiting_disks(context.client.get_transport(), std::move(addresses), options);
  for (WaitingGroup& group : groups) {
    if (!is_selected(group.group_id)) continue;
    if (group.status && !arguments.accepts_data_loss && !arguments.is_dry_run) {
      group.status = Error{ErrorCode::kNotPermitted,
                           group.absent_names.empty()
                               ? "pass --accept-data-loss to drop the invalid last writes"
                               : "start the absent members with their disks, or pass --accept-data-loss"};
    }
    results.push_back(get_waiting_group_json(group, is_store));
    if (!context.prints_json) print_waiting_group(group, is_store);
  }
}

// The store comes first, because it may be the only source of the storage servers' addresses.
Task<Status> confirm_disks(const AdminContext& context, const ConfirmationArguments& arguments) {
  Json results = Json::array();
  ConfirmationOptions options;
  options.group_ids.push_back(kAnyGroupId);
  co_await context.client.discover_store();
  co_await confirm_groups(context, arguments, context.client.get_config_addresses(), /*is_store=*/true,
                          results, options);
  const Result<pb::ClusterStatus> status = co_await fetch_status(context);
  if (status) {
    for (const pb::ServerStatus& server : status->servers()) {
      if (server.is_alive()) options.live_member_ids[server.server().address()] = server.server().member_id();
    }
    options.group_ids.clear();
    for (const pb::SetStatus& set : status->sets()) options.group_ids.push_back(set.id());
    co_await confirm_groups(context, arguments, list_server_addresses(*status), /*is_store=*/false, results,
                            options);
  } else if (results.empty()) {
    co_return status.error();
  }
  if (context.prints_json) {
    print_json({{"dry_run", arguments.is_dry_run}, {"groups", results}});
  } else if (results.empty()) {
    fmt::print("No disk needs a confirmation.\n");
  }
  if (!status) {
    co_return make_error(status.code(),
                         "cannot list the sets before the configuration store continues, see --only {}: {}",
                         kStoreName, status.error().to_string());
  }
  const auto waiting_count =
      std::ranges::count_if(results, [](const Json& group) { return !group["error"].is_null(); });
  if (waiting_count == 0) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "not every group can continue: waiting_count={}",
                       waiting_count);
}

}  // namespace

void add_status_commands(CLI::App& parent) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& status = add_admin_command(
      parent, "status", "Show the health of the cluster",
      {"shoal status --config admin.toml", "shoal status --config admin.toml --servers",
       "shoal status --config admin.toml --json"},
      [options](const AdminContext& context) { return show_status(context, *options); }, kStatusTimeout);
  status.add_flag("--sets", options->lists_sets, "List every replica set");
  status.add_flag("--servers", options->lists_servers, "List every storage server");
  status.add_flag("--check", options->requires_health, "Exit with 1 unless the cluster is healthy");

  add_admin_command(parent, "counters", "Show each storage server's request counters since it started",
                    {"shoal counters --config admin.toml", "shoal counters --config admin.toml --json"},
                    show_counters, kStatusTimeout);

  const auto arguments = std::make_shared<ConfirmationArguments>();
  CLI::App& confirmation = add_admin_command(
      parent, "confirm-disks",
      "Show what a waiting set may lose without its absent member, and let it continue",
      {"shoal confirm-disks --config admin.toml",
       "shoal confirm-disks --config admin.toml --accept-data-loss",
       "shoal confirm-disks --config admin.toml --accept-data-loss --only store,4"},
      [arguments](const AdminContext& context) { return confirm_disks(context, *arguments); },
      kConfirmationTimeout);
  confirmation.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                        "Confirm the disks, and drop the changes that only absent members hold");
  confirmation.add_flag("--dry-run", arguments->is_dry_run, "List the disks and confirm none");
  const auto validate_name = [](const std::string& name) {
    const bool is_set_id =
        !name.empty() && name.front() != '0' && std::ranges::all_of(name, absl::ascii_isdigit);
    return is_set_id || name == kStoreName
               ? ""
               : fmt::format("\"{}\" is neither a set id nor {}", name, kStoreName);
  };
  confirmation
      .add_option("--only", arguments->group_names, "Set ids, or store; default: every waiting group")
      ->delimiter(',')
      ->type_name("GROUP")
      ->default_str("")
      ->check(validate_name);
}

}  // namespace shoal
