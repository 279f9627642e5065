// The leader's expiry of advisory locks that are not renewed. See namespace/file_locks.h.
// Only time in which a leader ran counts, so a lock survives an outage of its set. The count of an overdue
// record is logged, so a failover or a handoff does not start it again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "server/leader_context.h"

namespace shoal {

class LockExpirer {
 public:
  explicit LockExpirer(LeaderContext& context);

 private:
  struct Observation {
    Timestamp renewed_at = 0;
    MonotonicTime time;
    Duration silence{};
  };
  using ObservationMap = absl::flat_hash_map<std::string, Observation>;

  Task<> scan_periodically();
  Task<> scan_records();
  // Returns the silence of `record`, given the observations of the previous scan.
  Duration observe_record(std::string_view key, const pb::HeldFileLocks& record,
                          const ObservationMap& previous);

  LeaderContext& context_;
  ObservationMap observations_;
  TaskScope tasks_;
};

}  // namespace shoal
