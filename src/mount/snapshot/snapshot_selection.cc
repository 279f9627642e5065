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
  // This host's wall clock serves only to check the syntax. A wait for the servers does not shift the time.
  SHOAL_TRY(parse_time(*time, std::chrono::system_clock::now().time_since_epoch()));
  const auto compute_time = [text = *time,
                             start_time = std::chrono::steady_clock::now()](Duration current_time) {
    return parse_time(text, current_time - (std::chrono::steady_clock::now() - start_time));
  };
  return SnapshotSelector{.compute_time = compute_time};
}

}  // namespace shoal
