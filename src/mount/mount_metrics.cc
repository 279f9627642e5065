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

void collect_read_cache_metrics(const ContentCache& cache, MetricSnapshot& snapshot) {
  const ContentStore& store = cache.get_store();
  const ContentStore::Statistics& statistics = store.get_statistics();
  snapshot.add_counter("shoal_mount_fetched_bytes_total", "File content that reads fetched from servers",
                       cache.get_fetched_bytes());
  snapshot.add_gauge("shoal_mount_read_cache_capacity_bytes", "Limit of the read cache",
                     store.get_capacity());
  snapshot.add_gauge("shoal_mount_read_cache_bytes", "Size of the read cache", store.get_size());
  snapshot.add_counter("shoal_mount_read_cache_hit_bytes_total", "File content read from the read cache",
                       statistics.hit_bytes);
  snapshot.add_counter("shoal_mount_read_cache_evicted_bytes_total", "File content evicted at the limit",
                       statistics.evicted_bytes);
  snapshot.add_counter("shoal_mount_read_cache_reclaimed_segments_total",
                       "Segments that a read found reclaimed by the kernel",
                       statistics.reclaimed_segment_count);
  snapshot.add_counter("shoal_mount_read_cache_damaged_segments_total",
                       "Segments discarded after any other checksum mismatch",
                       statistics.damaged_segment_count);
}

}  // namespace shoal
