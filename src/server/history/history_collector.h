// Logs the retentions that the projects' homes report, and removes the versions that they no longer need.
//
// A set creates only versions that its logged retention needs. So a version can expire only when that
// retention shrinks, and the collector scans only the end epochs that such a change concerns.
#pragma once

#include <absl/container/btree_map.h>

#include "server/service/leader_context.h"

namespace shoal {

class HistoryCollector {
 public:
  explicit HistoryCollector(LeaderContext& context);

 private:
  Task<> poll_homes();
  Task<Status> poll_home(std::multimap<Slot, InodeId> project_ids);
  Task<> collect_projects();
  Task<Status> collect_project(pb::Retention retention);
  Task<Status> collect_range(std::string begin, std::string end);

  LeaderContext& context_;
  // By project: no version in the set's slots has expired under this retention. Its started_at is the
  // last_acquired_at of those slots.
  absl::btree_map<InodeId, pb::Retention> collected_retentions_;
  Notifier retention_changed_{context_.loop};
  TaskScope tasks_;
};

}  // namespace shoal
