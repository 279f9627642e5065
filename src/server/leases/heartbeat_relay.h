// The proxy's part of heartbeats: it combines those of its clients into one relay request for each grantor.
// It keeps no state about a client, so any set can relay.
//
// Invariant: a heartbeat gets only the answers to relay requests that were sent after it arrived.
#pragma once

#include <deque>
#include <map>

#include "server/service/leader_context.h"

namespace shoal {

class HeartbeatRelay {
 public:
  explicit HeartbeatRelay(LeaderContext& context);

  // A renewal that its grantor has not answered in time gets the epoch 0, and is_late unless the grantor is
  // unreachable. A repetition must have one renewal.
  Task<> relay_heartbeat(const pb::ClientHeartbeat& heartbeat, pb::SetResponse& response);

 private:
  struct Relay {
    SetId set_id = kNoSet;
    pb::SetRequest request;
    std::size_t request_size = 0;
    pb::SetResponse response;
    bool is_finished = false;
  };

  struct Round {
    Notifier finished;
    std::deque<Relay> relays;
    std::map<SetId, Relay*> last_relays;
    std::size_t finished_count = 0;
  };

  [[nodiscard]] Duration get_time_to_next_period() const;
  Task<> run_round(std::shared_ptr<Round> round, SetId repeated_set_id);
  Task<> send_relay(Round& round, Relay& relay);

  LeaderContext& context_;
  Duration phase_;  // Spreads the proxies' requests over the period.
  // Have not been sent. The key is the grantor of repetitions, and kNoSet for all other heartbeats.
  std::map<SetId, std::shared_ptr<Round>> next_rounds_;
  // By holder and grantor. Empty unless SafetyRule::kRelayAfterHeartbeat is disabled.
  std::map<std::pair<std::uint64_t, SetId>, pb::WatchRenewal> earlier_answers_;
  TaskScope tasks_;
};

}  // namespace shoal
