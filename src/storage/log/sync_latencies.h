// The durations of log syncs: all since the engine started, and those of the last one to two minutes.
#pragma once

#include "base/common/duration_histogram.h"
#include "proto/raft.pb.h"

namespace shoal::storage {

class SyncLatencies {
 public:
  void add_sample(MonotonicTime start_time, MonotonicTime end_time);
  [[nodiscard]] pb::SyncLatency get_status(MonotonicTime now) const;

 private:
  struct Window {
    std::int64_t index = 0;  // Minutes since the clock's epoch.
    std::int64_t sample_count = 0;
    Duration sum{};
    Duration maximum{};
  };

  DurationHistogram histogram_;
  Window previous_;
  Window current_;
};

}  // namespace shoal::storage
