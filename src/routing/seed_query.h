// A client's first request for the layout. The client has no revocation list yet, and receives a server's
// list before that server's reply. So it asks several servers, and takes the second reply: the first one has
// either come from a revoked server, or has made the transport refuse that server.
#pragma once

#include <set>

#include "base/runtime/task.h"
#include "rpc/transport.h"

namespace shoal {

constexpr std::size_t kSeedQueryAddressCount = 3;

struct SeedReply {
  Address address;
  Message message;  // A pb::LayoutResponse with the whole layout.
};

// Returns the first reply if no second one follows. Fails with kAccessDenied if most of `addresses` refuse
// the credential, or if one does and none replies. `addresses` is not empty.
Task<Result<SeedReply>> query_seeds(Transport& transport, std::set<Address> addresses, Duration timeout);

}  // namespace shoal
