#include "mount/page_cache/lowering_replies.h"

#include <algorithm>

#include "mount/procfs/thread_status.h"

namespace shoal {

void LoweringReplies::add_reply(pid_t thread_id, std::uint64_t size) {
  Reply& reply = replies_[thread_id];
  reply = {std::min(reply.size, size), ++last_sequence_};
}

void LoweringReplies::record_request(pid_t thread_id) {
  // Every thread outside the mount's PID namespace has id 0.
  if (thread_id != 0) replies_.erase(thread_id);
}

void LoweringReplies::remove_applied_replies(std::uint64_t max_sequence) {
  std::erase_if(replies_, [&](const auto& entry) {
    return entry.second.sequence <= max_sequence && has_applied_reply(entry.first);
  });
}

bool LoweringReplies::has_size_below(std::uint64_t end) const {
  return std::ranges::any_of(replies_, [&](const auto& entry) { return entry.second.size < end; });
}

}  // namespace shoal
