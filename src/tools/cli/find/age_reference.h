// The file time from which a search counts ages. Each set dates its own files, so no one time gives their
// ages if the clocks differ.
#pragma once

#include "routing/router.h"

namespace shoal {

class AgeReference {
 public:
  // Takes the earliest wall time of the sets that are reachable. Fails if their clocks differ, or if one may
  // lack the access time of a read within the last `access_period`. Waits for the other sets too with
  // `needs_all_sets`, which `access_period` requires, or if that time is ahead of this host's.
  static Task<Result<AgeReference>> fetch_from_sets(Router& router, std::optional<Duration> access_period,
                                                    bool needs_all_sets);

  [[nodiscard]] Duration get_time() const { return earliest_.wall_time; }
  // Call it before judging the ages of `inode_ids`. Waits for those of their sets that were unreachable at
  // the start, and fails if the clocks of one differ.
  Task<Status> check_clocks(std::vector<InodeId> inode_ids);

 private:
  struct ClockSample {
    SetId set_id = kNoSet;
    Duration wall_time{};
    MonotonicTime send_time;
    MonotonicTime receive_time;
    Duration access_times_complete_since{};
  };

  explicit AgeReference(Router& router) : router_(&router) {}

  Task<Status> fetch_samples(SlotSet slots, std::vector<ClockSample>& samples,
                             bool checks_access_times = false);
  static Status check_lead(const ClockSample& sample, const ClockSample& other);
  // Requires `samples` of all sets, whose clocks agree: the sets then date their losses of access times.
  Task<Status> check_access_times(Duration access_period, std::vector<ClockSample> samples);

  Router* router_;
  ClockSample earliest_;
  SlotSet checked_slots_;
};

}  // namespace shoal
