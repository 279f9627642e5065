#include "mount/snapshot/snapshot_selection.h"

#include "base/settings/time_parser.h"

namespace shoal {

Result<SnapshotSelector> parse_snapshot_selector(const std::optional<std::string>& name,
                                                 const std::optional<std::string>& time) {
  if (name && time) return Error{ErrorCode::kInvalidArgument, "--snapshot and --at exclude each other"};
  if (name) {
    SHOAL_TRY(validate_snapshot_name(*name));
    return SnapshotSelector{.name = *name};
  }
  SHOAL_ASSIGN(const Duration file_time,
               parse_time(*time, std::chrono::system_clock::now().time_since_epoch()));
  return SnapshotSelector{.time = file_time.count()};
}

}  // namespace shoal
