// Finds the renewals that wait behind a session's own traffic on its default connection, in either direction.
// They time out, and use a separate connection until that backlog has passed. Silence alone is no backlog:
// a handshake would add to the load of a slow server, and reach the same queue.
#pragma once

#include <map>

#include "rpc/connection.h"

namespace shoal {

class BacklogDetector {
 public:
  void add_renewal(std::uint64_t call_id, Promise<Result<Message>> reply);
  void record_frame(const Frame& frame);
  // Call it once in each keepalive interval. Sets the replies of the delayed renewals to kTimeout.
  void expire_delayed_renewals(const Connection& connection);

  [[nodiscard]] bool has_backlog() const { return delayed_call_id_ != 0; }

 private:
  struct Renewal {
    Promise<Result<Message>> reply;
    std::uint64_t initial_received_bytes = 0;
    bool has_passed_check = false;
  };

  std::map<std::uint64_t, Renewal> renewals_;  // By call id.
  std::uint64_t received_bytes_ = 0;
  std::uint64_t delayed_call_id_ = 0;  // 0 once this call or a later one has been answered.
};

}  // namespace shoal
