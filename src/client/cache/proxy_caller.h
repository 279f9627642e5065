// Chooses a session's lease proxy, and falls back to the owner if that is slow, down or refuses.
#pragma once

#include <map>

#include "routing/router.h"

namespace shoal {

class ProxyCaller {
 public:
  // The owner is asked too after this long. It doubles with each excluded proxy, so that an overloaded client
  // or volume does not cause a series of changes, each of which empties the cache.
  static constexpr Duration kFallbackDelay = 250ms;

  ProxyCaller(Router& router, std::uint64_t session_id) : router_(router), session_id_(session_id) {}

  // A session's proxy is the owner of a slot, so growth changes it only for the sessions whose slot moves.
  static Slot get_candidate_slot(std::uint64_t session_id, int candidate_index);
  // Returns the first candidate that has not failed lately, or kNoSet. `current_id` is not probed, since the
  // timeout of its renewals excludes it.
  SetId choose_proxy(SetId current_id = kNoSet);
  [[nodiscard]] bool is_excluded(SetId proxy_id) const;
  void exclude_proxy(SetId proxy_id);
  // Ends the exclusion of a proxy that has answered a renewal, if the session has no other.
  void record_renewal(SetId proxy_id);
  // The reply is empty if the proxy is silent for so long that the session should leave it.
  Task<SetReply> call_with_timeout(SetId proxy_id, pb::SetRequest request);
  // Returns the reply to either request. It has is_proxied if it is the proxy's. The session has been waiting
  // for the proxy since `start_time`.
  Task<SetReply> call_proxy(SetId proxy_id, pb::SetRequest proxy_request, pb::SetRequest owner_request,
                            MonotonicTime start_time);

 private:
  struct OwnerPing {
    Notifier finished;
    std::optional<Duration> round_trip_time;
  };

  [[nodiscard]] int get_delay_factor() const;
  // For a read that `owner_id` has answered quickly, and the proxy has not.
  void record_fallback(SetId proxy_id, SetId owner_id, MonotonicTime start_time);
  // Returns once a proxy that reaches `owner_id` as fast as this client would have its answer. Concurrent
  // calls share one ping.
  Task<> wait_for_owner(SetId owner_id);
  Task<> ping_owner(SetId owner_id, std::shared_ptr<OwnerPing> ping);

  Router& router_;
  std::uint64_t session_id_;
  std::map<SetId, MonotonicTime> exclusion_end_times_;
  // By proxy and owner: the start of the first fallback since the last proxied reply.
  std::map<std::pair<SetId, SetId>, MonotonicTime> first_fallback_times_;
  std::map<SetId, std::shared_ptr<OwnerPing>> owner_pings_;  // In flight.
  TaskScope tasks_;
};

}  // namespace shoal
