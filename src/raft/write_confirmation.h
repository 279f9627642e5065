// Confirms that a second replica has computed the same result from its own index, before the leader acts on
// it.
#pragma once

#include "raft/messenger.h"
#include "raft/replicated_log.h"

namespace shoal::raft {

// See ReplicatedLog::confirm_writes.
Task<Status> confirm_writes(Node& node, LogIndex previous_index, WriteQuorum quorum);
// Replies once the requested entries are applied, or with a failure after a timeout.
Task<> serve_write_checksum(Node& node, wire::WriteChecksumRequest request, ReplyPath path);

}  // namespace shoal::raft
