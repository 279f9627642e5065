// Tells the home of a contended wide directory that this set changes it. The home schedules the reports of
// all sets, and ends the busy state once they stop. A missing report only ends that state early.
#pragma once

#include "base/common/generation_cache.h"
#include "server/service/leader_context.h"

namespace shoal {

class ShareChangeReporter {
 public:
  explicit ShareChangeReporter(LeaderContext& context) : context_(context) {}

  // `response` is the home's reply to an attachment or a report.
  void schedule_report(InodeId directory_id, const pb::SetResponse& response);
  // For a mutation that has succeeded.
  void record_change(const pb::SetRequest& request);

 private:
  struct Schedule {
    MonotonicTime report_time;  // The first later change is reported.
    Timestamp scheduled_at = 0;
  };

  Task<> send_report(InodeId directory_id);

  LeaderContext& context_;
  GenerationCache<InodeId, Schedule> schedules_{16384};
  TaskScope tasks_;
};

}  // namespace shoal
