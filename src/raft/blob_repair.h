// Exchanges blobs between replicas, for the storage engine's repair. The engine verifies what it receives.
#pragma once

#include "raft/messenger.h"

namespace shoal::raft {

// Each `attempt_index` asks another voter.
Task<Result<Bytes>> fetch_blob(Node& node, std::string key, int attempt_index);
Task<> serve_blob(Node& node, std::string key, ReplyPath path);

}  // namespace shoal::raft
