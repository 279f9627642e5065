#include <charconv>
#include <climits>

#include "base/common/escape.h"
#include "base/settings/quantity.h"
#include "client/snapshots/snapshot_catalogs.h"
#include "protocol/projects.h"
#include "tools/cli/commands.h"
#include "tools/cli/projects/usage_output.h"
#include "tools/cli/snapshots/policy_options.h"

namespace shoal {
namespace {

constexpr std::string_view kNoLimit = "none";

struct ProjectOptions {
  std::string path;
  pb::SetProject changes;
  std::optional<pb::ChangeSnapshots::Policy> policy;
  std::string grouping = "project";
};

Result<std::uint64_t> parse_file_count(std::string_view text) {
  std::uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error == std::errc() && end == text.data() + text.size() && count <= kMaxProjectLimit) return count;
  return make_error(ErrorCode::kInvalidArgument, "expected an integer from 0 to {}, but got \"{}\"",
                    kMaxProjectLimit, escape_name(text));
}

std::uint64_t get_option_value(const std::string& name, const Result<std::uint64_t>& value) {
  if (!value) throw CLI::ValidationError(name, value.error().to_string());
  return *value;
}

void add_limit_options(CLI::App& command, pb::SetProject& changes) {
  const auto set_max_bytes = [&changes](const std::string& text) {
    if (text == kNoLimit) return changes.set_removes_max_bytes(true);
    changes.set_max_bytes(get_option_value("--max-bytes", parse_size(text)));
  };
  const auto set_max_files = [&changes](const std::string& text) {
    if (text == kNoLimit) return changes.set_removes_max_files(true);
    changes.set_max_files(get_option_value("--max-files", parse_file_count(text)));
  };
  command
      .add_option_function<std::string>("--max-bytes", set_max_bytes,
                                        "Limit of the bytes in blocks that hold data, or \"none\"")
      ->type_name("SIZE");
  command
      .add_option_function<std::string>("--max-files", set_max_files,
                                        "Limit of the files, directories and other inodes, or \"none\"")
      ->type_name("N");
}

void print_project(const ProjectSession& session, std::string_view action, const pb::Project& project) {
  if (session.context.prints_json) return print_json(describe_project(project));
  fmt::print("{} project {}: max bytes {}, max files {}\n", action, escape_name(project.path()),
             project.has_max_bytes() ? format_size(project.max_bytes()) : kNoLimit,
             project.has_max_files() ? std::to_string(project.max_files()) : kNoLimit);
}

Task<Result<Attributes>> lookup_parent(Client& client, const std::filesystem::path& path) {
  if (!path.has_filename()) co_return Error{ErrorCode::kInvalidArgument, "PATH is the root of the volume"};
  Result<Attributes> parent = co_await client.lookup_path(path.parent_path());
  if (parent && !S_ISDIR(parent->mode)) parent = ErrorCode::kNotDirectory;
  if (parent) co_return parent;
  co_return make_error(parent.code(), "cannot resolve {} from the root of the volume: {}",
                       escape_name(path.parent_path().string()), parent.error().to_string());
}

Task<Status> apply_policy(ProjectSession& session, ProjectId project_id, const ProjectOptions& options) {
  if (!options.policy) co_return {};
  SHOAL_CO_TRY(co_await set_snapshot_policy(session.client.get_router(), project_id, *options.policy));
  SHOAL_CO_ASSIGN(const auto catalog,
                  co_await fetch_snapshot_catalog(session.client.get_router(), project_id));
  if (!session.context.prints_json) fmt::print("Snapshots: {}\n", format_policy(catalog));
  co_return {};
}

// The files outside every project have snapshots, but no usage rows and no record to create.
Task<Status> change_root_project(ProjectSession& session, ProjectOptions options) {
  if (options.changes.ByteSizeLong() != 0)
    co_return Error{ErrorCode::kInvalidArgument, "the files outside every project can have no quota"};
  pb::Project project;
  project.set_path(options.path);
  if (session.context.prints_json) {
    print_json(describe_project(project));
  } else {
    fmt::print("The project / has the files outside every other project\n");
  }
  co_return co_await apply_policy(session, kNoProject, options);
}

Task<Status> create_project(ProjectSession& session, ProjectOptions options) {
  if (options.path == "/") co_return co_await change_root_project(session, std::move(options));
  const std::filesystem::path path = options.path;
  SHOAL_CO_ASSIGN(const Attributes parent, co_await lookup_parent(session.client, path));
  if (parent.project_id != kNoProject) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} is inside a project, and projects cannot be nested",
                         escape_name(options.path));
  }
  NewFile directory{.mode = S_IFDIR | 0755, .uid = parent.uid, .gid = parent.gid};
  pb::Project& project = directory.project.emplace();
  options.changes.set_path(options.path);
  apply_project_changes(options.changes, project);
  const Result<Attributes> root =
      co_await session.client.create({parent.inode_id, path.filename()}, directory);
  if (root.code() == ErrorCode::kExists) {
    co_return make_error(root.code(), "{} exists, and a project starts as a new directory",
                         escape_name(options.path));
  }
  SHOAL_CO_TRY(root);
  project.set_project_id(root->inode_id);
  print_project(session, "Created", project);
  co_return co_await apply_policy(session, root->inode_id, options);
}

