// Keeps data directories off ext4 without a journal, where a power loss can destroy synced files.
// journal/unjournaled-ext4.md has the cause.
#pragma once

#include <filesystem>

#include "base/common/result.h"

namespace shoal {

// Set to 1 in the environment of the servers of a disposable cluster, which may then use any file system.
constexpr const char* kTestClusterVariable = "SHOAL_TEST_CLUSTER";

// Fails with kUnsupported on such a file system and on one that may hide it, except in a test cluster.
Status check_file_system_journal(const std::filesystem::path& data_directory);

}  // namespace shoal
