// The Prometheus metrics of a mount. docs/metrics.md lists them.
#pragma once

#include "fuse/request_timer.h"
#include "metrics/metric_snapshot.h"
#include "routing/router.h"

namespace shoal {

void collect_mount_metrics(const RequestTimer& timer, const Router& router, MetricSnapshot& snapshot);

}  // namespace shoal
