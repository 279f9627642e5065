// A mutation carries the age of its call, so that all of the call's requests and attempts share one timeout
// for the wait for space, whichever leaders receive them.
#pragma once

#include "proto/set_service.pb.h"
#include "protocol/protocol_limits.h"

namespace shoal {

// By then, the files that were unlinked before the call began are freed, with their chunks.
constexpr Duration kSpaceWaitTimeout = kOrphanGracePeriod + 6s;
// A leader holds one attempt this long while it waits for space. Below the timeout of a first attempt.
constexpr Duration kMaxSpaceWaitPerAttempt = 2s;
// The longest backoff between an attempt that was refused with kUnavailable and the next one.
constexpr Duration kMaxOverloadDelay = 4s;

inline Duration get_call_age(const pb::SetRequest& request) {
  return std::chrono::milliseconds(request.call_age_ms());
}

inline void set_call_age(pb::SetRequest& request, Duration call_age) {
  request.set_call_age_ms(static_cast<std::uint32_t>(call_age / 1ms));
}

}  // namespace shoal
