// A ShoalFS cluster through the client library. Each client is a separate session, and the sessions of one
// thread share a transport.
#pragma once

#include <filesystem>
#include <memory>

#include "bench/file_system.h"

namespace shoal::bench {

struct LibraryTargetOptions {
  std::filesystem::path settings_path;
  std::size_t thread_count = 0;  // 0: a quarter of the cores, at most 8.
  // Saves a file of up to one chunk in a single request. Off by default, because an application on a mount
  // cannot do that, so the figures would not be comparable. Turn it on to measure the library's limit.
  bool create_with_content = false;
  // Gives each session its own transport, as if it ran on its own host. Off by default, because the
  // connections then number the sessions times the sets. Turn it on to test a server with many connections
  // (journal/scale.md).
  bool separate_connections = false;
};

Result<std::unique_ptr<Target>> create_library_target(const LibraryTargetOptions& options);

}  // namespace shoal::bench
