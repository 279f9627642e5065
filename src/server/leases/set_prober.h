// Tells a holder that is cut off from a replica set from one that waits for a set that is down or
// overloaded.
#pragma once

#include <set>

#include "protocol/file_cache_rules.h"
#include "server/service/leader_context.h"

namespace shoal {

class SetProber {
 public:
  explicit SetProber(LeaderContext& context) : context_(context) {}

  // True if one of request.unreachable_set_ids has recently answered this leader, and serves clients without
  // a long queue. Keeps those sets probed.
  bool is_sender_partitioned(const pb::SetRequest& request) {
    return std::ranges::any_of(request.unreachable_set_ids(), std::bind_front(&SetProber::probe_set, this));
  }

 private:
  bool probe_set(SetId set_id) {
    // The request's arrival shows that its sender reaches this set.
    if (set_id == context_.state.get_set_id() || context_.layout.find_set(set_id) == nullptr) return false;
    if (pinged_set_ids_.insert(set_id).second) tasks_.spawn(send_ping(set_id));
    return !context_.router.is_refusing_clients(set_id) && !contended_set_ids_.contains(set_id) &&
           std::ranges::count(context_.router.list_answering_sets(2 * kPageRenewalPeriod), set_id) != 0;
  }

  Task<> send_ping(SetId set_id) {
    pb::SetRequest request;
    request.mutable_ping();
    const SetReply reply = co_await context_.router.call_set(set_id, std::move(request));
    contended_set_ids_.erase(set_id);
    if (reply.response.is_contended()) contended_set_ids_.insert(set_id);
    pinged_set_ids_.erase(set_id);
  }

  LeaderContext& context_;
  std::set<SetId> pinged_set_ids_;
  std::set<SetId> contended_set_ids_;  // As of their last ping.
  TaskScope tasks_;
};

}  // namespace shoal
