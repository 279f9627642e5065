// Chooses a session's lease proxy, and falls back to the owner if that is slow, down or refuses.
#pragma once

#include <map>

#include "routing/router.h"

namespace shoal {

class ProxyCaller {
 public:
  ProxyCaller(Router& router, std::uint64_t session_id) : router_(router), session_id_(session_id) {}

  // A session's proxy is the owner of a slot, so growth changes it only for the sessions whose slot moves.
  static Slot get_candidate_slot(std::uint64_t session_id, int candidate_index);
  // Returns the first candidate that has not failed lately, or kNoSet.
  SetId choose_proxy();
  void exclude_proxy(SetId proxy_id);
  // Returns the reply to either request. It has is_proxied if it is the proxy's.
  Task<SetReply> call_proxy(SetId proxy_id, pb::SetRequest proxy_request, pb::SetRequest owner_request);

 private:
  struct OwnerPing {
    Notifier finished;
    std::optional<Duration> round_trip_time;
  };

  // Returns once a proxy that reaches `owner_id` as fast as this client would have its answer. Concurrent
  // calls share one ping.
  Task<> wait_for_owner(SetId owner_id);
  Task<> ping_owner(SetId owner_id, std::shared_ptr<OwnerPing> ping);

  Router& router_;
  std::uint64_t session_id_;
  std::map<SetId, MonotonicTime> exclusion_end_times_;
  std::map<SetId, std::shared_ptr<OwnerPing>> owner_pings_;  // In flight.
  TaskScope tasks_;
};

}  // namespace shoal
