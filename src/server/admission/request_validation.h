// Checks a request from the network before it is read or logged, so that the state machine can rely on its
// shape: the peer's role, the limits on its fields, and that it names the slots that its operation uses.
#pragma once

#include <span>

#include "proto/set_service.pb.h"
#include "protocol/placement.h"
#include "rpc/transport.h"

namespace shoal {

// Refuses nesting so deep that the log entry or the record around the request could not be parsed.
Status decode_request(const Bytes& bytes, pb::SetRequest& request);

// Also replaces user and group id 0 in the requests of a root-squashed client.
Status validate_request(pb::SetRequest& request, std::span<const Bytes> payloads, Role role,
                        Timestamp wall_time);

}  // namespace shoal