Task<Status> change_project(ProjectSession& session, ProjectOptions options) {
  if (options.path == "/") co_return co_await change_root_project(session, std::move(options));
  SHOAL_CO_ASSIGN(const Attributes root, co_await session.client.lookup_project(options.path));
  // A full volume admits this change in any case.
  SHOAL_CO_TRY(co_await apply_policy(session, root.inode_id, options));
  options.changes.set_project_id(root.inode_id);
  // The recorded path is only a hint, and a rename can give a project a longer one than a record holds.
  options.changes.set_path(options.path.substr(0, PATH_MAX));
  SHOAL_CO_TRY(co_await session.client.set_project(options.changes));
  // A set that does not answer learns the limits with its next report.
  pb::GetProjectUsage query;
  query.set_project_id(root.inode_id);
  query.set_expires_statuses(true);
  co_await survey_projects(session.router, query);
  SHOAL_CO_ASSIGN(pb::ProjectStatus status, co_await session.client.get_project(root.inode_id));
  status.mutable_project()->set_path(options.path);
  print_project(session, "Changed", status.project());
  co_return {};
}

Task<Status> remove_project(ProjectSession& session, std::string path_text) {
  const std::filesystem::path path = path_text;
  SHOAL_CO_ASSIGN(const Attributes root, co_await session.client.lookup_project(path_text));
  SHOAL_CO_ASSIGN(const Attributes parent, co_await lookup_parent(session.client, path));
  const Status status =
      co_await session.client.remove_project({parent.inode_id, path.filename()}, root.inode_id);
  if (status.code() == ErrorCode::kNotEmpty) {
    co_return make_error(status.code(), "{} is not empty; remove its files first", escape_name(path_text));
  }
  SHOAL_CO_TRY(status);
  if (session.context.prints_json) {
    print_json({{"id", root.inode_id}, {"path", escape_name(path_text)}, {"removed", true}});
  } else {
    fmt::print("Removed project {}\n", escape_name(path_text));
  }
  co_return {};
}

}  // namespace

void add_project_commands(CLI::App& parent) {
  const std::string create_example =
      "shoal project create --config admin.toml /genomes --max-bytes 100TiB --max-files 50000000";
  const std::string usage_example = "shoal project usage --config admin.toml /genomes --by user";
  CLI::App& group = add_command_group(parent, "project", "Limit and measure the usage of directory trees",
                                      {create_example, usage_example});
  const auto options = std::make_shared<ProjectOptions>();

  CLI::App& create =
      add_project_action(group, "create", "Create a directory as a project", {create_example},
                         [options](ProjectSession& session) { return create_project(session, *options); });
  add_project_path(create, options->path)->required();
  add_limit_options(create, options->changes);
  add_policy_options(create, options->policy);

  CLI::App& set = add_project_action(
      group, "set", "Change the limits or the snapshot policy of a project",
      {"shoal project set --config admin.toml /genomes --max-bytes 200TiB --max-files none",
       "shoal project set --config admin.toml /genomes --keep hourly=24,daily=30 --undo-window 6h"},
      [options](ProjectSession& session) { return change_project(session, *options); });
  add_project_path(set, options->path)->required();
  add_limit_options(set, options->changes);
  add_policy_options(set, options->policy);

  add_project_action(group, "list", "List the projects with their usage and limits",
                     {"shoal project list --config admin.toml"},
                     [](ProjectSession& session) { return print_project_usage(session, {}, "project"); });

  CLI::App& usage =
      add_project_action(group, "usage", "Show the usage of one project or of all, by user or group",
                         {usage_example}, [options](ProjectSession& session) {
                           return print_project_usage(session, options->path, options->grouping);
                         });
  add_project_path(usage, options->path);
  usage.add_option("--by", options->grouping, "What each row stands for")
      ->check(CLI::IsMember({"project", "user", "group"}));

  CLI::App& remove = add_project_action(
      group, "remove", "Remove an empty project and its directory",
      {"shoal project remove --config admin.toml /genomes"},
      [options](ProjectSession& session) { return remove_project(session, options->path); });
  add_project_path(remove, options->path)->required();
}

}  // namespace shoal
