#include "base/common/escape.h"
#include "client/snapshots/snapshot_catalogs.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/projects/project_session.h"
#include "tools/cli/snapshots/diff_command.h"
#include "tools/cli/snapshots/policy_options.h"
#include "tools/cli/tree/snapshot_operand.h"

namespace shoal {
namespace {

struct SnapshotOptions {
  std::string path;
  std::string name;
};

Json describe_snapshot(const pb::Snapshot& snapshot) {
  const std::string_view schedule = get_schedule_name(snapshot.period_s());
  return {{"name", snapshot.name()},
          {"time", Duration(snapshot.time()) / 1s},
          {"schedule", schedule.empty() ? Json() : Json(schedule)}};
}

Json describe_catalog(const pb::SnapshotCatalog& catalog) {
  Json snapshots = Json::array();
  for (const pb::Snapshot& snapshot : catalog.snapshots()) snapshots.push_back(describe_snapshot(snapshot));
  Json schedules = Json::object();
  for (const pb::SnapshotSchedule& schedule : catalog.schedules())
    schedules[get_schedule_name(schedule.period_s())] = schedule.kept_count();
  const Duration undo_window(catalog.undo_window());
  return {{"snapshots", snapshots},
          {"keep", schedules},
          {"undo_window_seconds", undo_window / 1s},
          {"undo_window_start",
           undo_window == 0s ? Json() : Json(Duration(get_undo_window_start(catalog)) / 1s)}};
}

void print_catalog(const pb::SnapshotCatalog& catalog) {
  std::vector<TableRow> rows{{"NAME", "TIME", "SCHEDULE"}};
  for (const pb::Snapshot& snapshot : catalog.snapshots()) {
    const std::string_view schedule = get_schedule_name(snapshot.period_s());
    rows.push_back(
        {snapshot.name(), format_file_time(snapshot.time()), std::string(schedule.empty() ? "-" : schedule)});
  }
  print_table(rows);
  fmt::print("Policy: {}\n", format_policy(catalog));
  if (catalog.undo_window() != 0)
    fmt::print("The undo window starts at {}\n", format_file_time(get_undo_window_start(catalog)));
}

Task<Status> run_create_command(ProjectSession& session, SnapshotOptions options) {
  SHOAL_CO_ASSIGN(const InodeId project_id, co_await look_up_snapshot_project(session.client, options.path));
  SHOAL_CO_ASSIGN(const pb::Snapshot snapshot,
                  co_await create_snapshot(session.client.get_router(), project_id, options.name));
  if (session.context.prints_json) {
    print_json(describe_snapshot(snapshot));
  } else {
    fmt::print("Created snapshot {} of {} at {}\n", snapshot.name(), escape_name(options.path),
               format_file_time(snapshot.time()));
  }
  co_return {};
}

// The list needs only the project's home, and the size every set.
Task<Status> run_list_command(ProjectSession& session, std::string path) {
  SHOAL_CO_ASSIGN(const InodeId project_id, co_await look_up_snapshot_project(session.client, path));
  SHOAL_CO_ASSIGN(const pb::SnapshotCatalog catalog,
                  co_await fetch_snapshot_catalog(session.client.get_router(), project_id));
  const Result<std::uint64_t> size = co_await fetch_history_size(session.router, project_id);
  if (session.context.prints_json) {
    Json description = describe_catalog(catalog);
    description["history_bytes"] = size ? Json(*size) : Json();
    print_json(description);
  } else {
    print_catalog(catalog);
    fmt::print("History: {}\n", size ? format_rounded_size(*size) : "unknown: " + size.error().to_string());
  }
  co_return {};
}

Task<Status> run_remove_command(ProjectSession& session, SnapshotOptions options) {
  SHOAL_CO_ASSIGN(const InodeId project_id, co_await look_up_snapshot_project(session.client, options.path));
  SHOAL_CO_TRY(co_await remove_snapshot(session.client.get_router(), project_id, options.name));
  if (session.context.prints_json) {
    print_json({{"name", options.name}, {"removed", true}});
  } else {
    fmt::print("Removed snapshot {} of {}\n", options.name, escape_name(options.path));
  }
  co_return {};
}

}  // namespace

void add_snapshot_commands(CLI::App& parent) {
  const std::string create_example = "shoal snapshot create --config admin.toml /genomes before-cleanup";
  const std::string list_example = "shoal snapshot list --config admin.toml /genomes";
  CLI::App& group = add_command_group(parent, "snapshot", "Keep read-only states of a project",
                                      {create_example, list_example});
  const auto options = std::make_shared<SnapshotOptions>();

  CLI::App& create = add_project_action(
      group, "create", "Take a snapshot of a project, or with / of the files outside every project",
      {create_example}, [options](ProjectSession& session) { return run_create_command(session, *options); });
  add_project_path(create, options->path)->required();
  create.add_option("NAME", options->name, "Letters, digits and ._-+:@")
      ->required()
      ->check(check_snapshot_name);

  CLI::App& list = add_project_action(
      group, "list", "Show the snapshots, the policy and the size of the history of a project",
      {list_example},
      [options](ProjectSession& session) { return run_list_command(session, options->path); });
  add_project_path(list, options->path)->required();

  add_snapshot_diff_command(group);

  CLI::App& remove = add_project_action(
      group, "remove", "Remove a snapshot, and free the space that only it holds",
      {"shoal snapshot remove --config admin.toml /genomes before-cleanup"},
      [options](ProjectSession& session) { return run_remove_command(session, *options); });
  add_project_path(remove, options->path)->required();
  remove.add_option("NAME", options->name, "The name that `shoal snapshot list` shows")
      ->required()
      ->check(check_snapshot_name);
}

}  // namespace shoal
