// The Prometheus metrics of projects. docs/projects.md lists them.
#pragma once

#include "base/metrics/metric_snapshot.h"
#include "server/projects/project_statistics.h"

namespace shoal {

void add_project_metrics(const ProjectStatistics& statistics, MetricSnapshot& snapshot);

}  // namespace shoal
