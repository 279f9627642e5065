// The log entries that a router's replies have shown. Its requests carry each position until another set has
// logged it, so no change that depends on an entry precedes that evidence. See control/config/loss_checker.h.
#pragma once

#include "proto/set_service.pb.h"
#include "protocol/set_positions.h"

namespace shoal {

struct ObservedPositions {
  // Requires the request's set id.
  void prepare_attempt(pb::SetRequest& request) const;
  // Returns false if `response` shows a dropped entry, and so must be discarded.
  [[nodiscard]] bool record_reply(const pb::SetRequest& request, const pb::SetResponse& response);

  SetPositions unlogged;
  SetPositions log_ends;  // Only a set's leader has any.
};

}  // namespace shoal
