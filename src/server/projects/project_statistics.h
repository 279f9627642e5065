// What a leader knows of projects, for its metrics.
#pragma once

#include <vector>

#include "proto/project.pb.h"

namespace shoal {

struct ProjectStatistics {
  std::vector<pb::ProjectStatus> statuses;      // Of the projects whose home the set owns.
  std::vector<pb::ProjectUsageRow> owner_rows;  // The set's part of every project, by user and group.
};

}  // namespace shoal
