#include "tools/cli/projects/usage_output.h"

#include <fmt/ranges.h>
#include <grp.h>
#include <pwd.h>

#include "base/common/escape.h"
#include "protocol/projects.h"
#include "tools/admin/directory_paths.h"

namespace shoal {
namespace {

// By uid or gid, or with the one key 0.
using UsageByOwner = std::map<std::uint32_t, pb::ProjectUsage>;

// Returns the number for an id that this host does not know.
std::string get_owner_name(std::uint32_t id, bool is_group) {
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread calls them.
  if (const group* record = is_group ? ::getgrgid(id) : nullptr) return record->gr_name;
  if (const passwd* record = is_group ? nullptr : ::getpwuid(id)) return record->pw_name;
  // NOLINTEND(concurrency-mt-unsafe)
  return std::to_string(id);
}

Task<bool> has_recorded_path(Client& client, const pb::Project& project) {
  const Result<Attributes> root = co_await client.lookup_path(project.path());
  co_return root && root->inode_id == project.project_id();
}

// Corrects the paths of the projects that were renamed, which takes a search of their ancestors' entries.
Task<> update_paths(ProjectSession& session, std::vector<pb::Project>& projects) {
  constexpr std::size_t kMaxConcurrentLookupCount = 64;
  std::vector<Task<bool>> lookups;
  lookups.reserve(projects.size());
  for (const pb::Project& project : projects) lookups.push_back(has_recorded_path(session.client, project));
  const std::vector<bool> are_current =
      co_await await_all(session.router.get_loop(), std::move(lookups), kMaxConcurrentLookupCount);
  std::vector<InodeId> renamed_ids;
  for (std::size_t index = 0; index < projects.size(); ++index) {
    if (!are_current[index]) renamed_ids.push_back(projects[index].project_id());
  }
  // Every set has answered the survey, and the search of a large directory can outlast its short timeout.
  DirectoryPathFinder finder(session.client.get_router());
  const std::map<InodeId, std::string> paths = co_await finder.find_paths(std::move(renamed_ids), {});
  for (pb::Project& project : projects) {
    if (const auto path = paths.find(project.project_id()); path != paths.end())
      project.set_path(path->second);
  }
}

Json describe_usage(const pb::ProjectUsage& usage) {
  return {{"used_bytes", usage.bytes()},
          {"used_files", usage.files()},
          {"unlinked_bytes", usage.unlinked_bytes()},
          {"unlinked_files", usage.unlinked_files()}};
}

// The owners follow in the order of decreasing bytes.
Json describe_project_usage(const pb::Project& project, const UsageByOwner& usages,
                            const std::string& grouping) {
  Json description = describe_project(project);
  pb::ProjectUsage total;
  for (const auto& [id, usage] : usages) add_usage(total, usage);
  description.update(describe_usage(total));
  if (grouping == "project") return description;
  std::vector<std::pair<std::uint32_t, pb::ProjectUsage>> owners(usages.begin(), usages.end());
  std::ranges::sort(owners, {},
                    [](const auto& owner) { return std::pair(-owner.second.bytes(), owner.first); });
  Json& list = description[grouping + "s"] = Json::array();
  for (const auto& [id, usage] : owners) {
    list.push_back({{"id", id}, {"name", escape_name(get_owner_name(id, grouping == "group"))}});
    list.back().update(describe_usage(usage));
  }
  return description;
}

void print_usage_table(const Json& projects, const std::string& grouping) {
  const auto format_bytes = [](const Json& value) {
    return value.is_null() ? "-" : format_rounded_size(value.get<std::uint64_t>());
  };
  std::vector<TableRow> rows{{"PROJECT", "USED", "MAX BYTES", "FILES", "MAX FILES"}};
  if (grouping != "project") rows = {{"PROJECT", grouping == "user" ? "USER" : "GROUP", "USED", "FILES"}};
  for (const Json& project : projects) {
    const auto path = project["path"].get<std::string>();
    if (grouping == "project") {
      rows.push_back({path, format_bytes(project["used_bytes"]), format_bytes(project["max_bytes"]),
                      project["used_files"].dump(),
                      project["max_files"].is_null() ? "-" : project["max_files"].dump()});
      continue;
    }
    for (const Json& owner : project[grouping + "s"]) {
      rows.push_back({path, owner["name"].get<std::string>(), format_bytes(owner["used_bytes"]),
                      owner["used_files"].dump()});
    }
  }
  print_table(rows);
}

// Fails with kTimeout as soon as a survey would give up.
Task<Result<Attributes>> look_up_surveyed_project(ProjectSession& session, std::string path) {
  Result<Attributes> root = ErrorCode::kTimeout;
  bool is_answered = false;
  Notifier answered(session.router.get_loop());
  const auto look_up = [&]() -> Task<> {
    root = co_await session.client.lookup_project(path);
    is_answered = true;
    answered.notify_all();
  };
  TaskScope lookup;
  lookup.spawn(look_up());
  if (!is_answered) co_await answered.wait_for(session.router.get_request_timeout());
  co_return root;
}

void print_projects(const ProjectSession& session, const Json& projects, const std::string& grouping,
                    bool is_complete) {
  if (session.context.prints_json) return print_json({{"projects", projects}, {"complete", is_complete}});
  print_usage_table(projects, grouping);
}

}  // namespace

Json describe_project(const pb::Project& project) {
  return {{"id", project.project_id()},
          {"path", escape_name(project.path())},
          {"max_bytes", project.has_max_bytes() ? Json(project.max_bytes()) : Json()},
          {"max_files", project.has_max_files() ? Json(project.max_files()) : Json()}};
}

Task<Status> print_project_usage(ProjectSession& session, std::string path, std::string grouping) {
  pb::GetProjectUsage query;
  query.set_is_by_owner(grouping != "project");
  if (!path.empty()) {
    const Result<Attributes> root = co_await look_up_surveyed_project(session, path);
    if (root.code() == ErrorCode::kTimeout) {
      print_projects(session, Json::array(), grouping, /*is_complete=*/false);
      co_return make_error(ErrorCode::kUnavailable,
                           "the figures are incomplete: a replica set on the path {} does not answer",
                           escape_name(path));
    }
    SHOAL_CO_TRY(root);
    query.set_project_id(root->inode_id);
  }
  ProjectSurvey survey = co_await survey_projects(session.router, query);
  if (!path.empty()) {
    for (pb::Project& project : survey.projects) project.set_path(path);
  } else if (survey.is_complete) {
    co_await update_paths(session, survey.projects);
  }
  std::ranges::sort(survey.projects, {}, &pb::Project::path);
  std::map<ProjectId, UsageByOwner> usages;
  for (const pb::ProjectUsageRow& row : survey.rows)
    add_usage(usages[row.project_id()][grouping == "group" ? row.gid() : row.uid()], row.usage());
  Json projects = Json::array();
  for (const pb::Project& project : survey.projects)
    projects.push_back(describe_project_usage(project, usages[project.project_id()], grouping));
  print_projects(session, projects, grouping, survey.is_complete);
  if (survey.is_complete) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the figures are incomplete: {}",
                       survey.silent_set_ids.empty()
                           ? "a move of slots or a transaction has stalled"
                           : fmt::format("replica sets {} do not answer", survey.silent_set_ids));
}

}  // namespace shoal
