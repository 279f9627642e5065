// Measures what a missing name costs the servers of an otherwise idle cluster (promise P6).
#pragma once

#include <string>

#include "promises/recording_client.h"
#include "promises/test_cluster.h"

namespace shoal::promises {

// Looks up new names in `directory`, and records a kRequestCount call. Its count omits the refused requests.
Status record_request_count(TestCluster& cluster, const RecordingClient& client,
                            const std::string& directory);

}  // namespace shoal::promises
