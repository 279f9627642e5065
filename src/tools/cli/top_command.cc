// `shoal top`. It works while the configuration store is down.
#include <pwd.h>
#include <unistd.h>

#include "base/common/escape.h"
#include "base/runtime/async.h"
#include "protocol/inode_number.h"
#include "tools/admin/directory_paths.h"
#include "tools/admin/layout_discovery.h"
#include "tools/cli/activity_output.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"

namespace shoal {
namespace {

constexpr Duration kDefaultInterval = 2s;
constexpr Duration kMinInterval = 100ms;
// As many as one set reports.
constexpr int kMaxRowCount = 256;

struct TopOptions {
  int row_count = 10;
  std::optional<int> report_count;
  Duration interval = kDefaultInterval;
};

Json describe_users(const VolumeActivity& activity, std::size_t row_count) {
  Json users = Json::array();
  for (const std::uint64_t uid : rank_by_requests(activity.users, row_count)) {
    const passwd* account = ::getpwuid(uid);  // NOLINT(concurrency-mt-unsafe): no other thread calls it.
    const Json name = account == nullptr ? Json() : Json(escape_name(account->pw_name));
    users.push_back(add_rates({{"uid", uid}, {"name", name}}, activity.users.at(uid)));
  }
  return users;
}

Task<Json> describe_directories(DirectoryPathFinder& path_finder, const VolumeActivity& activity,
                                std::size_t row_count) {
  const std::vector<InodeId> directory_ids = rank_by_requests(activity.directories, row_count);
  std::set<SetId> unavailable_ids;
  for (const auto& [set_id, error] : activity.unavailable_sets) unavailable_ids.insert(set_id);
  const auto paths = co_await path_finder.find_paths(directory_ids, std::move(unavailable_ids));
  Json directories = Json::array();
  for (const InodeId directory_id : directory_ids) {
    const Json path = paths.contains(directory_id) ? Json(escape_name(paths.at(directory_id))) : Json();
    directories.push_back(add_rates({{"path", path}, {"inode_id", encode_inode_number(directory_id)}},
                                    activity.directories.at(directory_id)));
  }
  co_return directories;
}

Task<Json> make_report(Router& router, DirectoryPathFinder& path_finder, const VolumeActivity& activity,
                       std::size_t row_count) {
  absl::flat_hash_map<ClientId, LoadRates> client_loads;
  for (const auto& [client_id, client] : activity.clients) {
    if (client.rates.requests_per_second > 0) client_loads[client_id] = client.rates;
  }
  Json report = add_rates(Json::object(), activity.total);
  report["clients"] = co_await describe_clients(router, activity, rank_by_requests(client_loads, row_count));
  report["users"] = describe_users(activity, row_count);
  report["directories"] = co_await describe_directories(path_finder, activity, row_count);
  report["sets"] = Json::array();
  for (const std::uint64_t set_id : rank_by_requests(activity.sets, row_count))
    report["sets"].push_back(add_rates({{"id", set_id}}, activity.sets.at(set_id)));
  report["unavailable_sets"] = describe_unavailable_sets(activity);
  co_return report;
}

void print_report_text(const Json& report) {
  fmt::print("Volume: {:.1f} requests/s, {}/s read, {}/s written\n\n",
             report.at("requests_per_second").get<double>(),
             format_rounded_size(report.at("read_bytes_per_second")),
             format_rounded_size(report.at("written_bytes_per_second")));
  print_load_table(
      report.at("clients"), {{"CLIENT", "id"}},
      {{"HOST", "host"}, {"PID", "process_id"}, {"PROGRAM", "program"}, {"MOUNT_POINT", "mount_point"}});
  fmt::print("\n");
  print_load_table(report.at("users"), {{"UID", "uid"}}, {{"USER", "name"}});
  fmt::print("\n");
  print_load_table(report.at("directories"), {{"INODE", "inode_id"}}, {{"DIRECTORY", "path"}});
  fmt::print("\n");
  print_load_table(report.at("sets"), {{"SET", "id"}}, {});
  std::fflush(stdout);
}

// Without a report_count, it runs until the process is interrupted.
Task<Status> show_reports(const AdminContext& context, TopOptions options) {
  SHOAL_CO_ASSIGN(VolumeLayout layout, co_await discover_layout(context.client, context.settings.servers,
                                                                context.request_timeout));
  Router router(context.client.get_transport(), layout, {context.settings.servers, context.request_timeout});
  DirectoryPathFinder path_finder(router);
  const bool clears_screen = options.report_count != 1 && ::isatty(STDOUT_FILENO) != 0;
  for (std::int64_t report_index = 0; report_index != options.report_count; ++report_index) {
    if (report_index != 0) co_await sleep_for(router.get_loop(), options.interval);
    const VolumeActivity activity = co_await survey_activity(router, /*counts_leases_and_locks=*/false);
    if (report_index == 0) SHOAL_CO_TRY(activity.check_any_report());
    const Json report = co_await make_report(router, path_finder, activity, options.row_count);
    if (context.prints_json) {
      print_json(report);
    } else {
      if (report_index != 0) fmt::print("\n");
      if (clears_screen) fmt::print("\x1b[H\x1b[2J");
      print_report_text(report);
    }
    warn_of_unavailable_sets(activity);
  }
  co_return {};
}

}  // namespace

void add_top_command(CLI::App& parent) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App& command = add_admin_command(
      parent, "top", "Show the busiest clients, users, directories and replica sets",
      {"shoal top --config admin.toml", "shoal top --config admin.toml --interval 2s",
       "shoal top --config admin.toml --json --limit 50"},
      [options](const AdminContext& context) { return show_reports(context, *options); },
      kActivityRequestTimeout);
  command.add_option("--limit", options->row_count, "Rows of each table")->check(CLI::Range(1, kMaxRowCount));
  command
      .add_option("--count", options->report_count,
                  "Number of reports. By default 1, and unlimited with --interval")
      ->check(CLI::Range(1, INT32_MAX));
  const CLI::Option* interval =
      add_duration_option(command, "--interval", options->interval, "Time between reports");
  command.parse_complete_callback([options, interval] {
    if (options->interval < kMinInterval)
      throw CLI::ValidationError("--interval", fmt::format("must be at least {}ms", kMinInterval / 1ms));
    if (interval->empty() && !options->report_count) options->report_count = 1;
  });
}

}  // namespace shoal
