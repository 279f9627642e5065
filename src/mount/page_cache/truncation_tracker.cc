#include "mount/page_cache/truncation_tracker.h"

namespace shoal {

void TruncationTracker::record_reply(NodeId node_id) {
  sequences_.erase(node_id);
  answered_.notify_all();
}

std::uint64_t TruncationTracker::get_sequence(NodeId node_id) const {
  const auto entry = sequences_.find(node_id);
  return entry == sequences_.end() ? 0 : entry->second;
}

Task<bool> TruncationTracker::wait_for_truncation(NodeId node_id) {
  const std::uint64_t sequence = get_sequence(node_id);
  while (sequence != 0 && get_sequence(node_id) == sequence) co_await answered_.wait();
  co_return sequence != 0;
}

}  // namespace shoal
