// Decides for which directories a GETATTR should be told apart from a permission check, which needs no times.
// That reads /proc, and pays if the times would cost a request that few other GETATTRs share.
#pragma once

#include "base/common/generation_cache.h"
#include "mount/dentries/node_table.h"

namespace shoal {

class DirectoryChecks {
 public:
  // For a narrow directory whose fetched attributes differ from the previous ones, or a wide one whose times
  // were incomplete.
  void record_change(NodeId node_id, MonotonicTime now) { directories_[node_id].busy_until = now + kPeriod; }
  // Returns true if the times should be fetched only for a stat.
  bool count_request(NodeId node_id, bool is_wide, MonotonicTime now);

 private:
  // For this long after a change, a narrow directory has no read lease.
  static constexpr Duration kPeriod = 1s;
  // From this many GETATTRs in a period on, they obtain a lease on a wide directory's times.
  static constexpr std::uint32_t kFrequentRequestCount = 32;

  struct Activity {
    MonotonicTime busy_until;
    MonotonicTime frequent_until;
    MonotonicTime period_end;
    std::uint32_t request_count = 0;  // In that period.
  };

  GenerationCache<NodeId, Activity> directories_{1024};
};

}  // namespace shoal
