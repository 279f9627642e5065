// The connections over which a member can reach sessions. It outlives terms, and followers fill it too, so a
// new leader can recall the leases that its log names.
#pragma once

#include "base/common/generation_cache.h"
#include "proto/set_service.pb.h"
#include "protocol/placement.h"
#include "rpc/transport.h"

namespace shoal {

// A successor repeats its recalls this often, because their holders may be about to connect.
constexpr Duration kTakeoverPushPeriod = 15ms;

class HolderConnections {
 public:
  explicit HolderConnections(Transport& transport) : transport_(transport) {}

  void record_request(ConnectionId connection_id, const pb::SetRequest& request, bool has_payloads);
  // Pushes `message` to its session_id. Drops it and returns false if no connection is known.
  bool push_recall(const pb::Recall& message);
  // Returns 0 if no connection is known, or if the session has sent nothing since the last push to it.
  ConnectionId find_answering_connection(std::uint64_t session_id);
  // Asks the session to contact the leader of `successor_id`.
  void announce_successor(std::uint64_t session_id, SetId successor_id);

 private:
  struct Link {
    ConnectionId connection_id = 0;
    bool has_unanswered_push = false;
  };

  Transport& transport_;
  GenerationCache<std::uint64_t, Link> links_{32768};
};

}  // namespace shoal
