// The Project records of a set's slots, and the project of a directory.
//
// Invariant: an inode gets the project of the directory in which it is created, and its entries stay in the
// directories of that project. A project's root is the exception, and so is what a recovery has named in
// /lost+found.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

inline std::string make_project_key(ProjectId project_id) { return make_key(Table::kProject, project_id); }

Result<std::optional<pb::Project>> find_project(SetState& state, ProjectId project_id);
void put_project(SetState& state, const pb::Project& project);
// Returns the projects whose home this set owns.
Result<std::vector<pb::Project>> list_projects(SetState& state);
// Fails with kNotFound.
Status set_project(SetState& state, const pb::SetProject& request);

// Returns kNoProject if a narrow directory is missing, or if this set has no attachment of a wide one.
Result<ProjectId> get_directory_project(SetState& state, const pb::EntryName& name);

}  // namespace shoal
