// Renews a session's logged watches and its handles on several sets with one request to its proxy; see
// server/leases/heartbeat_relay.h. A late renewal is repeated through the proxy, so that a slow set gets one
// request from each proxy instead of each client. Whatever remains unanswered is renewed directly.
#pragma once

#include <functional>
#include <map>

#include "client/cache/proxy_caller.h"

namespace shoal {

class Session;

class HeartbeatSender {
 public:
  // Gets a set's answer, whose epoch is 0 after a failure, and the time from which it counts.
  using Handler = std::function<void(const pb::WatchRenewal&, MonotonicTime send_time)>;

  explicit HeartbeatSender(Session& session);

  // Renews the session at each set, and calls its handler once.
  void start_renewals(std::map<SetId, Handler> handlers);
  // Returns true once for each period, when a heartbeat would arrive just before the proxy's relay requests.
  bool take_due_heartbeat();

 private:
  Task<> send_heartbeat(SetId proxy_id, std::map<SetId, Handler> handlers);
  void apply_relayed_answer(const pb::RenewLeases::Holder& holder, const pb::WatchRenewal& answer,
                            MonotonicTime send_time, const Handler& handler);
  // Also renews directly from `direct_renewal_time` on. `handler` gets the first answer.
  Task<> repeat_renewal(SetId proxy_id, pb::ClientHeartbeat::Renewal renewal,
                        MonotonicTime direct_renewal_time, Handler handler);
  // The reply is empty after a timeout.
  Task<SetReply> call_proxy(SetId proxy_id, pb::SetRequest request);
  Task<> renew_directly(SetId set_id, pb::RenewLeases::Holder holder, Handler handler);

  Session& session_;
  ProxyCaller proxies_;
  MonotonicTime next_heartbeat_time_ = MonotonicTime::max();
  // Until then, the set's last direct answer explains a late renewal, and none is sent beside its repetition.
  std::map<SetId, MonotonicTime> slow_set_expiry_times_;
  TaskScope tasks_;
};

}  // namespace shoal
