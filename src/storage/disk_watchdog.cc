#include "storage/disk_watchdog.h"

namespace shoal::storage {
namespace {

constexpr std::uint32_t kProbeIntervalSeconds = 10;
constexpr std::uint32_t kMinHungSeconds = 20;

}  // namespace

Task<> DiskWatchdog::run_checks() {
  while (!context_.has_failed) {
    const std::uint64_t sync_count = context_.statistics.sync_count;
    co_await sleep_for(context_.loop, 1s);
    // The jobs of a queue start in order, so the oldest one waits for no other, however long the queue is.
    const std::uint64_t job_id = context_.pending_job_ids->empty() ? 0 : *context_.pending_job_ids->begin();
    const bool is_same_job = std::exchange(oldest_job_id_, job_id) == job_id && job_id != 0;
    oldest_job_seconds_ = is_same_job ? oldest_job_seconds_ + 1 : 0;
    if (oldest_job_seconds_ == kMinHungSeconds)
      context_.loop.get_logger().warn("the disk hangs: a read or write has run for {} s", kMinHungSeconds);
    seconds_since_write_ = sync_count == context_.statistics.sync_count ? seconds_since_write_ + 1 : 0;
    if (seconds_since_write_ >= kProbeIntervalSeconds && probe_task_.empty())
      probe_task_.spawn(write_probe());
  }
}

// A failed save stops the engine.
Task<> DiskWatchdog::write_probe() {
  static_cast<void>(co_await generations_.save_superblock());
  seconds_since_write_ = 0;
}

std::uint32_t DiskWatchdog::get_hung_seconds() const {
  return oldest_job_seconds_ >= kMinHungSeconds ? oldest_job_seconds_ : 0;
}

}  // namespace shoal::storage
