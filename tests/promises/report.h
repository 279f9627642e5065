// Loads records, checks them, and prints call counts, stalls and violations.
#pragma once

#include <filesystem>
#include <vector>

#include "base/common/result.h"
#include "base/common/units.h"

namespace shoal::promises {

struct CheckOptions {
  std::vector<std::filesystem::path> record_paths;
  // Records from other machines. Each of their calls is extended by `clock_tolerance` at both ends.
  std::vector<std::filesystem::path> remote_record_paths;
  Duration clock_tolerance = 100ms;
};

// Fails if there is a violation, or if a workload has no successful change or no observation.
Status check_records(const CheckOptions& options);

}  // namespace shoal::promises
