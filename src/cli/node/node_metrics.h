// The Prometheus metrics of storage and configuration servers. docs/metrics.md lists them.
#pragma once

#include "config/config_server.h"
#include "metrics/metric_snapshot.h"
#include "server/storage_server.h"

namespace shoal {

void collect_node_metrics(const StorageServer& server, MetricSnapshot& snapshot);
void collect_node_metrics(const ConfigServer& server, MetricSnapshot& snapshot);
void collect_admission_metrics(const AdmissionStatistics& statistics, MetricSnapshot& snapshot);

}  // namespace shoal
