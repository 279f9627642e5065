// The home's part of wide directories' times. A set that has reported a change defers its further reports
// (server/directories/directory_time_reporter.h), so the home polls those sets when a client reads the times.
//
// Invariant: every set that defers its reports of a directory has a record here, or else this leader has
// recently taken the directory over, and polls all sets first.
#pragma once

#include <map>

#include "server/leases/lease_manager.h"
#include "server/service/leader_context.h"

namespace shoal {

class DirectoryTimePoller {
 public:
  DirectoryTimePoller(LeaderContext& context, LeaseManager& leases);

  void handle_applied_command();
  void record_report(const pb::TouchDirectories& report);

  // True if `attributes` are those of a wide directory, and a poll is due or in progress.
  bool are_times_outdated(const pb::Attributes& attributes);
  // Logs the changes that the sets have deferred. It waits for a set's failover, but not its outage.
  Task<> update_times(InodeId directory_id);
  // True if `attributes` are those of a wide directory that can change without a report. A lease on them then
  // needs a lifetime, since a recall would be lost with this leader.
  bool has_deferring_sets(const pb::Attributes& attributes);

 private:
  struct DeferringSet {
    MonotonicTime next_poll_time;
    MonotonicTime expiry_time;
    std::uint64_t report_count = 0;
    std::optional<MonotonicTime> poll_deadline;  // Present during a poll. Readers wait until then.
  };

  struct Directory {
    std::map<SetId, DeferringSet> sets;
    bool has_inherited_sets = false;  // `sets` has included those that a former leader or owner knew.
  };

  // Returns null if no set defers its reports.
  Directory* find_directory_record(InodeId directory_id);
  Task<> poll_set(InodeId directory_id, SetId set_id);
  Task<Status> raise_times(pb::DirectoryTime time);
  Task<> remove_expired_records();

  LeaderContext& context_;
  LeaseManager& leases_;
  Timestamp last_acquired_at_ = 0;
  MonotonicTime inherited_expiry_time_;  // Of the deferrals that began before the last takeover.
  std::map<InodeId, Directory> directories_;
  std::map<InodeId, Timestamp> proposed_times_;
  // Of the sets with unanswered polls. An outage so delays the reads once, and not once for each directory.
  std::map<SetId, MonotonicTime> reply_deadlines_;
  Notifier poll_finished_{context_.loop};
  TaskScope tasks_;
};

}  // namespace shoal
