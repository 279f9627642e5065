// The terms of the leases that a proxy grants, on which clients and servers must agree.
#pragma once

#include <algorithm>

#include "base/common/units.h"
#include "protocol/lease_key.h"

namespace shoal {

// A proxy's new leader waits 1.2 terms, which must not exceed the 0.7 s of docs/guarantees.md.
constexpr Duration kMaxProxiedNameTerm = 580ms;

// Returns the term of a lease on `key` in a session with `session_term`. Keys with a name are entries, and
// the times and listings of directories.
inline Duration get_proxied_lease_term(const LeaseKey& key, Duration session_term) {
  return key.name.empty() ? session_term : std::min(session_term, kMaxProxiedNameTerm);
}

}  // namespace shoal
