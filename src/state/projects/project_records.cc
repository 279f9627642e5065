#include "state/projects/project_records.h"

#include "state/namespace/inodes.h"
#include "state/namespace/records.h"
#include "state/namespace/wide_directories.h"

namespace shoal {

Result<std::optional<pb::Project>> find_project(SetState& state, ProjectId project_id) {
  return get_record<pb::Project>(state.store, make_project_key(project_id));
}

void put_project(SetState& state, const pb::Project& project) {
  put_record(state.store, make_project_key(project.project_id()), project);
}

Result<std::vector<pb::Project>> list_projects(SetState& state) {
  std::vector<pb::Project> projects;
  SHOAL_TRY(scan_owned_records(state.store, Table::kProject, state.get_owned_slots(),
                               [&](std::string_view /*key*/, std::string_view value) {
                                 parse_record(value, projects.emplace_back());
                                 return true;
                               }));
  return projects;
}

Status set_project(SetState& state, const pb::SetProject& request) {
  SHOAL_ASSIGN(std::optional<pb::Project> project, find_project(state, request.project_id()));
  if (!project) return ErrorCode::kNotFound;
  apply_project_changes(request, *project);
  put_project(state, *project);
  return {};
}

Result<ProjectId> get_directory_project(SetState& state, const pb::EntryName& name) {
  if (name.wide()) return get_attached_project(state, name.directory_id());
  SHOAL_ASSIGN(const std::optional<pb::Inode> directory, find_inode(state, name.directory_id()));
  return directory ? directory->attributes().project_id() : kNoProject;
}

}  // namespace shoal
