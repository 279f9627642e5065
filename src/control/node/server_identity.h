// The syntax of a storage server's name, address and failure domain.
#pragma once

#include "base/common/result.h"
#include "proto/config.pb.h"

namespace shoal {

// Each must be 1 to 255 printable ASCII characters without spaces.
Status validate_server_identity(const pb::ServerRecord& server);

}  // namespace shoal
