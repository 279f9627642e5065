// Lets one request serve the lookup, open and read of a small file (journal/small-file-reads.md).
#pragma once

#include "server/service/set_leader.h"

namespace shoal {

// For a lookup with a watch_interest, after its read. If the reply leases a small file, this adds what a
// read_chunk with that interest would: the watch and the content. The reply then has a chunk_epoch.
Task<> add_watch_and_content(SetLeader& leader, LeaderCall& call);

}  // namespace shoal
