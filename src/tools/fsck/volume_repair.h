// The RepairFunction of a recovery. It runs on the configuration leader; see control/config/recovery.h.
#pragma once

#include "routing/repair_request.h"

namespace shoal::fsck {

Task<Result<std::uint64_t>> repair_volume(RepairRequest request);

}  // namespace shoal::fsck
