#pragma once

#include "tools/cli/admin_command.h"

namespace shoal {

// Adds a first warning that names the projects with the most history, unless none has any or a set is silent.
Task<> add_history_warning(const AdminContext& context, pb::ClusterStatus& status);

}  // namespace shoal
