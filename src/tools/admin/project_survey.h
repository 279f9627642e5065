// Asks every replica set for its part of the usage of projects. Sets answer from memory.
#pragma once

#include <vector>

#include "routing/router.h"

namespace shoal {

struct ProjectSurvey {
  std::vector<pb::Project> projects;
  std::vector<pb::ProjectUsageRow> rows;  // Of all sets, so a project or an owner can have several.
  std::vector<SetId> silent_set_ids;
  bool is_complete = false;  // The answers cover each slot exactly once.
};

// While slots move, it repeats the requests until the router's request timeout.
Task<ProjectSurvey> survey_projects(Router& router, pb::GetProjectUsage query);

}  // namespace shoal
