// Describes a replica for its owner and for administrators.
#pragma once

#include "proto/raft.pb.h"

namespace shoal::raft {

class Node;

pb::ReplicaStatus collect_status(const Node& node);

}  // namespace shoal::raft
