// The part of a recovery that reads and changes files. control/config/recovery.h runs it, and
// tools/fsck/volume_repair.h implements it.
#pragma once

#include <functional>
#include <string>

#include "base/common/result.h"
#include "base/runtime/task.h"
#include "proto/config.pb.h"
#include "protocol/volume_layout.h"

namespace shoal {

class Transport;

struct RepairRequest {
  Transport& transport;
  const VolumeLayout& recorded_layout;  // It follows the configuration.
  std::uint64_t recovery_version = 0;
  pb::Recovery recovery;
  std::function<void(std::string)> report_progress;
  std::string scan_state{};  // The last one that this phase has saved, or empty.
  std::function<Task<Status>(std::string)> save_scan_state{};
};

// Runs request.recovery.phase on a volume whose sets are all fenced. It may be cancelled and repeated at any
// point. Returns the greatest id, without its slot, to which a scanned record refers.
using RepairFunction = std::function<Task<Result<std::uint64_t>>(RepairRequest request)>;

}  // namespace shoal
