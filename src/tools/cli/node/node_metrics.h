// The Prometheus metrics of storage and configuration servers. docs/metrics.md lists them.
#pragma once

#include "base/metrics/metric_snapshot.h"
#include "control/config/config_server.h"
#include "server/service/storage_server.h"
#include "storage/index/filtered_index.h"

namespace shoal {

void collect_node_metrics(const StorageServer& server, MetricSnapshot& snapshot);
void collect_node_metrics(const ConfigServer& server, MetricSnapshot& snapshot);
void collect_key_filter_metrics(const storage::KeyFilterStatistics& statistics, MetricSnapshot& snapshot);
void collect_admission_metrics(const AdmissionStatistics& statistics, MetricSnapshot& snapshot);

}  // namespace shoal
