// Reads the entries of a directory. The caller has waited for the intents on them.
#pragma once

#include "namespace/set_state.h"

namespace shoal {

// Visits the keys of `table` (kWideEntry or kRemovedEntry) in `slots` from `start` on, in order.
void scan_wide_entries(SetState& state, Table table, const EntryKeyParts& start, const SlotSet& slots,
                       ScanVisitor visitor);

// Adds the entries of a narrow directory whose hashes are in `slots`.
void list_narrow_entries(SetState& state, InodeId directory_id, const SlotSet& slots,
                         pb::SetResponse& response);

// Adds one page of the entries that `slots` held at the request's timestamp, which the set's clock has
// reached. Fails with kStaleHandle if the listing's pin has expired.
Status list_wide_entries(SetState& state, const pb::ListWideDirectory& request, const SlotSet& slots,
                         pb::SetResponse& response);

}  // namespace shoal
