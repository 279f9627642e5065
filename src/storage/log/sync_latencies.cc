#include "storage/log/sync_latencies.h"

#include <utility>

namespace shoal::storage {
namespace {

std::int64_t get_window_index(MonotonicTime time) { return time.time_since_epoch() / 1min; }

}  // namespace

void SyncLatencies::add_sample(MonotonicTime start_time, MonotonicTime end_time) {
  const Duration duration = end_time - start_time;
  histogram_.add_sample(duration);
  if (const std::int64_t index = get_window_index(end_time); index != current_.index)
    previous_ = std::exchange(current_, {.index = index});
  ++current_.sample_count;
  current_.sum += duration;
  current_.maximum = std::max(current_.maximum, duration);
}

pb::SyncLatency SyncLatencies::get_status(MonotonicTime now) const {
  Window recent;
  for (const Window& window : {previous_, current_}) {
    if (window.index + 1 < get_window_index(now)) continue;
    recent.sample_count += window.sample_count;
    recent.sum += window.sum;
    recent.maximum = std::max(recent.maximum, window.maximum);
  }
  pb::SyncLatency status;
  status.mutable_bucket_counts()->Add(histogram_.bucket_counts.begin(), histogram_.bucket_counts.end());
  status.set_sum_seconds(histogram_.sum.count());
  status.set_recent_count(recent.sample_count);
  status.set_recent_mean_us(recent.sum / std::max<std::int64_t>(recent.sample_count, 1) / 1us);
  status.set_recent_max_us(recent.maximum / 1us);
  return status;
}

}  // namespace shoal::storage
