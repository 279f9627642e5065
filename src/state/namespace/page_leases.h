// Page leases keep shared writable mappings coherent. They are part of the inode, so they survive failover
// and migration.
//
// Invariants: no two leases hold the same page. While a writable lease exists, the attributes have
// has_writable_pages, and a session reads and changes only the pages that it holds. Changes without a lease
// are refused here; readers see the flag. A writable lease gets no page before the earlier changes have
// ended.
//
// The attributes record each fence and each loss of stores. A session whose lease started by the timestamp of
// a loss has shared the pages with the holder that lost them. A fence affects only the pages of its lease.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

// Returns null if the lease has ended.
const pb::PageLease* find_page_lease(const pb::Inode& inode, std::uint64_t lease_id);

// Returns the lease and the attributes in `outcome`. Fails with kWouldBlock if the request should be
// repeated, and with kLockExpired if the lease has been fenced.
Status change_page_lease(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome);

// Call it after the acquisition of a lock, whose `outcome` has locked_since. A later loss of the sender's
// stores then also affects the sessions that have joined its locks. Returns a changed lease in `outcome`.
Status update_lease_of_lock_holder(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome);

// For a change of content: fails with kWouldBlock if it needs a page lease, and with kLockExpired if its
// lease has been fenced.
Status check_page_lease(SetState& state, const pb::SetRequest& request);

}  // namespace shoal
