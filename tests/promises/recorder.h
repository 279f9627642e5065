// Runs every workload on a volume until SIGTERM or SIGINT, then verifies all files through a new client.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/common/result.h"

namespace shoal::promises {

struct LoadOptions {
  std::size_t library_client_count = 2;
  std::size_t widening_threshold = 2048;  // That of the volume.
  unsigned interval_scale = 1;            // Multiplies the pauses between calls.
  bool has_single_caller = false;         // One thread makes all calls on each mount.
  // The mounts have the option write_behind, and the library's write-only files have SHOAL_O_WRITE_BEHIND.
  bool buffers_writes = false;
  // Runs the mapping workloads instead of the others. They need their own process, because a page fault or
  // mmap that waits for a mount can block all threads, those of the library too.
  bool uses_mappings = false;
  std::vector<std::string> workload_prefixes;  // If not empty, only workloads with such a name run.
};

struct RecorderOptions {
  std::filesystem::path config_path;
  std::filesystem::path record_path;
  std::vector<std::filesystem::path> mount_points;  // The last component names the client.
  std::string name = "promises";                    // Of a new directory in the volume's root.
  std::vector<std::string> remote_names;            // Other recorders, whose objects are observed too.
  LoadOptions load;
};

// The wide directory that the recorder creates.
std::string get_large_directory(const std::string& recorder_name);

// Creates `record_path` with the suffix ".ready" once the workloads run.
Status run_recorder(const RecorderOptions& options);

}  // namespace shoal::promises
