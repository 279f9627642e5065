// An update of an access time copies the inode's whole record, and its client may exit at any time. If that
// copy does not fit, the leader logs the update with a refusal_code. The state machine then only stores it in
// Table::kDeferredAccess, which makes a conditional removal spare the file. This class repeats the stored
// updates until they fit.
#pragma once

#include "server/leases/lease_manager.h"
#include "server/service/leader_context.h"

namespace shoal {

// Proposes the AdvanceAccessTime of `command`, and reports the result to the inode's lease holders. It does
// not wait for space.
Task<pb::SetResponse> propose_access_time(LeaderContext& context, LeaseManager& leases,
                                          pb::SetCommand& command);

class DeferredAccessTimes {
 public:
  DeferredAccessTimes(LeaderContext& context, LeaseManager& leases);

 private:
  Task<> repeat_updates();
  Task<bool> try_apply_update(pb::AdvanceAccessTime update);

  LeaderContext& context_;
  LeaseManager& leases_;
  TaskScope tasks_;
};

}  // namespace shoal
