// Spares a saturated leader the periodic handle renewals of the clients in its admission queue. The leader
// defers the reply to one renewal and repeats that request itself, through the same checks as a request that
// has arrived again. The client sends no renewal of the same handles while one is unanswered.
#pragma once

#include "server/service/set_leader.h"

namespace shoal {

// Returns when `request` must be handled and answered: at once if no transfer waits on the connection of
// `peer`, and otherwise when the transport ends the deferral or a repetition fails, as it does after a slot
// move. The arguments must outlive the task.
Task<> defer_handle_renewal(Transport& transport, SetLeader& leader, const Peer& peer,
                            const pb::SetRequest& request);

}  // namespace shoal
