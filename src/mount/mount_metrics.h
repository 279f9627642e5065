// The Prometheus metrics of a mount. docs/metrics.md lists them.
#pragma once

#include "base/metrics/metric_snapshot.h"
#include "mount/kernel/request_timer.h"
#include "routing/router.h"

namespace shoal {

void collect_mount_metrics(const RequestTimer& timer, const Router& router, MetricSnapshot& snapshot);

}  // namespace shoal
