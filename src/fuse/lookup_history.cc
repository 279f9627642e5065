#include "fuse/lookup_history.h"

namespace shoal {

ThreadLookups LookupHistory::take_lookups(pid_t thread_id) {
  auto entry = current_generation_.extract(thread_id);
  if (entry.empty()) entry = old_generation_.extract(thread_id);
  return entry.empty() ? ThreadLookups() : std::move(entry.mapped());
}

void LookupHistory::store_lookups(pid_t thread_id, ThreadLookups lookups) {
  if (thread_id == 0) return;
  if (current_generation_.size() >= kGenerationSize) old_generation_ = std::exchange(current_generation_, {});
  current_generation_[thread_id] = std::move(lookups);
}

}  // namespace shoal
