#include "server/admission/refusal_fence.h"

#include "base/common/safety_rule.h"
#include "state/namespace/retry_records.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxRefusalCount = 50000;

}  // namespace

RefusalFence::Proposal::Proposal(RefusalFence& fence, const pb::RetryId& retry_id)
    : fence_(fence), request_id_(get_request_id(retry_id)) {
  ++fence_.proposal_counts_[request_id_];
}

RefusalFence::Proposal::~Proposal() {
  const auto count = fence_.proposal_counts_.find(request_id_);
  if (--count->second == 0) fence_.proposal_counts_.erase(count);
}

void RefusalFence::replace_token() {
  token_ = context_.loop.generate_random() | 1U;
  refusals_.clear();
}

bool RefusalFence::try_record_refusal(const pb::SetRequest& request, ErrorCode code) {
  const RequestId request_id = get_request_id(request.retry_id());
  // Without the lease, a later leader may have applied a copy. Below the floor, its record may be gone.
  if (request.leader_token() != token_ || !context_.log.has_leader_lease() ||
      proposal_counts_.contains(request_id) ||
      request.retry_id().started_at() < context_.state.get_counters().retry_floor() ||
      may_have_run(context_.state, request))
    return false;
  refusals_.emplace(request_id, code);
  if (refusals_.size() >= kMaxRefusalCount) replace_token();
  return true;
}

Status RefusalFence::check_request(const pb::SetRequest& request) const {
  if (request.leader_token() == 0 || !is_enforced(SafetyRule::kFenceUnloggedRefusal)) return {};
  if (request.leader_token() != token_) return ErrorCode::kUnavailable;
  const auto refusal = refusals_.find(get_request_id(request.retry_id()));
  return refusal == refusals_.end() ? Status() : refusal->second;
}

}  // namespace shoal
