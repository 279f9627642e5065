// Visits the records of some slots in key order, skipping those of other slots, in bounded steps.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "protocol/interval_set.h"
#include "storage/store.h"

namespace shoal {

// Starts at `cursor`, which is empty at first. Stops after about `max_key_count` keys of any slot, or after
// the record for which `visitor` returns false. Returns the next cursor, or nothing at the end.
Result<std::optional<std::string>> scan_slots(Store& store, const SlotSet& slots, std::string cursor,
                                              std::size_t max_key_count, ScanVisitor visitor);

}  // namespace shoal
