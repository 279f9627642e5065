// The usage of the projects whose home this set owns, as the sum of all sets' shares. It is only in memory: a
// new leader or owner polls the sets. The last share of a set that is down still counts.
//
// Each share states how many slots it covers. If those do not add up, a share is missing or predates a move,
// and the sets are polled again.
#pragma once

#include "server/projects/project_statistics.h"
#include "server/service/leader_context.h"

namespace shoal {

class ProjectHome {
 public:
  explicit ProjectHome(LeaderContext& context) : context_(context), poll_finished_(context.loop) {}

  // Returns once the shares of the report's projects are as current as it requires.
  Task<> receive_report(const pb::ProjectUsageReport& report);
  // Returns once every set has answered a poll of at most `max_age` before the call, or is silent.
  Task<> poll_sets(Duration max_age);
  // Requires that this set owns the home. The usage omits the share of `excluded_set_id`.
  Result<pb::ProjectStatus> get_status(ProjectId project_id, SetId excluded_set_id = kNoSet);
  // Does not wait. It starts a poll for the next call, if one is due.
  ProjectStatistics collect_statistics();

 private:
  struct Share {
    pb::ProjectUsage usage;
    std::uint32_t slot_count = 0;
    Timestamp timestamp = 0;
    MonotonicTime received_at;
    Duration removal_delay{};  // From `received_at`.
  };

  struct Source {
    SlotSet polled_home_slots;  // Their projects without an entry in `shares` have `empty_share`.
    Share empty_share;
    absl::btree_map<ProjectId, Share> shares;
    std::optional<MonotonicTime> polled_at;      // The start of the last poll that has ended.
    std::optional<MonotonicTime> polling_since;  // The start of the poll in progress.
  };

  [[nodiscard]] pb::ProjectStatus sum_shares(ProjectId project_id, SetId excluded_set_id) const;
  Task<> poll_set(SetId set_id, Source& source);

  LeaderContext& context_;
  std::map<SetId, Source> sources_;
  Timestamp last_acquired_at_ = 0;
  Notifier poll_finished_;
  TaskScope tasks_;
};

}  // namespace shoal
