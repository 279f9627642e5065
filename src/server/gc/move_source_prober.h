// Keeps LeaderContext::source_contacts current for as long as the layout names another owner of this set's
// slots, as during an outage of the configuration store. Clients then find this set only through that owner.
// Its replies also carry its layout, which may have recorded the move.
#pragma once

#include <set>

#include "server/service/leader_context.h"

namespace shoal {

class MoveSourceProber {
 public:
  static constexpr Duration kProbePeriod = 500ms;

  explicit MoveSourceProber(LeaderContext& context);

 private:
  Task<> probe_periodically();
  Task<> probe_source(SetId source_id, SlotSet slots);

  LeaderContext& context_;
  std::set<SetId> pending_source_ids_;
  TaskScope tasks_;
};

}  // namespace shoal
