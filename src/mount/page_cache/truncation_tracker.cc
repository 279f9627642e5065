#include "mount/page_cache/truncation_tracker.h"

#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr std::uint64_t kTruncationsPerSweep = 256;

}  // namespace

bool TruncationTracker::is_expired(const Truncation& truncation) const {
  return truncation.replied_at && loop_.now() - *truncation.replied_at >= kResumeTimeout;
}

void TruncationTracker::record_request(NodeId node_id, pid_t thread_id) {
  truncations_[node_id] = {.sequence = ++last_sequence_, .thread_id = thread_id};
  if (last_sequence_ % kTruncationsPerSweep == 0)
    absl::erase_if(truncations_, [this](const auto& item) { return is_expired(item.second); });
}

void TruncationTracker::record_reply(NodeId node_id) { truncations_[node_id].replied_at = loop_.now(); }

Task<bool> TruncationTracker::wait_for_truncation(NodeId node_id, pid_t thread_id) {
  std::uint64_t awaited_sequence = 0;
  while (true) {
    const auto position = truncations_.find(node_id);
    if (position == truncations_.end()) break;
    const Truncation& truncation = position->second;
    if (awaited_sequence != 0 && truncation.sequence != awaited_sequence) break;
    if (truncation.replied_at &&
        (truncation.thread_id == thread_id || is_expired(truncation) || !is_runnable(truncation.thread_id))) {
      truncations_.erase(position);
      break;
    }
    awaited_sequence = truncation.sequence;
    co_await sleep_for(loop_, kPollInterval);
  }
  co_return awaited_sequence != 0;
}

}  // namespace shoal
