// Calls of Service::kRevocation.
#pragma once

#include "base/runtime/task.h"
#include "proto/credentials.pb.h"
#include "rpc/transport.h"

namespace shoal {

// Sends one request to one storage or configuration server.
Task<Result<pb::RevocationResponse>> call_revocation_service(Transport& transport, Address address,
                                                             pb::RevocationRequest request, Duration timeout);

}  // namespace shoal
