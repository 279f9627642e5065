// Starts a local cluster, mounts and a recorder, injects faults, then runs fsck and checks the record.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "promises/recorder.h"

namespace shoal::promises {

struct LocalRunOptions {
  std::filesystem::path executable;  // shoal
  std::filesystem::path parent_directory;
  std::vector<std::string> fault_names;
  std::size_t set_count = 3;
  std::size_t mount_count = 2;
  std::string capacity = "768MiB";  // Of each server.
  bool keeps_files = false;         // Those of a failed run are always kept.
  bool takes_snapshots = false;
  LoadOptions load;
};

Status run_locally(const LocalRunOptions& options);

}  // namespace shoal::promises
