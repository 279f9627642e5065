// A ShoalFS cluster through the public API of libshoal, with blocking calls on whole paths. Each client has
// its own thread. The clients use one shoal_client for each loop thread in rotation, and at least two.
#pragma once

#include <memory>

#include "tools/bench/cluster_options.h"
#include "tools/bench/file_system.h"

namespace shoal::bench {

// Connects. The target disconnects when it is destroyed.
Result<std::unique_ptr<Target>> create_library_target(const ClusterOptions& options);

}  // namespace shoal::bench
