// `shoal project list` and `shoal project usage`.
#pragma once

#include "tools/cli/output.h"
#include "tools/cli/projects/project_session.h"

namespace shoal {

// Returns the project's id, path and limits.
Json describe_project(const pb::Project& project);

// An empty `path` selects all projects. `grouping` is "project", "user" or "group". Fails, after printing
// what it has, if a set does not answer.
Task<Status> print_project_usage(ProjectSession& session, std::string path, std::string grouping);

}  // namespace shoal
