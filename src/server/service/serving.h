// The ways in which a leader serves a request. An operation uses one as its Operation::serve, or wraps it.
#pragma once

#include "server/service/set_leader.h"

namespace shoal {

// Logs a command unless the set's clock has reached `timestamp`.
Task<Status> raise_clock(LeaderContext& context, Timestamp timestamp);

// Waits until nothing blocks the request, and grants the file watches that it asks for.
Task<Status> begin_read(SetLeader& leader, LeaderCall& call);
// Calls begin_read and Operation::read, and grants a read lease. The state does not change after that read.
Task<Status> serve_read(SetLeader& leader, LeaderCall& call);

// Both log the request. The reply has the outcome of Operation::apply.
Task<Status> serve_proposal(SetLeader& leader, LeaderCall& call);
Task<Status> serve_deferred_proposal(SetLeader& leader, LeaderCall& call);

using ProposeFunction = Task<> (*)(SetLeader&, LeaderCall&, Urgency);
// Logs the request in its turn among the writes to its file.
Task<> propose_mutation(SetLeader& leader, LeaderCall& call, Urgency urgency);
// Calls `propose`, with the bookkeeping of file uses and watches that an inode's change needs.
Task<Status> run_mutation(SetLeader& leader, LeaderCall& call, ProposeFunction propose, Urgency urgency);
// run_mutation with propose_mutation and Urgency::kImmediate.
Task<Status> serve_mutation(SetLeader& leader, LeaderCall& call);

}  // namespace shoal
