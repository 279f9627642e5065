// Reports this set's changes of wide directories to their homes, for the snapshots of a directory whose times
// nobody reads. After a report it defers the next one, so that a busy directory does not load its home.
#pragma once

#include <map>

#include "server/service/leader_context.h"

namespace shoal {

class DirectoryTimeReporter {
 public:
  static constexpr Duration kDeferralPeriod = 2min;

  explicit DirectoryTimeReporter(LeaderContext& context);

  // Cheap if nothing has changed.
  void start_pending_report();
  // For a set that has handed off its last slot. If a home is down, the destination takes over the times.
  Task<> wait_until_reported();

 private:
  Task<Status> queue_inherited_changes();
  Task<Status> transfer_times(SetId successor_id);
  Task<> report_changes();
  Task<> send_changes(std::multimap<Slot, pb::DirectoryTime> times);
  void queue_change(InodeId directory_id, Timestamp timestamp);

  LeaderContext& context_;
  // One time for each directory. Those that are deferred, or whose home is unreachable, stay here.
  std::map<InodeId, Timestamp> unsent_times_;
  std::map<InodeId, MonotonicTime> deferrals_;  // Their ends.
  bool is_reporting_ = false;
  TaskScope tasks_;
};

}  // namespace shoal
