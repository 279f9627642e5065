// `shoal status` and `shoal counters`. Both answer while the configuration store is down.
#include <cstring>
#include <map>

#include "admin/status_survey.h"
#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/status_output.h"

namespace shoal {
namespace {

// Several configuration elections fit in it.
constexpr Duration kStatusTimeout = 3s;

struct StatusOptions {
  bool lists_sets = false;
  bool lists_servers = false;
  bool requires_health = false;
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
  if (status) sort_servers(*status);
  if (status.code() != ErrorCode::kTimeout || context.settings.servers.empty()) co_return status;
  auto survey = co_await survey_servers(context.client.get_transport(), context.settings.servers,
                                        context.request_timeout);
  if (survey) co_return survey;
  co_return make_error(status.code(), "no storage server answered, and {}", status.error().to_string());
}

Task<Status> show_status(const AdminContext& context, StatusOptions options) {
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await fetch_status(context));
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

Task<Status> show_counters(const AdminContext& context) {
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await fetch_status(context));
  std::vector<Address> addresses;
  for (const pb::ServerStatus& server : status.servers()) addresses.push_back(server.server().address());
  const auto nodes =
      co_await fetch_node_statuses(context.client.get_transport(), addresses, context.request_timeout);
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
}

}  // namespace shoal
