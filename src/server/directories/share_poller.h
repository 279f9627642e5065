// A collector's polls of all share holders, each for all wide directories whose homes are waiting. There are
// kCollectorCount collectors, so a set's load depends on neither the homes nor the directories.
#pragma once

#include <map>

#include "server/service/leader_context.h"

namespace shoal {

class SharePoller {
 public:
  static constexpr std::uint32_t kCollectorCount = 8;
  // A request after a pause of twice this starts two polls without a delay, which is all that a stat needs.
  static constexpr Duration kPollInterval = 100ms;

  // The owner of this slot is the directory's collector.
  static Slot get_collector_slot(InodeId directory_id);

  explicit SharePoller(LeaderContext& context) : context_(context) {}

  // The poll starts after this call, and raises each set's clock to `time.timestamp`. The response's decision
  // is the directory's last change, and its min_share_clock the least clock of a set.
  Task<Result<pb::SetResponse>> poll_shares(pb::DirectoryTime time);

 private:
  using Waiters = std::vector<Promise<Result<pb::SetResponse>>>;

  Task<> run_polls();
  Task<> run_poll(std::vector<std::pair<InodeId, Waiters>> directories, Timestamp min_clock);

  LeaderContext& context_;
  std::map<InodeId, Waiters> waiters_;
  Timestamp min_clock_ = 0;
  MonotonicTime budget_time_ =
      MonotonicTime::min();  // The polls so far have used the budget up to this time.
  bool is_scheduling_ = false;
  TaskScope tasks_;
};

}  // namespace shoal
