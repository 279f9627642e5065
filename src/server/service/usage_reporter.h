// Answers requests for the space and the file count of the volume, without the configuration store.
//
// A client asks one leader, every leader asks the first set that answers, and that set asks all sets. Both
// levels share a result for 2 ms for each set, so the surveying set sends and receives at most 500 requests
// a second each, whatever the number of clients. Nothing is sent while no client asks.
#pragma once

#include <map>
#include <optional>

#include "routing/usage_fetcher.h"
#include "server/gc/closed_file_collector.h"
#include "server/service/leader_context.h"

namespace shoal {

class UsageReporter {
 public:
  UsageReporter(LeaderContext& context, ClosedFileCollector& closed_files);

  Task<Status> report_usage(pb::UsageScope scope, pb::SetResponse& response);

 private:
  struct SharedUsage {
    pb::VolumeUsage usage;
    bool has_nearly_full_set = false;
    MonotonicTime expiry = MonotonicTime::min();
    std::uint64_t refresh_count = 0;
    bool is_refreshing = false;
  };
  struct SetReport {
    std::optional<pb::VolumeUsage> usage;       // The last answer.
    std::optional<MonotonicTime> silent_since;  // The first request after that answer.
    bool is_requested = false;
  };

  [[nodiscard]] Result<pb::VolumeUsage> get_own_usage() const;
  Task<> refresh_usage(pb::UsageScope scope, SharedUsage& shared);
  // A silent set counts with its last answer, if it gave one.
  Task<Result<pb::VolumeUsage>> survey_sets();
  [[nodiscard]] bool has_surveyed_nearly_full_set() const;
  Task<> request_report(SetId set_id, SetReport& report);
  // Includes the inodes that precede the set's counter in it, a page at a time.
  Task<> count_existing_inodes();

  LeaderContext& context_;
  ClosedFileCollector& closed_files_;
  UsageFetcher fetcher_;
  SharedUsage fetched_usage_;
  SharedUsage surveyed_usage_;
  std::map<SetId, SetReport> reports_;
  Notifier refreshed_;
  Notifier reported_;
  TaskScope tasks_;
};

}  // namespace shoal
