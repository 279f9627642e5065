// For a reply on which another set destroys data because this set lacks a record. The operation looks for the
// record in a log entry, and the leader replies only after a second replica has made the same writes.
#pragma once

#include "server/service/set_leader.h"

namespace shoal {

// Makes the writes of the entry being applied show that it has not found `key`.
void record_absence(SetState& state, std::string_view key);

// Like serve_proposal. A success becomes kUnavailable unless ReplicatedLog::confirm_writes succeeds.
Task<Status> serve_confirmed_proposal(SetLeader& leader, LeaderCall& call);

}  // namespace shoal
