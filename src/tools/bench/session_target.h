// A ShoalFS cluster through the internal client, to load servers with thousands of sessions from one process.
// Each client is a separate session, and the sessions of one thread share a transport. They address
// directories by inode id and resolve no path, so their figures are not those of any application.
#pragma once

#include <memory>

#include "tools/bench/cluster_options.h"
#include "tools/bench/file_system.h"

namespace shoal::bench {

Result<std::unique_ptr<Target>> create_session_target(const ClusterOptions& options);

}  // namespace shoal::bench
