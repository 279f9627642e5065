#include "mount/mount_metrics.h"

namespace shoal {

void collect_mount_metrics(const RequestTimer& timer, const Router& router, MetricSnapshot& snapshot) {
  snapshot.add_latencies("shoal_mount_request_duration_seconds",
                         "Time from reading a kernel request to its reply", timer.get_latencies());
  snapshot.add_gauge("shoal_mount_pending_requests", "Kernel requests in progress",
                     timer.get_pending_count());
  snapshot.add_counter("shoal_mount_failed_requests_total", "Kernel requests answered with EIO or ETIMEDOUT",
                       timer.get_failure_count());
  snapshot.add_counter("shoal_mount_server_requests_total", "Requests sent to servers, including retries",
                       router.get_statistics().request_count);
  snapshot.add_counter("shoal_mount_stale_layout_refusals_total", "Requests retried after a stale layout",
                       router.get_statistics().stale_layout_count);
  snapshot.add_gauge("shoal_layout_version", "Version of the volume layout that the process knows",
                     router.get_layout().get_version());
}

}  // namespace shoal
