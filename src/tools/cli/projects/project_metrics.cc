#include "tools/cli/projects/project_metrics.h"

#include "base/common/escape.h"
#include "protocol/placement.h"

namespace shoal {

void add_project_metrics(const ProjectStatistics& statistics, MetricSnapshot& snapshot) {
  for (const pb::ProjectStatus& status : statistics.statuses) {
    const pb::Project& project = status.project();
    const MetricLabels labels{{"path", escape_name(project.path())},
                              {"project_id", std::to_string(project.project_id())}};
    snapshot.add_gauge("shoal_project_used_bytes", "Bytes in the blocks of the project's files",
                       status.usage().bytes(), labels);
    snapshot.add_gauge("shoal_project_used_files", "Inodes of the project", status.usage().files(), labels);
    snapshot.add_gauge("shoal_project_usage_is_complete", "1 if the usage counts each slot exactly once",
                       status.slot_count() == kSlotCount, labels);
    if (project.has_max_bytes())
      snapshot.add_gauge("shoal_project_max_bytes", "The project's quota of bytes", project.max_bytes(),
                         labels);
    if (project.has_max_files())
      snapshot.add_gauge("shoal_project_max_files", "The project's quota of inodes", project.max_files(),
                         labels);
  }
  for (const pb::ProjectUsageRow& row : statistics.owner_rows) {
    const MetricLabels labels{{"gid", std::to_string(row.gid())},
                              {"project_id", std::to_string(row.project_id())},
                              {"uid", std::to_string(row.uid())}};
    snapshot.add_gauge("shoal_project_owner_bytes", "This set's part of an owner's bytes in a project",
                       row.usage().bytes(), labels);
    snapshot.add_gauge("shoal_project_owner_files", "This set's part of an owner's inodes in a project",
                       row.usage().files(), labels);
  }
}

}  // namespace shoal
