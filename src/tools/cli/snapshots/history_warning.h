#pragma once

#include "tools/cli/admin_command.h"

namespace shoal {

// If a server is short of space, adds a first warning that names the projects with the most history. Adds
// none while a set is silent.
Task<> add_history_warning(const AdminContext& context, pb::ClusterStatus& status);

}  // namespace shoal
