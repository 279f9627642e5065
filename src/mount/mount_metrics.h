// The Prometheus metrics of a mount. docs/metrics.md lists them.
#pragma once

#include "base/metrics/metric_snapshot.h"
#include "client/cache/content_cache.h"
#include "mount/kernel/request_timer.h"
#include "routing/router.h"

namespace shoal {

void collect_mount_metrics(const RequestTimer& timer, const Router& router, MetricSnapshot& snapshot);
void collect_read_cache_metrics(const ContentCache& cache, MetricSnapshot& snapshot);

}  // namespace shoal
