#include "mount/operations/directory_checks.h"

namespace shoal {

bool DirectoryChecks::count_request(NodeId node_id, bool is_wide, MonotonicTime now) {
  Activity& activity = directories_[node_id];
  if (now < activity.busy_until) return true;
  if (!is_wide) return false;
  if (now >= activity.period_end) {
    activity.period_end = now + kPeriod;
    activity.request_count = 0;
  }
  if (++activity.request_count >= kFrequentRequestCount) activity.frequent_until = now + kPeriod;
  return now >= activity.frequent_until;
}

}  // namespace shoal
