#include "tools/cli/snapshots/diff_command.h"

#include "base/common/escape.h"
#include "client/snapshots/snapshot_catalogs.h"
#include "tools/cli/projects/project_session.h"
#include "tools/cli/tree/list_writer.h"
#include "tools/cli/tree/snapshot_operand.h"
#include "tools/tree/snapshot_diff.h"

namespace shoal {
namespace {

struct DiffOptions {
  std::string path;
  std::string base_name;
  std::string target_name;
  bool prints_nul = false;
};

Task<Result<SnapshotReader>> open_named_snapshot(Client& client, InodeId project_id, std::string name) {
  SnapshotSelector selector{.name = std::move(name)};
  co_return co_await open_snapshot(client.get_router(), project_id, std::move(selector));
}

void write_change(ListWriter& writer, tree::DiffAction action, std::string_view path) {
  const std::string action_name = action == tree::DiffAction::kCopy ? "copy" : "remove";
  if (writer.is_json()) {
    writer.add_json({{"action", action_name}, {"path", escape_name(path)}});
  } else {
    writer.add_path(action_name + " ", path);
  }
}

Task<Status> run_diff_command(ProjectSession& session, DiffOptions options) {
  SHOAL_CO_ASSIGN(const InodeId project_id, co_await look_up_snapshot_project(session.client, options.path));
  SHOAL_CO_ASSIGN(const SnapshotReader base,
                  co_await open_named_snapshot(session.client, project_id, options.base_name));
  SHOAL_CO_ASSIGN(const SnapshotReader target,
                  co_await open_named_snapshot(session.client, project_id, options.target_name));
  tree::Progress progress;
  progress.report_error = [&progress](const std::string& path, const Error& error) {
    fmt::print(stderr, "shoal snapshot diff: {}: {}\n", escape_name(path), error.to_string());
    progress.is_stopping |= error.code == ErrorCode::kStaleHandle;
  };
  ListWriter writer(session.context.loop, get_list_format(session.context.prints_json, options.prints_nul),
                    "changes", progress);
  const tree::SnapshotDiff diff{base, target, std::bind_front(write_change, std::ref(writer)),
                                [&writer] { return writer.flush_items(); }};
  SHOAL_CO_TRY(co_await tree::list_changes(diff, progress));
  const Json summary{{"error_count", progress.error_count},
                     {"complete", static_cast<bool>(progress.get_status())}};
  SHOAL_CO_TRY(co_await writer.finish_list(summary));
  co_return progress.get_status();
}

}  // namespace

void add_snapshot_diff_command(CLI::App& group) {
  const auto options = std::make_shared<DiffOptions>();
  CLI::App& command = add_project_action(
      group, "diff", "List the paths to remove and to copy, to turn a backup of snapshot A into one of B",
      {"shoal snapshot diff --config admin.toml /genomes monday tuesday"},
      [options](ProjectSession& session) { return run_diff_command(session, *options); });
  add_project_path(command, options->path)->required();
  command.add_option("A", options->base_name, "The earlier snapshot")->required()->check(check_snapshot_name);
  command.add_option("B", options->target_name, "The later snapshot")->required()->check(check_snapshot_name);
  add_print0_option(command, options->prints_nul);
}

}  // namespace shoal
