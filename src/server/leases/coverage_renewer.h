// Renews a proxy's coverage at every set, and follows moved slots to their next owner.
#pragma once

#include <functional>
#include <map>

#include "server/service/leader_context.h"

namespace shoal {

class CoverageRenewer {
 public:
  using Handler = std::function<void(const pb::Coverage& coverage, MonotonicTime send_time)>;

  CoverageRenewer(LeaderContext& context, Handler handler)
      : context_(context), handler_(std::move(handler)) {}

  // The renewals then continue for the rest of the term. A repetition has no effect.
  void start_renewals();

 private:
  [[nodiscard]] pb::SetRequest make_request() const;
  Task<> watch_layout();
  Task<> renew_at_set(SetId set_id);
  Task<> renew_moved_slots(SlotSet slots);
  void handle_reply(const SetReply& reply);

  LeaderContext& context_;
  Handler handler_;
  std::set<SetId> renewed_set_ids_;         // Each has a task that runs renew_at_set.
  std::map<SetId, SlotSet> granted_slots_;  // Of each set's last reply.
  TaskScope tasks_;
};

}  // namespace shoal
