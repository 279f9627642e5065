#include "server/admission/request_deadlines.h"

#include "base/common/safety_rule.h"

namespace shoal {

MonotonicTime get_deadline(const pb::SetRequest& request) {
  return request.has_deadline() ? MonotonicTime(Duration(request.deadline().time_ns()))
                                : MonotonicTime::max();
}

RequestDeadlines::Proposal::Proposal(RequestDeadlines& deadlines, MonotonicTime deadline)
    : deadlines_(deadlines), position_(deadlines.proposed_.insert(deadline)) {}

pb::LeaderTime RequestDeadlines::get_time() const {
  pb::LeaderTime time;
  time.set_leader_id(leader_id_);
  time.set_time_ns(Duration(loop_.now().time_since_epoch()).count());
  return time;
}

Status RequestDeadlines::check_deadline(const pb::SetRequest& request) const {
  if (!request.has_deadline() || !is_enforced(SafetyRule::kRefuseExpiredRequest)) return {};
  const bool is_timely = request.deadline().leader_id() == leader_id_ && loop_.now() < get_deadline(request);
  return is_timely ? Status() : ErrorCode::kUnavailable;
}

bool RequestDeadlines::has_overdue_proposal() const {
  return !proposed_.empty() && *proposed_.begin() <= loop_.now();
}

}  // namespace shoal
