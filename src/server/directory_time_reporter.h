// Reports this set's changes of wide directories to their homes, which keep the modification times.
#pragma once

#include <map>

#include "server/leader_context.h"

namespace shoal {

class DirectoryTimeReporter {
 public:
  explicit DirectoryTimeReporter(LeaderContext& context) : context_(context) {}

  // Cheap if nothing has changed.
  void start_pending_report();

 private:
  Task<> report_changes();
  Task<> send_changes(std::multimap<Slot, pb::DirectoryTime> times);
  void queue_change(InodeId directory_id, Timestamp timestamp);

  LeaderContext& context_;
  // One time for each directory. Those whose home is unreachable stay here.
  std::map<InodeId, Timestamp> unsent_times_;
  bool is_reporting_ = false;
  TaskScope tasks_;
};

}  // namespace shoal
