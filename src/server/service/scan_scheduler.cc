#include "server/service/scan_scheduler.h"

#include <algorithm>

#include "rpc/admission_signal.h"
#include "server/admission/reply_size.h"

namespace shoal {
namespace {

constexpr int kMaxSmallRequestInodeCount = 64;
constexpr std::uint32_t kContendedPageSize = 512;
// A slice ends after the first scan that exceeds its duration.
constexpr Duration kMinSliceDuration = 250us;
constexpr Duration kMaxSliceDuration = 5ms;
constexpr int kPausePerSliceDuration = 2;
// A slice that was preempted or waited for the disk must not delay the next one in proportion.
constexpr Duration kMaxPause = kPausePerSliceDuration * kMaxSliceDuration;
// Exceeds the time between the requests of one sequential client.
constexpr Duration kContentionDuration = 10ms;

Future<bool> wait_for_posted_callbacks(EventLoop& loop) {
  const Promise<bool> finished(loop);
  loop.post([finished] { finished.set_value(true); });
  return finished.get_future();
}

}  // namespace

bool is_scan(SetState& state, const pb::SetRequest& request) {
  if (request.has_list_narrow_directory() || request.has_list_wide_directory()) {
    const Result<std::size_t> size = estimate_reply_size(state, request);
    return size && *size > kBaseWindowSize;
  }
  if (const pb::ReadBatch& batch = request.read_batch(); request.has_read_batch()) {
    const int listed_count = batch.listed_directory_ids().empty() ? 0 : batch.max_listed_entry_count();
    return std::max(batch.names_size(), batch.inode_ids_size()) + listed_count > kMaxSmallRequestInodeCount;
  }
  return request.has_scan_records() || request.has_check_history() ||
         request.read_snapshot().listing().is_wide() ||
         request.read_snapshot().batch().inode_ids_size() > kMaxSmallRequestInodeCount ||
         request.get_many_attributes().inode_ids_size() > kMaxSmallRequestInodeCount;
}

Task<> ScanScheduler::wait_for_turn(ConnectionId connection_id, pb::SetRequest& request) {
  std::deque<Promise<bool>>& waiters = waiters_[connection_id];
  if (waiters.empty()) connection_order_.push_back(connection_id);
  Future<bool> turn = waiters.emplace_back(loop_).get_future();
  if (task_.empty()) task_.spawn(run_slices());
  co_await turn;
  scan_start_time_ = loop_.now();
  if (!waiters_.empty() && (has_small_request_ || loop_.now() < contention_expiry_) &&
      request.list_wide_directory().limit() > kContendedPageSize)
    request.mutable_list_wide_directory()->set_limit(kContendedPageSize);
}

Promise<bool> ScanScheduler::take_next_waiter() {
  const auto waiters = waiters_.find(connection_order_.front());
  connection_order_.pop_front();
  Promise<bool> waiter = std::move(waiters->second.front());
  waiters->second.pop_front();
  if (waiters->second.empty()) {
    waiters_.erase(waiters);
  } else {
    connection_order_.push_back(waiters->first);
  }
  return waiter;
}

Task<> ScanScheduler::run_slices() {
  for (Duration slice_duration = kMinSliceDuration; !waiters_.empty();) {
    Duration scan_time{};
    while (!waiters_.empty() && scan_time < slice_duration) {
      take_next_waiter().set_value(true);
      co_await wait_for_posted_callbacks(loop_);
      // A cancelled waiter has not run.
      if (scan_start_time_) scan_time += loop_.now() - *scan_start_time_;
      scan_start_time_.reset();
    }
    const MonotonicTime end_time = loop_.now();
    if (std::exchange(has_small_request_, false)) contention_expiry_ = end_time + kContentionDuration;
    const Duration pause =
        end_time < contention_expiry_ ? std::min(kPausePerSliceDuration * scan_time, kMaxPause) : 0s;
    co_await sleep_for(loop_, pause);
    // The long iterations of a saturated loop must not starve the scans.
    slice_duration =
        std::clamp((loop_.now() - end_time) / kPausePerSliceDuration, kMinSliceDuration, kMaxSliceDuration);
  }
}

}  // namespace shoal
