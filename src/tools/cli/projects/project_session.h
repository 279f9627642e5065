// The connection of a command that concerns projects.
#pragma once

#include "client/client.h"
#include "tools/admin/project_survey.h"
#include "tools/cli/admin_command.h"

namespace shoal {

struct ProjectSession {
  const AdminContext& context;
  Client& client;
  Router& router;  // Its timeout is short, so that a set that is down does not delay a survey for long.
};

using ProjectAction = std::function<Task<Status>(ProjectSession&)>;

// As add_admin_command.
CLI::App& add_project_action(CLI::App& parent, const std::string& name, const std::string& summary,
                             const std::vector<std::string>& examples, ProjectAction action);

// Adds the argument PATH. `path` starts with a slash and has no ".", ".." or trailing slash.
CLI::Option* add_project_path(CLI::App& command, std::string& path);

}  // namespace shoal
